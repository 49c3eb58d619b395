// Package arrival works out how long a request may have lain unread, through a pause of the gateway or behind others on its socket.
//
// Its times are the earliest at which a request can have come, so an age is never too low. A gateway needs that to tell whether
// a client may have given up. Pauses.Watch must be running.
package arrival

import (
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	PulseEvery = 250 * time.Millisecond
	// A longer gap between two pulses than shortestPause is a pause of the process. What was held back meanwhile reaches its sockets within afterPause. See Pile for what lies there longer.
	ShortestPause = 2 * time.Second
	AfterPause    = time.Second
	// A gap of over shortestStall is at least a stall. Other gateways don't wait longer for this one: see txpool.CopiesWait.
	shortestStall = 500 * time.Millisecond
)

// Pauses knows how long a request may have lain in its socket while the gateway did not run.
type Pauses struct {
	mu           sync.Mutex
	pulsed       time.Time // zero unless watch runs
	began, ended time.Time // the last pause did. Those with less than afterPause between them are one
	// The last stall began and ended then. Stalls are never joined, since a busy machine may have them without end.
	stalled, resumed time.Time
}

func (p *Pauses) Watch(ctx context.Context) {
	for p.Pulse(time.Now()); wait.For(ctx, PulseEvery); {
		p.Pulse(time.Now())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pulsed = time.Time{}
}

func (p *Pauses) Pulse(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		p.began, p.ended = p.unreadSince(p.pulsed), now
	}
	p.stalled, p.resumed = p.lastStall(now)
	p.pulsed = now
}

func (p *Pauses) lastStall(now time.Time) (began, ended time.Time) {
	if !p.pulsed.IsZero() && now.Sub(p.pulsed) > shortestStall {
		return p.pulsed, now
	}
	return p.stalled, p.resumed
}

// Unread returns how long a request that is read now may have lain in its socket, through a pause or a stall.
func (p *Pauses) Unread(now time.Time) time.Duration {
	since := p.Earliest(now)
	p.mu.Lock()
	defer p.mu.Unlock()
	if began, ended := p.lastStall(now); now.Sub(ended) < AfterPause {
		since = Earlier(since, began)
	}
	return now.Sub(since)
}

func (p *Pauses) isWaking(now time.Time) bool {
	return !p.pulsed.IsZero() && now.Sub(p.pulsed) > ShortestPause
}

// Earliest returns when a request that is read now has come, at the earliest.
func (p *Pauses) Earliest(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		return p.unreadSince(p.pulsed)
	}
	return p.unreadSince(now)
}

// unreadSince returns how old a request may be that is still in its socket at a time when the gateway runs.
func (p *Pauses) unreadSince(t time.Time) time.Time {
	if t.Sub(p.ended) < AfterPause {
		return p.began
	}
	return t
}

// last returns when the last pause began and ended, or zeros.
func (p *Pauses) last(now time.Time) (began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isWaking(now) {
		return p.unreadSince(p.pulsed), now
	}
	return p.began, p.ended
}

// HasPausedBetween reports whether the gateway has paused since some time.
func (p *Pauses) HasPausedBetween(then, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isWaking(now) || p.ended.After(then)
}
