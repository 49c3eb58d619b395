package jsonrpc

import (
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	pulseEvery = 250 * time.Millisecond
	// A longer gap between two pulses than shortestPause is a pause of the process. What was held back meanwhile reaches its sockets within afterPause. See Watch for what lies there longer.
	shortestPause = 2 * time.Second
	afterPause    = time.Second
	// A gap of over shortestStall is at least a stall. Other gateways don't wait longer for this one: see txpool.CopiesWait.
	shortestStall = 500 * time.Millisecond
)

// pauses knows how long a request may have lain in its socket while the gateway did not run.
type pauses struct {
	mu           sync.Mutex
	pulsed       time.Time // zero unless watch runs
	began, ended time.Time // the last pause did. Those with less than afterPause between them are one
	// The last stall began and ended then. Stalls are never joined, since a busy machine may have them without end.
	stalled, resumed time.Time
}

func (p *pauses) watch(ctx context.Context) {
	for p.pulse(time.Now()); wait.For(ctx, pulseEvery); {
		p.pulse(time.Now())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pulsed = time.Time{}
}

func (p *pauses) pulse(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		p.began, p.ended = p.unreadSince(p.pulsed), now
	}
	p.stalled, p.resumed = p.lastStall(now)
	p.pulsed = now
}

func (p *pauses) lastStall(now time.Time) (began, ended time.Time) {
	if !p.pulsed.IsZero() && now.Sub(p.pulsed) > shortestStall {
		return p.pulsed, now
	}
	return p.stalled, p.resumed
}

// unread returns how long a request that is read now may have lain in its socket, through a pause or a stall.
func (p *pauses) unread(now time.Time) time.Duration {
	since := p.arrival(now)
	p.mu.Lock()
	defer p.mu.Unlock()
	if began, ended := p.lastStall(now); now.Sub(ended) < afterPause {
		since = earlier(since, began)
	}
	return now.Sub(since)
}

func (p *pauses) isWaking(now time.Time) bool {
	return !p.pulsed.IsZero() && now.Sub(p.pulsed) > shortestPause
}

// arrival returns when a request that is read now has come, at the earliest.
func (p *pauses) arrival(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		return p.unreadSince(p.pulsed)
	}
	return p.unreadSince(now)
}

// unreadSince returns how old a request may be that is still in its socket at a time when the gateway runs.
func (p *pauses) unreadSince(t time.Time) time.Time {
	if t.Sub(p.ended) < afterPause {
		return p.began
	}
	return t
}

// last returns when the last pause began and ended, or zeros.
func (p *pauses) last(now time.Time) (began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		return p.unreadSince(p.pulsed), now
	}
	return p.began, p.ended
}

// between reports whether the gateway has paused since some time.
func (p *pauses) between(then, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isWaking(now) || p.ended.After(then)
}
