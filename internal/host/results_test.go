package host

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestSpansOfResultsComeInOrderAndWithoutGaps(t *testing.T) {
	if clocktest.Run(t, TestSpansOfResultsComeInOrderAndWithoutGaps) {
		return
	}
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

// A narrowConn takes longer than pageTimeout over its first 70 kB.
type narrowConn struct {
	net.Conn
	until time.Time
}

func (c narrowConn) Read(b []byte) (int, error) {
	if time.Now().Before(c.until) {
		time.Sleep(100 * time.Millisecond)
		b = b[:min(len(b), 1000)]
	}
	return c.Conn.Read(b)
}

func TestAPageOfResultsMayTakeAsLongAsItsLineNeeds(t *testing.T) {
	if clocktest.Run(t, TestAPageOfResultsMayTakeAsLongAsItsLineNeeds) {
		return
	}
	c, output := nodetest.New(t, cluster.Shape{}), make([]byte, 200_000)
	c.WrapConns(func(conn net.Conn, _ string) net.Conn {
		return narrowConn{conn, time.Now().Add(pageTimeout + 2*time.Second)}
	})
	cryptorand.Read(output)
	env := c.Start("host-0-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Outcomes.Handle(env.Server, func(context.Context, *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
		return &protocol.OutcomesReply{Results: []protocol.Result{{Outcome: &entry.Outcome{Output: output}}}, Through: 1, Stored: 1}, nil
	})
	if err := fetchSpan(t.Context(), c.Dial(certs.Operator).Member("host-0-0").Peer, protocol.OutcomesRequest{}, make(chan *protocol.OutcomesReply, 1)); err != nil {
		t.Error(err)
	}
}
