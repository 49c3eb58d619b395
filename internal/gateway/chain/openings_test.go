package chain_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The relay has 3,000 blocks of rules 1 and then 1,000 of rules 2, and its replies also end early, as history's do at its last block.
func TestOpeningLogsBeginWithRules2(t *testing.T) {
	if clocktest.Run(t, TestOpeningLogsBeginWithRules2) {
		return
	}
	const firstOfRules2, last, seam = 3001, 4000, 3500
	ancestries := []entry.Ancestry{""}
	for n := uint64(1); n <= last; n++ {
		next := ancestries[n-1].Next(n/10, entry.MixSeed{1}.Mix(n))
		if n < firstOfRules2 {
			next = entry.Ancestry(version1.Ancestry(ancestries[n-1]).Next(n / 10))
		}
		ancestries = append(ancestries, next)
	}
	describe := func(n uint64) *protocol.BlockReply {
		return &protocol.BlockReply{Number: n, Time: n / 10, Ancestry: ancestries[n], First: entry.Position(1 + n/3)}
	}
	c := nodetest.New(t, cluster.Shape{Groups: 1, Gateways: 1})
	var questions atomic.Int64
	sequencer := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Block.Handle(sequencer.Server, func(_ context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
		questions.Add(1)
		return describe(request.Number).Extend(request.Through, func(n uint64) (*protocol.BlockReply, error) {
			if n == seam {
				return nil, errors.New("not sealed yet")
			}
			return describe(n), nil
		}), nil
	})
	reader, head := chain.New(c.Dial("gateway-0"), share.NewWork(8)), chain.Head{Head: protocol.Head{Block: last}}

	for _, r := range [][2]uint64{{0, last}, {0, 0}, {1, 3000}, {1, 3001}, {2900, 3100}, {3001, 3001}, {3243, 3500}, {3990, last + 9}} {
		questions.Store(0)
		events, err := reader.Openings(t.Context(), head, protocol.Filter{}, r[0], r[1])
		next := max(r[0], firstOfRules2)
		for _, e := range events {
			place := entry.Place{Position: describe(next).First - 1, Block: next, Time: next / 10, Ancestry: ancestries[next]}
			if want := protocol.RecordOf(&place, entry.Opening(next, place.Ancestry).Hash); e.Record != want || common.Hash(e.Log.Data).Big().Uint64() != next {
				t.Fatalf("blocks %v have %+v in place of %+v", r, e, want)
			}
			next++
		}
		if err != nil || next != max(min(r[1], last)+1, firstOfRules2) || questions.Load() > 20 {
			t.Errorf("blocks %v have %d logs, after %d questions: %v", r, len(events), questions.Load(), err)
		}
	}

	questions.Store(0)
	if events, err := reader.Openings(t.Context(), head, protocol.Filter{Addresses: []common.Address{{1}}}, 1, last); len(events) > 0 || err != nil || questions.Load() > 0 {
		t.Errorf("another address has %d logs, after %d questions: %v", len(events), questions.Load(), err)
	}
	head.Block = firstOfRules2 + limits.Events
	if _, err := reader.Openings(t.Context(), head, protocol.Filter{}, firstOfRules2, head.Block); !errors.Is(err, chain.ErrTooMany) {
		t.Errorf("a range with too many logs gives %v", err)
	}
}
