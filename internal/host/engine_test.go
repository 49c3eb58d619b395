package host

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The engine neither follows a log nor ages what it holds, so only the wait itself can end the hold.
func TestWhoeverWaitsForTheStoreUrgesWhatIsHeld(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{})
	env := c.Start("host-0-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	s, err := store.Open(env.FS, "state", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	e := newEngine(ctx, &host{env: env, metrics: newMetrics(env.Metrics)}, s)
	e.loops.Go(e.storeResults)
	defer e.loops.Wait()
	defer cancel()

	e.change(func() {
		for p := range entry.Position(2) {
			claims := entry.Claims{{Write: true, Writer: p}}
			e.graph.Hold(&entry.Entry{Place: entry.Place{Position: p + 1, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Claims: claims}}, (*evm.Message)(nil))
		}
		e.graph.Advance(3)
	})
	for e.stored(ctx, 3) != nil {
		if ctx.Err() != nil {
			t.Fatal("the second entry is held for ever")
		}
	}
}
