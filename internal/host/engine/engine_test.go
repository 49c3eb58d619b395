package engine

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func idleEngine(ctx context.Context, t testing.TB, c *nodetest.Cluster) *Engine {
	env := c.Start("host-0-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	s, err := store.Open(env.FS, "state", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return newEngine(ctx, newSeries(env), s, 0)
}

func TestCodeThatManyRunsWantIsFetchedOnce(t *testing.T) {
	if clocktest.Run(t, TestCodeThatManyRunsWantIsFetchedOnce) {
		return
	}
	c, code := nodetest.New(t, cluster.Shape{Sequencers: 1}), []byte("code")
	var asked atomic.Int64
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Code.Handle(env.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
			asked.Add(1)
			time.Sleep(20 * time.Millisecond)
			return &protocol.CodeReply{Code: code}, nil
		})
		<-ctx.Done()
		return nil
	})
	e := idleEngine(t.Context(), t, c)
	var runs sync.WaitGroup
	for range 100 {
		runs.Go(func() {
			if got, ok := e.library(crypto.Keccak256Hash(code)); !ok || !bytes.Equal(got, code) {
				t.Errorf("got %q, %v", got, ok)
			}
		})
	}
	if runs.Wait(); asked.Load() != 1 {
		t.Errorf("the relay was asked %d times", asked.Load())
	}
}

// The engine neither follows a log nor ages what it holds, so only the wait itself can end the hold.
func TestWhoeverWaitsForTheStoreUrgesWhatIsHeld(t *testing.T) {
	if clocktest.Run(t, TestWhoeverWaitsForTheStoreUrgesWhatIsHeld) {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	e := idleEngine(ctx, t, nodetest.New(t, cluster.Shape{}))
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
	for e.AwaitStored(ctx, 3) != nil {
		if ctx.Err() != nil {
			t.Fatal("the second entry is held for ever")
		}
	}
}
