package engine

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A Refutation is the first position at which a second run did not give the stored result.
type Refutation entry.Position

func (p Refutation) Error() string {
	return fmt.Sprintf("its stored result at position %d differs from a second run's", entry.Position(p))
}

// Rerun runs the group's entries after a position again, up to a stored one, and changes nothing. It returns how far the
// store has the same results. It fails with a refutation, with rpc.Pruned if the log lacks the next entries, or with the context.
func (h *Series) Rerun(ctx context.Context, s *store.Store, after, last entry.Position) (same entry.Position, err error) {
	ctx, cancel := context.WithCancel(ctx)
	// Nobody asks this engine, and it tells the operator nothing. It follows no runner, and shares no code with the first run.
	apart := &Series{
		env: h.env, thrift: h.thrift, metrics: newMetrics(promauto.With(nil)),
		rota: rota{Rota: runner.NewRota(h.env.Self.Name)}, code: codecache.New(codeCacheBytes),
	}
	e := newEngine(ctx, apart, s, after)
	e.loops.Go(e.fetchEntries)
	e.loops.Go(e.forget)
	for same = after; same < last && err == nil; {
		if err = e.takePage(last); err == nil {
			same, err = e.matchRuns(same)
		}
	}
	cancel()
	_ = e.loops.Wait() // they end because they were cancelled
	return same, err
}

// takePage gives the engine the next of the entries up to a position.
func (e *Engine) takePage(last entry.Position) error {
	request := e.followRequest()
	request.Need = last
	reply, err := peers.Ask(e.ctx, e.env.Network.Relays(), protocol.Follow, request, 4*BusyPatience)
	if err != nil {
		return err
	}
	reply.Entries = slices.DeleteFunc(reply.Entries, func(en *entry.Entry) bool { return en.Position > last })
	reply.Watermark = min(reply.Watermark, last)
	e.receive(time.Now(), reply, nil, 0)
	e.settlements.mu.Lock()
	defer e.settlements.mu.Unlock()
	e.settlements.Comparer = compare.New(e.env.Self.Group) // it is given no results, and would only fill up
	return nil
}

// matchRuns compares the results of all the engine's entries with the store's, as they come.
func (e *Engine) matchRuns(after entry.Position) (same entry.Position, _ error) {
	for same = after; ; {
		e.mu.Lock()
		tasks, through := e.graph.Prefix()
		stuck, why := e.readiness.stuck, e.readiness.why
		e.mu.Unlock()
		if err := Match(e.store, appendResults(nil, tasks), same, through); err != nil {
			return same, err
		}
		e.change(func() {
			e.graph.Stored(len(tasks))
			e.graph.Shed()
		})
		if same = through; same >= e.watermark() {
			return same, nil
		} else if stuck > same {
			return same, rpc.Errorf(rpc.Pruned, "the entry at position %d %v", stuck, why)
		}
		select {
		case <-e.unstored:
			time.Sleep(StoreEvery / 10)
		case <-time.After(suspectAfter): // no more settlements will come
			e.change(func() { e.graph.UrgeThrough(entry.Forever) })
		case <-e.ctx.Done():
			return same, e.ctx.Err()
		}
	}
}

// Match fails with a refutation unless the store has just these results after one position, up to another.
func Match(s *store.Store, results []protocol.Result, after, last entry.Position) error {
	p, err := s.FirstDifference(results, after, last)
	if p != 0 {
		return Refutation(p)
	}
	return err
}
