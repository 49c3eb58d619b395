package chain_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func doNothing(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }

// Each page covers one position, and each poll's client leaves after a few pages. History has the first 30 positions.
func TestAPollThatIsTooLateKeepsWhatItHasSearched(t *testing.T) {
	if clocktest.Run(t, TestAPollThatIsTooLateKeepsWhatItHasSearched) {
		return
	}
	const sealed, last = 30, 90
	c, contracts := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1, History: 1}), placement.New(2).Samples()
	var onPage atomic.Pointer[func()]
	serve := func(name string, addresses ...common.Address) {
		protocol.Logs.Handle(c.Start(name, doNothing).Server, func(_ context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
			(*onPage.Load())()
			page, p := &protocol.LogsReply{Next: request.First + 1}, request.First
			if address := contracts[p%2]; p%7 == 0 && slices.Contains(addresses, address) {
				page.Events = []protocol.Event{{Record: protocol.Record{Position: p}, Log: entry.Log{Address: address}}}
			}
			if p == request.Last {
				page.Next = 0
			}
			return page, nil
		})
	}
	serve("host-0-0", contracts[0])
	serve("host-1-0", contracts[1])
	serve("history-0", contracts...)
	network := c.Dial("gateway-0")
	network.NotePruned(sealed)
	reader := chain.New(network, share.NewWork(8))
	for range 1000 {
		ctx, leave := context.WithCancel(chain.ForFilter(t.Context(), "id"))
		var pages atomic.Int32
		onPage.Store(new(func() {
			if pages.Add(1) > 8 {
				leave()
			}
		}))
		events, through, err := reader.EventsAfter(ctx, protocol.Filter{}, 0, last, 1<<20)
		if leave(); err != nil {
			continue
		}
		var got []entry.Position
		for _, e := range events {
			got = append(got, e.Record.Position)
		}
		if through != last || !slices.Equal(got, []entry.Position{7, 14, 21, 28, 35, 42, 49, 56, 63, 70, 77, 84}) {
			t.Errorf("it found %v through %d", got, through)
		}
		return
	}
	t.Error("no poll came to its end")
}

func TestBlocksThatWaitForHistoryHoldUpNoneThatRelaysHave(t *testing.T) {
	if clocktest.Run(t, TestBlocksThatWaitForHistoryHoldUpNoneThatRelaysHave) {
		return
	}
	const workers, firstKept = 64, 500
	c, asked := nodetest.New(t, cluster.Shape{Gateways: 1, History: 1}), make(chan struct{}, workers)
	protocol.Block.Handle(c.Start("sequencer-0", doNothing).Server, func(_ context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
		if request.Number < firstKept {
			return nil, rpc.Errorf(rpc.Pruned, "pruned")
		}
		return new(protocol.BlockReply), nil
	})
	protocol.Block.Handle(c.Start("history-0", doNothing).Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
		select {
		case asked <- struct{}{}:
		default:
		}
		<-t.Context().Done()
		return nil, context.Canceled
	})
	reader, head := chain.New(c.Dial("gateway-0"), share.NewWork(1)), chain.Head{Head: protocol.Head{Block: 1000}}
	var backfill, begun sync.WaitGroup
	defer backfill.Wait()
	ctx, cancel := context.WithTimeout(identity.With(t.Context(), "indexer"), time.Minute) // the backfill needs several
	defer cancel()
	begun.Add(workers)
	for number := range uint64(workers) {
		backfill.Go(func() {
			begun.Done()
			_, _ = reader.Block(ctx, head, 1+number) // history never answers
		})
	}
	begun.Wait()
	<-asked
	if _, err := reader.Block(ctx, head, firstKept); err != nil {
		t.Error(err)
	}
}
