package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitsEndWithTheirContext(t *testing.T) {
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
