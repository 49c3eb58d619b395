package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A refutation is the first position at which a second run did not give the stored result.
type refutation entry.Position

func (p refutation) Error() string {
	return fmt.Sprintf("its stored result at position %d differs from a second run's", entry.Position(p))
}

// rerun runs the group's entries after a position again, up to a stored one, and changes nothing. It returns how far the
// store has the same results. It fails with a refutation, with rpc.Pruned if the log lacks the next entries, or with the context.
func (r *replica) rerun(ctx context.Context, after, last entry.Position) (same entry.Position, err error) {
	ctx, cancel := context.WithCancel(ctx)
	// Nobody asks this engine, and it tells the operator nothing. It follows no runner, and shares no code with the first run.
	apart := &host{
		env: r.env, life: r.life, thrift: r.thrift, metrics: newMetrics(promauto.With(nil)),
		rota: rota{Rota: runner.NewRota(r.env.Self.Name)}, code: codecache.New(codeCacheBytes),
	}
	e := newEngine(ctx, apart, r.store, after)
	e.loops.Go(e.fetchEntries)
	e.loops.Go(e.forget)
	for same = after; same < last && err == nil; {
		if err = e.takePage(last); err == nil {
			same, err = r.matchRuns(e, same)
		}
	}
	cancel()
	_ = e.loops.Wait() // they end because they were cancelled
	return same, err
}

// takePage gives the engine the next of the entries up to a position.
func (e *engine) takePage(last entry.Position) error {
	request := e.followRequest()
	request.Need = last
	reply, err := peers.Ask(e.ctx, e.env.Network.Relays(), protocol.Follow, request, 4*busyPatience)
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
func (r *replica) matchRuns(e *engine, after entry.Position) (same entry.Position, _ error) {
	for same = after; ; {
		e.mu.Lock()
		tasks, through := e.graph.Prefix()
		stuck, why := e.readiness.stuck, e.readiness.why
		e.mu.Unlock()
		if err := r.match(appendResults(nil, tasks), same, through); err != nil {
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
			time.Sleep(storeEvery / 10)
		case <-time.After(suspectAfter): // no more settlements will come
			e.change(func() { e.graph.UrgeThrough(entry.Forever) })
		case <-e.ctx.Done():
			return same, e.ctx.Err()
		}
	}
}

// match fails with a refutation unless the store has just these results after one position, up to another.
func (r *replica) match(results []protocol.Result, after, last entry.Position) error {
	p, err := r.store.FirstDifference(results, after, last)
	if p != 0 {
		return refutation(p)
	}
	return err
}
