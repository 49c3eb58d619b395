package bench

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
)

// sweepEvery is how often the courier looks for what is to be sent again.
const sweepEvery = 2 * time.Millisecond

// timeouts gives up the requests that have had no answer for Config.ResendAfter. All have the same
// time-out, so they expire in the order in which they were sent, and a million need no timers.
type timeouts struct {
	after time.Duration // zero if a request waits for as long as the node lets it

	mu    sync.Mutex
	queue []*request // oldest first
}

// A request is one sending of a flight. Either its answer ends it or its time-out does, whichever comes first.
type request struct {
	deadline time.Time
	flight   atomic.Pointer[flight] // nil once it has ended
}

// watch starts a request's time. It returns a function for the answer, which calls done only if that comes in time.
func (t *timeouts) watch(f *flight, done pipe.Done) pipe.Done {
	if t.after == 0 {
		return done
	}
	r := new(request)
	r.flight.Store(f)
	t.mu.Lock()
	r.deadline = time.Now().Add(t.after)
	t.queue = append(t.queue, r)
	t.mu.Unlock()
	return func(result []byte, err error) {
		if time.Now().Before(r.deadline) && r.flight.Swap(nil) != nil {
			done(result, err)
		}
	}
}

// expire ends the requests whose time is up, and returns their flights.
func (t *timeouts) expire(now time.Time) (unanswered []*flight) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.queue) > 0 && !now.Before(t.queue[0].deadline) {
		if f := t.queue[0].flight.Swap(nil); f != nil {
			unanswered = append(unanswered, f)
		}
		t.queue[0], t.queue = nil, t.queue[1:]
	}
	return unanswered
}

// backoffs holds the flights that wait to be sent again, by the sweep that is to send them.
type backoffs struct {
	bySweep map[int][]*flight
	next    int // the first sweep that has not been taken
}

// add takes a flight that is due at a time from the courier's start.
func (b *backoffs) add(f *flight, due time.Duration) {
	sweep := max(b.next, int(due/sweepEvery))
	b.bySweep[sweep] = append(b.bySweep[sweep], f)
}

// take removes the flights that are due.
func (b *backoffs) take(now time.Duration) (due []*flight) {
	for ; b.next < int(now/sweepEvery); b.next++ {
		due = append(due, b.bySweep[b.next]...)
		delete(b.bySweep, b.next)
	}
	return due
}

// resend sends the flights whose backoff or time-out is over, until the courier stops. It is one goroutine, so however many
// are due, they take one core and leave new transactions their turn at the locks. What that core can't send in time goes late.
func (c *courier) resend() {
	reason := fmt.Sprint("no answer within ", c.timeouts.after)
	for wait.For(c.ctx, sweepEvery) {
		began := time.Now()
		unanswered := c.timeouts.expire(began)
		c.mu.Lock()
		if len(unanswered) > 0 {
			c.resends += len(unanswered)
			c.reasons[reason] += len(unanswered)
		}
		due := c.backoffs.take(began.Sub(c.start))
		c.mu.Unlock()

		for _, f := range append(unanswered, due...) {
			c.try(f)
		}
		c.mu.Lock()
		c.longestSweep = max(c.longestSweep, time.Since(began))
		c.mu.Unlock()
	}
}
