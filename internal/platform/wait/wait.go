// Package wait lets time pass, for no longer than a context lasts.
package wait

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"
)

// For waits that long, and reports whether the context is still live.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// phase keeps the processes of one machine from all waking at once.
var phase = rand.N(time.Hour)

// Every yields once in each interval until the context ends, but never within half an interval of the loop's last turn.
//
// All of a process's loops keep the same beat, so those whose intervals are multiples of each other
// share their wake-ups. In an otherwise idle process, each timer that fires costs about five switches of threads.
func Every(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	untilBeat := func() time.Duration {
		soonest := time.Duration(time.Now().UnixNano()) + phase + interval/2
		return interval/2 + interval - soonest%interval
	}
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(untilBeat())
		defer timer.Stop()
		for ; ; timer.Reset(untilBeat()) {
			select {
			case now := <-timer.C:
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
