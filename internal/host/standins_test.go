package host

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The other replica follows this one's results, and so stores the last of them only if somebody waits for that.
func TestAReplicaThatIsJustBehindItsRunnerCanStandInForIt(t *testing.T) {
	if clocktest.Run(t, TestAReplicaThatIsJustBehindItsRunnerCanStandInForIt) {
		return
	}
	const durable = 10
	c, idle := nodetest.New(t, cluster.Shape{Replicas: 2}), func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	other := c.Start("host-0-1", idle)
	var stored atomic.Uint64
	stored.Store(durable - 1)
	protocol.Stock.Handle(other.Server, func(context.Context, *protocol.StockRequest) (*protocol.StockReply, error) {
		return &protocol.StockReply{Stored: entry.Position(stored.Load()), At: entry.Position(stored.Load())}, nil
	})
	protocol.Outcomes.Handle(other.Server, func(_ context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
		stored.Store(uint64(request.Last))
		return new(protocol.OutcomesReply), nil
	})
	s, err := store.Open(vfs.NewMem(), StateFolder, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.Apply(nil, durable); err != nil || s.Sync() != nil || s.Durable() != durable {
		t.Fatalf("the store is durable up to %d: %v", s.Durable(), err)
	}
	r := &replica{host: &host{env: c.Start("host-0-0", idle)}, store: s}
	if sources := r.standIns(t.Context(), false, 0); len(sources) != 1 {
		t.Errorf("it finds %d stand-ins", len(sources))
	}
}

// Under an overload of all, a host that stopped to copy would leave its share of the runs to the others.
func TestAHostCopiesNoReplicaThatLagsItself(t *testing.T) {
	if clocktest.Run(t, TestAHostCopiesNoReplicaThatLagsItself) {
		return
	}
	c, idle := nodetest.New(t, cluster.Shape{Replicas: 2}), func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	var lags atomic.Bool
	protocol.Stock.Handle(c.Start("host-0-1", idle).Server, func(context.Context, *protocol.StockRequest) (*protocol.StockReply, error) {
		return &protocol.StockReply{Stored: 1000, Lags: lags.Load()}, nil
	})
	s, err := store.Open(vfs.NewMem(), StateFolder, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	r := &replica{host: &host{env: c.Start("host-0-0", idle)}, store: s}
	for _, doesLag := range []bool{false, true} {
		if lags.Store(doesLag); r.canCopy(t.Context(), func(peer) bool { return true }) == doesLag {
			t.Errorf("the replica lags: %v, and the host would copy it: %[1]v", doesLag)
		}
	}
}
