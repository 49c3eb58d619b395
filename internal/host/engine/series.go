// Package engine executes a group's part of the log, and answers for the state that this yields.
//
// An Engine begins where a store ends. It fetches the group's entries, finds their inputs, runs them or takes
// other replicas' outcomes, and appends the results to the store. Package schedule decides what may run;
// the engine supplies the sockets, the cores and the time. It repairs nothing: when the log no longer reaches
// back to the store, or the store fails, it returns an error, and package host finds another way.
//
// The caller makes one Series, and calls Follow whenever its store may go on from the log.
package engine

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
)

// A Series is a host's engines, one after another, and what outlasts each of them.
//
// Invariant: at most one engine runs, and nothing else appends to the store meanwhile.
type Series struct {
	// Miscompute, which only tests set, is execute.Executor's.
	Miscompute func(*entry.Entry, *evm.Result)

	env     *node.Env
	metrics *metrics
	running atomic.Pointer[Engine] // nil while there is nothing to answer from
	sealed  atomic.Uint64          // the position up to which history has the log
	thrift  *thrift
	late    chan struct{}
	code    *codecache.Cache
	busy    struct{ receiving, storing atomic.Int64 } // for how long each serial loop has worked
	doubts  doubts
}

func newSeries(env *node.Env) *Series {
	return &Series{
		env: env, metrics: newMetrics(env.Metrics),
		thrift: newThrift(len(env.Cluster.WithRole(cluster.Host))), code: codecache.New(codeCacheBytes),
		late: make(chan struct{}, 1),
	}
}

// NewSeries has the node serve the methods that need an engine, and report on its engines.
func NewSeries(env *node.Env) *Series {
	h := newSeries(env)
	env.MeasureLoop("receiving", func() time.Duration { return time.Duration(h.busy.receiving.Load()) })
	env.MeasureLoop("storing", func() time.Duration { return time.Duration(h.busy.storing.Load()) })
	h.serve()
	return h
}

// Follow executes the log on top of the store until the context ends or it cannot
// go on. Once it has returned, nothing more is applied to the store.
func (h *Series) Follow(ctx context.Context, s *store.Store) error {
	stored, _ := s.Position()
	e := newEngine(ctx, h, s, stored)
	if h.running.Swap(e) != nil {
		panic("engine: two run at once")
	}
	defer h.running.Store(nil)
	if err := e.run(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Running returns the engine of the present call of Follow, or nil.
func (h *Series) Running() *Engine { return h.running.Load() }

// Late is signalled when an engine that IsLate has got entries.
func (h *Series) Late() <-chan struct{} { return h.late }

// ChangeRelay has the engine give up its open request at a slow relay. That may have been so far behind
// that the next no longer has in its memory the settlements which the engine lacks.
func (h *Series) ChangeRelay() {
	if e := h.Running(); e != nil {
		wait.Signal(e.follower.overtaken)
		go e.lookUpOverdue(e.watermark())
	}
}

// TakeSealed returns the position up to which history has the log, or 0 unless a relay has said so since the last call.
func (h *Series) TakeSealed() uint64 { return h.sealed.Swap(0) }

// NoteStored is for results that reach the store while no engine runs.
func (h *Series) NoteStored(through entry.Position) { h.metrics.stored.Set(float64(through)) }
