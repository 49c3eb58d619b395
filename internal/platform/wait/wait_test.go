package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitsEndWithTheirContext(t *testing.T) {
	phase = 0
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
		defer cancel()
		began, ticks := time.Now(), 0
		if !For(ctx, time.Second) || time.Since(began) != time.Second {
			t.Errorf("a second's wait took %v, or ended the context", time.Since(began))
		}
		for range Every(ctx, time.Second) {
			ticks++
		}
		if live := For(ctx, time.Hour); live || ticks != 3 || time.Since(began) != 4500*time.Millisecond {
			t.Errorf("after %v and %d ticks, the context is live: %v", time.Since(began), ticks, live)
		}
	})
}

func TestLoopsThatBeginApartKeepOneBeat(t *testing.T) {
	phase = 123 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var first time.Time
		for _, interval := range []time.Duration{time.Second, 2 * time.Second, time.Second / 2, time.Second} {
			time.Sleep(700 * time.Millisecond)
			began := time.Now()
			for now := range Every(t.Context(), interval) {
				if first.IsZero() {
					first = now
				}
				if waited := now.Sub(began); waited < interval/2 || waited > 3*interval/2 || now.Sub(first)%(time.Second/2) != 0 {
					t.Errorf("a loop of %v waited %v, until %v after the first", interval, waited, now.Sub(first))
				}
				break
			}
		}
	})
}
