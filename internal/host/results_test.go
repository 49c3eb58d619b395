package host

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestPagesOfResultsComeInOrderWithTheirCodeAndWithoutGaps(t *testing.T) {
	if clocktest.Run(t, TestPagesOfResultsComeInOrderWithTheirCodeAndWithoutGaps) {
		return
	}
	const atFirst, atLast, every, codeEvery = 30_000, 39_000, 3, 15_000
	codeAt := func(p entry.Position) (code [][]byte) {
		if p%codeEvery == 0 {
			code = append(code, bytes.Repeat([]byte{byte(p / codeEvery)}, 100))
		}
		return code
	}
	for name, hole := range map[string]entry.Position{"all": entry.Forever, "a page fails": 17_001} {
		t.Run(name, func(t *testing.T) {
			s, err := store.Open(vfs.NewMem(), "state", store.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			grow := func(through entry.Position) error {
				var results []protocol.Result
				for p, _ := s.Position(); p < through; p += every {
					o := &entry.Outcome{Position: p + every, Output: make([]byte, 1000), Code: codeAt(p + every)}
					results = append(results, protocol.Result{Record: protocol.Record{Position: o.Position}, Outcome: o})
				}
				return s.Apply(results, through)
			}
			c := nodetest.New(t, cluster.Shape{})
			h := &host{env: c.Start("host-0-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })}
			h.engines = new(engine.Series)
			h.replica.Store(&replica{host: h, store: s})
			protocol.Outcomes.Handle(h.env.Server, func(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
				if err := grow(min(atFirst+request.After, atLast)); err != nil {
					return nil, err
				}
				page, err := h.outcomes(ctx, request)
				if err == nil && page.Through >= hole {
					return nil, rpc.Errorf(rpc.Pruned, "gone")
				}
				return page, err
			})
			pages := make(chan *protocol.OutcomesReply, 100)
			err = fetchResults(t.Context(), c.Dial(certs.Operator).Member("host-0-0").Peer, 0, pages)
			close(pages)
			var last, through entry.Position
			for page := range pages {
				for _, r := range page.Results {
					if last += every; r.Record.Position != last || !slices.EqualFunc(r.Outcome.Code, codeAt(last), bytes.Equal) {
						t.Fatalf("got position %d with code %x, want %d", r.Record.Position, r.Outcome.Code, last)
					}
				}
				through = page.Through
			}
			if hole == entry.Forever && (err != nil || last != atLast || through != atLast) || hole != entry.Forever && (err == nil || through >= hole) {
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
	if err := fetchResults(t.Context(), c.Dial(certs.Operator).Member("host-0-0").Peer, 0, make(chan *protocol.OutcomesReply, 1)); err != nil {
		t.Error(err)
	}
}
