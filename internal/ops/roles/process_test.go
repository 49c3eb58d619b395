package roles

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoppingNodeIsAwaitedUnlessItsDiskIsFull(t *testing.T) {
	for full, want := range map[bool]time.Duration{true: time.Minute + roomPatience, false: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			err := serveUntilStopped(ctx, func() error { time.Sleep(time.Hour); return nil }, func() bool { return full })
			if took := time.Since(began); err != nil || took != want {
				t.Errorf("with a full disk (%v), it ended after %v, with %v", full, took, err)
			}
			time.Sleep(time.Hour)
		})
	}
}
