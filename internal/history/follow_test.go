package history

import (
	"context"
	"errors"
	"strings"
	"testing"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func TestHistoryNeverJoinsTwoLogs(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{})
	one, other := logtest.New(c.File, 1), logtest.New(c.File, 2)
	for range 10 {
		one.Grow(3)
		other.Grow(3)
	}
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		if request.After < 5 {
			return &protocol.TailReply{Batches: one.Batches[request.After:5]}, nil
		}
		return &protocol.TailReply{Batches: other.Batches[request.After:]}, nil
	})
	for _, sealed := range []*entry.Batch{one.Batches[1], one.Batches[4]} { // it meets the other log on its way, or at once
		err := follow(t.Context(), c.Dial(certs.Operator), &segment.Block{Seq: sealed.Seq, Hash: sealed.Hash}, make(chan *block, 10))
		if !errors.Is(err, entry.ErrFork) || !strings.Contains(err.Error(), "batch 5") {
			t.Errorf("got %v", err)
		}
	}
}
