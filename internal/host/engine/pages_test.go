package engine

import (
	"context"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Each page has one entry. A malformed one says that it reaches further, so the next has been asked for from there.
func TestPagesAreTakenInOrderAndWithoutAGap(t *testing.T) {
	if clocktest.Run(t, TestPagesAreTakenInOrderAndWithoutAGap) {
		return
	}
	const last = 10
	for malformedAfter, want := range map[entry.Position]int{last: last, 3: 4} {
		c := nodetest.New(t, cluster.Shape{Sequencers: 1})
		var hasErred atomic.Bool
		c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
			protocol.Follow.Handle(env.Server, func(_ context.Context, request *protocol.FollowRequest) (*protocol.FollowReply, error) {
				if request.After == malformedAfter && !hasErred.Swap(true) {
					return &protocol.FollowReply{Part: entry.CompressedPart{0, 0xff}, Watermark: request.After + 3, Last: last}, nil
				}
				p := request.After + 1
				return &protocol.FollowReply{Entries: []*entry.Entry{link(p, p-1, 0)}, Watermark: p, Last: last}, nil
			})
			<-ctx.Done()
			return nil
		})
		e := idleEngine(t.Context(), t, c)
		if got, err := e.takeEntries(true, false); err != nil || got != want || int(e.watermark()) != want {
			t.Errorf("with a malformed page after %d, it has %d entries up to %d: %v", malformedAfter, got, e.watermark(), err)
		}
	}
}
