// Package wait lets time pass, for no longer than a context lasts.
package wait

import (
	"context"
	"iter"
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

// Every yields after each interval until the context ends. Like a time.Ticker, it drops the ticks that a slow loop misses.
func Every(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for ticks := time.Tick(interval); ; {
			select {
			case now := <-ticks:
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
