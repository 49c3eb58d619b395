// Package host is one replica of one group. It follows the log, runs the group's
// entries, stores its own contracts' state, and tells others what it found.
// One replica at a time runs all entries. The others run only those whose results no settlement has confirmed.
//
// Its state is a function of the log, so replicas need no agreement among
// themselves, and nothing is synced for a transaction's sake.
package host

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

// A host outlives its replicas, one for each store that it opens. A replica
// outlives its engines: each runs from where the store ends.
type host struct {
	env        *node.Env
	metrics    *metrics
	life       *lifeMetrics
	replica    atomic.Pointer[replica] // nil while no store is open
	engine     atomic.Pointer[engine]  // nil while there is nothing to answer from
	sealed     atomic.Uint64           // the position up to which history has the log
	objections objections
	rota       rota
	thrift     *thrift
	late       signal // an engine that isLate has got entries
	code       *codecache.Cache
	busy       struct{ receiving, storing atomic.Int64 } // for how long each serial loop has worked
	// misled is set once a store has been set aside. It may have been a copy, so its source is no longer preferred.
	misled bool
	// replacing says that a store has been set aside, and the next has yet to catch up.
	replacing bool
	// wrongAt is where a second run has refuted a store that was then set aside.
	wrongAt entry.Position
	// differing has a position whose settlement has the same inputs as the host's run, and another result.
	differing chan entry.Position
	// damage is what broke a store that is to be opened again.
	damage error
	// retrying says that the store has just failed to open, and nothing could replace it.
	retrying bool
	// uncompactable says that a compaction has met the damage of the store in use.
	uncompactable bool
	// lacksGenesis says that the last try to read the group's part of the import has failed.
	lacksGenesis bool
}

func newHost(env *node.Env) *host {
	h := &host{env: env, metrics: newMetrics(env.Metrics), rota: rota{Rota: runner.NewRota(env.Self.Name)}}
	h.late, h.code, h.differing = make(signal, 1), codecache.New(codeCacheBytes), make(chan entry.Position, 1)
	h.thrift = newThrift(len(env.Cluster.WithRole(cluster.Host)))
	h.life = newLifeMetrics(h)
	return h
}

// Run is the host's role.
func Run(ctx context.Context, env *node.Env) error {
	h := newHost(env)
	env.MeasureLoop("receiving", func() time.Duration { return time.Duration(h.busy.receiving.Load()) })
	env.MeasureLoop("storing", func() time.Duration { return time.Duration(h.busy.storing.Load()) })
	h.serve()
	env.OnHealth(h.describe)
	env.ReadyUnless(h.notWhole)
	env.ReadyUnless(h.lagging)
	snapshot.OnDoubt(env, h.doubtStore)
	h.reportLargest()
	h.servePeers()
	ctx, cancel := context.WithCancel(ctx)
	h.objections.ctx, h.objections.open = ctx, map[objectionKind]objection{}
	env.OnHealth(h.objections.describe)
	var snapshots sync.WaitGroup
	defer snapshots.Wait()
	defer cancel()
	snapshots.Go(func() { snapshot.Serve(ctx, env, func(dir string) error { return h.checkpoint(ctx, dir) }) })

	for err := error(nil); ; {
		switch err = h.useStore(ctx, errors.Is(err, errCopied) || errors.Is(err, errMended)); {
		case errors.Is(err, errMended):
			if err := h.adoptMended(); err != nil {
				return err
			}
		case errors.Is(err, store.ErrCorrupt), errors.Is(err, store.ErrDiverged), errors.Is(err, errUnconfirmed):
			if errors.Is(err, store.ErrDiverged) {
				h.objections.withdraw()
			}
			if err := h.setAside(err); err != nil {
				return err
			}
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errLastCopy):
			env.SetNotReady(err.Error())
			env.Log.Error("the host keeps its damaged store, which may be its group's last", "why", cmp.Or(h.damage, err))
			wait.For(ctx, watchEvery)
		case errors.Is(err, syscall.ENOSPC):
			env.SetNotReady("the disk is full: " + err.Error())
			wait.For(ctx, watchEvery)
		case !errors.Is(err, errCopied) && !errors.Is(err, errNoGenesis):
			return err
		}
	}
}

// follow executes the log on top of the store until the context ends or it cannot
// go on. Once it has returned, nothing more is applied to the store.
func (h *host) follow(ctx context.Context, s *store.Store) error {
	stored, _ := s.Position()
	e := newEngine(ctx, h, s, stored)
	h.engine.Store(e)
	defer h.engine.Store(nil)
	if err := e.run(); ctx.Err() == nil {
		return err
	}
	return nil
}

// reach notes a batch that covers what is about to be applied to the store.
func (h *host) reach(s *store.Store, p protocol.Proof) { s.Reach(h.env.Network.Reach(p)) }

func (h *host) describe(health *protocol.HealthReply) {
	if r := h.replica.Load(); r != nil {
		health.Position = r.position()
	}
}
