package host

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/host/folders"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Bug 625. The past is 30 retentions long, with one large event in each block.
func TestAHostThatTakesInThePastKeepsOnlyItsRetention(t *testing.T) {
	if clocktest.Run(t, TestAHostThatTakesInThePastKeepsOnlyItsRetention) {
		return
	}
	const retention, end, perPage, eventBytes = 2 * entry.Position(entry.BlocksPerSecond), 600, 5, 32 << 10
	for _, way := range []struct {
		name           string
		fromHistory    bool
		sealed, oldest entry.Position
	}{
		{"from history", true, end, end - retention},
		{"from an archive host", false, end, end - retention},
		{"from an archive host, beyond what is sealed", false, 100, 100},
	} {
		t.Run(way.name, func(t *testing.T) {
			c, idle := nodetest.New(t, cluster.Shape{Replicas: 2, History: 1}), func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
			c.File.RetentionSeconds = 2
			disk := &nodetest.SmallDisk{FS: vfs.NewMem()}
			s, err := store.Open(disk, nodetest.Dir, store.Options{CacheBytes: 8 << 20})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			var most int64
			pageAfter := func(after entry.Position) (*protocol.OutcomesReply, error) {
				time.Sleep(10 * time.Millisecond) // for compactions
				most = max(most, disk.Bytes(nodetest.Dir))
				page := &protocol.OutcomesReply{Through: min(after+perPage, end), Stored: end}
				for p := after + 1; p <= page.Through; p++ {
					outcome := &entry.Outcome{Position: p, Verdict: entry.Committed, Logs: []entry.Log{{Data: make([]byte, eventBytes)}}}
					rand.Read(outcome.Logs[0].Data)
					page.Results = append(page.Results, protocol.Result{Record: protocol.Record{Position: p, Block: uint64(p)}, Outcome: outcome})
				}
				return page, nil
			}
			historian, archive := c.Start("history-0", idle), c.Start("host-0-1", idle)
			protocol.Replay.Handle(historian.Server, func(_ context.Context, request *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
				return pageAfter(request.After)
			})
			protocol.Sealed.Handle(historian.Server, func(context.Context, *protocol.None) (*protocol.SealedReply, error) {
				return &protocol.SealedReply{Confirmed: true, Position: way.sealed}, nil
			})
			protocol.Outcomes.Handle(archive.Server, func(_ context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesReply, error) {
				return pageAfter(request.After)
			})
			h := &host{env: c.Start("host-0-0", idle)}
			h.engines, h.folders = engine.NewSeries(h.env), folders.Of(h.env)
			h.life = newLifeMetrics(h)
			r, source := &replica{host: h, store: s}, h.env.Network.Member("host-0-1")
			source.Archive = true
			for err == nil && r.historyLacks == nil && r.position() < end {
				if way.fromHistory {
					err = r.applyHistory(t.Context())
				} else {
					err = r.applyFrom(t.Context(), peer{Member: source, StockReply: &protocol.StockReply{Stored: end}})
				}
			}
			if err != nil || r.historyLacks != nil {
				t.Fatal(err, r.historyLacks)
			}
			t.Logf("the store has had at most %d KiB", most>>10)
			if kept := int64(end-way.oldest+5*retention) * eventBytes; most > kept {
				t.Errorf("the store has had %d KiB, of a past of %d KiB", most>>10, end*eventBytes>>10)
			}
			if oldest := s.Oldest(); oldest > way.oldest {
				t.Errorf("it has pruned up to position %d, and must keep all from %d", oldest, way.oldest)
			}
		})
	}
}
