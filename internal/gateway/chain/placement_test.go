package chain_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The range of the open block ends after the head that the read began with.
func TestEventsFollowAMoveThatCameAfterTheHead(t *testing.T) {
	if clocktest.Run(t, TestEventsFollowAMoveThatCameAfterTheHead) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	contract := common.Address{1}
	to := 1 - placement.ByHash(contract, 2)

	var head atomic.Pointer[protocol.Head]
	head.Store(&protocol.Head{Seq: 1, Position: 1, Block: 1})
	sequencer := c.Start("sequencer-0", idle)
	protocol.Latest.Handle(sequencer.Server, func(context.Context, *protocol.None) (*protocol.Head, error) { return head.Load(), nil })
	protocol.Moves.Handle(sequencer.Server, func(context.Context, *protocol.MovesRequest) (*protocol.MovesReply, error) {
		return &protocol.MovesReply{Placements: []entry.Placement{{Range: entry.Range{First: contract, Last: contract}, Group: to, Since: 2}}}, nil
	})
	protocol.Block.Handle(sequencer.Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
		head.Store(&protocol.Head{Seq: 4, Position: 3, Block: 2, Placements: 1})
		return &protocol.BlockReply{Number: 1, First: 1, Last: 3}, nil
	})
	for _, host := range c.StartAll(cluster.Host, idle) {
		event := protocol.Event{Record: protocol.Record{Position: 1}}
		if host.Self.Group == to {
			event.Record.Position = 3
		}
		protocol.Logs.Handle(host.Server, func(context.Context, *protocol.LogsRequest) (*protocol.LogsReply, error) {
			return &protocol.LogsReply{Events: []protocol.Event{event}}, nil
		})
	}

	reader := chain.New(c.Dial("gateway-0"), share.NewWork(8))
	first, err := reader.Head(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	span, err := reader.Span(t.Context(), first, first.Block)
	if err != nil {
		t.Fatal(err)
	}
	events, err := reader.Events(t.Context(), protocol.Filter{Addresses: []common.Address{contract}}, span.First, span.Last)
	if err != nil || len(events) != 2 {
		t.Fatalf("got %d events and %v, want one from each group", len(events), err)
	}
}
