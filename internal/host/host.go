// Package host is one replica of one group. It follows the log, runs the group's
// entries, stores its own contracts' state, and tells others what it found.
// The replicas share the runs, and each takes the others' outcomes that match their settlements: see package sharing.
// No result is stored, or told to anybody, unless two runs on different machines have given it.
//
// Package engine does all that. This package opens the store, brings it to where the log can continue it, compares it
// with the other replicas', and replaces it if it is damaged or wrong.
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

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/engine"
	"weft.dev/weft/internal/host/folders"
	"weft.dev/weft/internal/host/reserve"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/relaychoice"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/platform/wait"
)

// A host outlives its replicas, one for each store that it opens. A replica
// outlives its engines: each runs from where the store ends.
type host struct {
	env     *node.Env
	life    *lifeMetrics
	folders *folders.Set
	reserve *reserve.Keeper
	replica atomic.Pointer[replica] // nil while no store is open
	engines *engine.Series
	relays  *relaychoice.Watcher
	// isNew says that the host has begun an empty store, and has not reached the log's end since.
	isNew atomic.Bool
	// misled is set once a store has been set aside. It may have been a copy, so its source is no longer preferred.
	misled bool
	// damage is what broke a store that is to be opened again.
	damage error
	// retrying says that the store has just failed to open, and nothing could replace it.
	retrying bool
	// uncompactable says that a compaction has met the damage of the store in use.
	uncompactable bool
	// lacksGenesis says that the last try to read the group's part of the import has failed.
	lacksGenesis bool
}

// Run is the host's role.
func Run(ctx context.Context, env *node.Env) error { return RunMiscomputing(ctx, env, nil) }

// RunMiscomputing is Run for tests, with a function that may spoil each of the host's own runs.
func RunMiscomputing(ctx context.Context, env *node.Env, miscompute func(*entry.Entry, *evm.Result)) error {
	ctx, cancel := context.WithCancel(ctx)
	h := &host{env: env, folders: folders.Of(env), engines: engine.NewSeries(env)}
	h.relays = relaychoice.New(env.Network, env.Log, h.engines.ChangeRelay)
	h.engines.Miscompute = miscompute
	h.reserve = reserve.New(env, h.folders.Path(StateFolder))
	h.life = newLifeMetrics(h)
	h.serveState()
	env.OnHealth(h.describe)
	env.ReadyUnless(h.notWhole)
	env.ReadyUnless(h.engines.Lagging)
	snapshot.OnDoubt(env, h.doubtStore)
	h.reportLargest()
	h.servePeers()
	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	defer cancel()
	upkeep.Go(func() { snapshot.Serve(ctx, env, h.checkpoint) })
	upkeep.Go(func() { upload.Serve(ctx, env, h.freeze) })
	upkeep.Go(func() { h.relays.Run(ctx) })
	upkeep.Go(func() { h.keepReserve(ctx) })

	for err := error(nil); ; {
		switch err = h.useStore(ctx, errors.Is(err, errCopied) || errors.Is(err, errMended)); {
		case errors.Is(err, errMended):
			if err := h.adoptMended(); err != nil {
				return err
			}
		case errors.Is(err, store.ErrCorrupt), errors.Is(err, store.ErrDiverged), errors.Is(err, errUnconfirmed):
			if err := h.setAside(err); err != nil {
				return err
			}
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errLastCopy):
			env.SetNotReady(err.Error())
			env.Log.Error("the host keeps its damaged store, which may be its group's last", "why", cmp.Or(h.damage, err))
			wait.For(ctx, watchEvery)
		case database.IsFull(err):
			env.SetNotReady("the disk is full: " + err.Error())
			wait.For(ctx, watchEvery)
		case !errors.Is(err, errCopied) && !errors.Is(err, errNoGenesis):
			return err
		}
	}
}

// reach notes a batch that covers what is about to be applied to the store.
func (h *host) reach(s *store.Store, p protocol.Proof) { s.Reach(h.env.Network.Reach(p)) }

func (h *host) describe(health *protocol.HealthReply) {
	health.LacksRoom, health.StoreBytes = h.reserve.LacksRoom(), h.reserve.StoreBytes()
	if r := h.replica.Load(); r != nil {
		health.Position = r.position()
	}
}

func (h *host) notReady() error { return engine.NotReady(h.env) }
