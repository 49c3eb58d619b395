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

// Signal leaves a signal in a channel with room for one, unless one waits there already.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// phase keeps the processes of one machine from all waking at once.
var phase = rand.N(time.Hour)

// UntilBeat returns how long Every would wait now, which is from half of the interval to one and a half.
func UntilBeat(interval time.Duration) time.Duration {
	soonest := time.Duration(time.Now().UnixNano()) + phase + interval/2
	return interval/2 + interval - soonest%interval
}

// Every yields once in each interval until the context ends, but never within half an interval of the loop's last turn.
//
// All of a process's loops keep the same beat, so those whose intervals are multiples of each other
// share their wake-ups. In an otherwise idle process, each timer that fires costs about five switches of threads.
func Every(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(UntilBeat(interval))
		defer timer.Stop()
		for ; ; timer.Reset(UntilBeat(interval)) {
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

// Send reports whether the value was taken before the context ended.
func Send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
