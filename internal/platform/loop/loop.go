// Package loop drives step functions on one goroutine, with the real time.
package loop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/platform/workers"
)

// began is time zero for all the loops of a process, so that their times can be compared.
var began = time.Now()

// Now returns the time on the loops' clocks.
func Now() time.Duration { return time.Since(began) }

// A Loop runs events one at a time.
type Loop struct {
	// Clock may be used only on the loop.
	Clock step.Clock

	wake  chan struct{}
	busy  atomic.Int64
	awake atomic.Bool

	mu      sync.Mutex
	events  []func()
	stopped bool

	later []func()
}

// New returns a loop that has yet to Run.
func New() *Loop {
	l := &Loop{wake: make(chan struct{}, 1)}
	l.Clock.Advance(Now())
	return l
}

// Post has an event run on the loop. It does not block. Once the loop has stopped, the caller runs it, one at a time.
func (l *Loop) Post(event func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		event()
		l.startLater()
		return
	}
	l.events = append(l.events, event)
	if len(l.events) == 1 {
		l.awake.Store(true)
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

// Wake has the loop take a step.
func (l *Loop) Wake() { l.Post(func() {}) }

// Await is Post for a caller that waits.
func (l *Loop) Await(event func()) {
	done := make(chan struct{})
	l.Post(func() {
		event()
		close(done)
	})
	<-done
}

// Later has a call made on another goroutine, after the next flush. Only the loop may call it.
func (l *Loop) Later(call func()) { l.later = append(l.later, call) }

// Busy returns how long the loop has been at work.
func (l *Loop) Busy() time.Duration { return time.Duration(l.busy.Load()) }

// HasWork reports whether the loop is at work, or has been woken.
func (l *Loop) HasWork() bool { return l.awake.Load() }

// Run takes events until the context ends. After each batch of them it calls flush, which returns when it is next due.
func (l *Loop) Run(ctx context.Context, flush func() time.Duration) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var events []func()
	var timerAt time.Duration
	for ctx.Err() == nil {
		l.mu.Lock()
		events, l.events = l.events, events[:0]
		l.mu.Unlock()

		start := Now()
		l.Clock.Advance(start)
		for i, event := range events {
			event()
			events[i] = nil
		}
		l.Clock.Advance(Now())
		due := min(flush(), l.Clock.Next())
		l.startLater()
		now := Now()
		l.busy.Add(int64(now - start))
		if due <= now {
			continue
		}
		if due < timerAt || timerAt <= now { // a timer that fires too soon does no harm, and to reset one takes time
			timerAt = due
			timer.Reset(due - now)
		}
		l.awake.Store(false)
		select {
		case <-l.wake:
		case <-timer.C:
		case <-ctx.Done():
		}
		l.awake.Store(true)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopped = true
	for _, event := range l.events {
		event()
	}
	l.startLater()
}

func (l *Loop) startLater() {
	calls := l.later
	if len(calls) == 0 {
		return
	}
	l.later = nil
	workers.Go(func() {
		for _, call := range calls {
			call()
		}
	})
}
