package host

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestSpansOfResultsComeInOrderAndWithoutGaps(t *testing.T) {
	const atFirst, atLast, every = 30_000, 40_000, 3
	for name, hole := range map[string]entry.Position{"all": entry.Forever, "a span fails": 17_001} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{})
			env := c.Start("host-0-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
			var calls atomic.Uint64
			protocol.Outcomes.Handle(env.Server, func(_ context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
				time.Sleep(rand.N(5 * time.Millisecond))
				reply := &protocol.OutcomesReply{Stored: min(atFirst+entry.Position(calls.Add(500)), atLast)}
				if reply.Through = min(request.After+700, reply.Stored); request.Limit != 0 {
					reply.Through = min(reply.Through, request.Limit)
				}
				for p := request.After + 1; p <= reply.Through; p++ {
					if p == hole {
						return nil, rpc.Errorf(rpc.Pruned, "gone")
					} else if p%every == 0 {
						reply.Results = append(reply.Results, protocol.Result{Record: protocol.Record{Position: p}})
					}
				}
				return reply, nil
			})
			source := peer{Member: c.Dial(certs.Operator).Member("host-0-0"), StockReply: &protocol.StockReply{Stored: atFirst, Results: atFirst / every}}
			tasks, ctx := errgroup.WithContext(t.Context())
			var last, through entry.Position
			for page := range fetchResults(ctx, tasks, source, 0, 0) {
				for _, r := range page.Results {
					if last += every; r.Record.Position != last {
						t.Fatalf("got position %d, want %d", r.Record.Position, last)
					}
				}
				through = page.Through
			}
			if err := tasks.Wait(); hole == entry.Forever && (err != nil || through != atLast) || hole != entry.Forever && (err == nil || through >= hole) {
				t.Errorf("it reached %d: %v", through, err)
			}
		})
	}
}
