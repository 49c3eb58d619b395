package chain

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAReceiptOfMuchGasWaitsForOtherReceiptsButForNoSearch(t *testing.T) {
	if clocktest.Run(t, TestAReceiptOfMuchGasWaitsForOtherReceiptsButForNoSearch) {
		return
	}
	hash := common.Hash{1}
	var serving sync.WaitGroup
	role := func(ctx context.Context, env *node.Env) error {
		protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) {
			return &protocol.Head{Block: 1000, Position: 20}, nil
		})
		protocol.Find.Handle(env.Server, func(context.Context, *protocol.FindRequest) (*protocol.EntriesReply, error) {
			place := entry.Place{Position: 15, Groups: []entry.Group{0}}
			return &protocol.EntriesReply{Entries: []*entry.Entry{{Place: place, Attempt: entry.Attempt{Hash: hash, GasClaim: 10_000_000}}}}, nil
		})
		protocol.Await.Handle(env.Server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
			return &entry.Outcome{Verdict: entry.Committed}, nil
		})
		serving.Done()
		<-ctx.Done()
		return nil
	}
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1})
	for _, kind := range []cluster.Role{cluster.Sequencer, cluster.Host} {
		serving.Add(1)
		nodes.StartAll(kind, role)
	}
	serving.Wait()
	c := New(nodes.Dial("gateway-0"), share.NewWork(1))
	receipt := func(within time.Duration) (*entry.Outcome, error) {
		ctx, cancel := context.WithTimeout(identity.With(t.Context(), "indexer"), within)
		defer cancel()
		_, outcome, err := c.Transaction(ctx, hash)
		return outcome, err
	}

	c.work.Charge("indexer", time.Hour)
	if outcome, err := receipt(30 * time.Second); outcome == nil {
		t.Errorf("after an hour of searches: %v", err)
	}
	c.receipts.Charge("indexer", time.Hour)
	if _, err := receipt(200 * time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("after an hour of receipts: %v", err)
	}
}

// The network has no history to ask, so a search there would be an error.
func TestARecentSystemTransactionIsNotLookedForInHistory(t *testing.T) {
	if clocktest.Run(t, TestARecentSystemTransactionIsNotLookedForInHistory) {
		return
	}
	system := entry.OpeningWithLog(1000).Hash
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1})
	serving := make(chan struct{})
	nodes.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) {
			return &protocol.Head{Block: 1000, Position: 20}, nil
		})
		protocol.Find.Handle(env.Server, func(context.Context, *protocol.FindRequest) (*protocol.EntriesReply, error) {
			return &protocol.EntriesReply{PrunedThrough: 500}, nil
		})
		protocol.Locate.Handle(env.Server, func(_ context.Context, request *protocol.FindRequest) (*protocol.LocateReply, error) {
			return &protocol.LocateReply{Found: request.Hash == system, Block: 1000, PrunedThrough: 500}, nil
		})
		close(serving)
		<-ctx.Done()
		return nil
	})
	<-serving
	c := New(nodes.Dial("gateway-0"), share.NewWork(1))
	for hash, wantErr := range map[common.Hash]bool{system: false, {1}: true} {
		if attempts, err := c.Attempts(t.Context(), hash); len(attempts) > 0 || (err != nil) != wantErr {
			t.Errorf("%v has %d attempts: %v", hash, len(attempts), err)
		}
	}
}
