// Package host is one replica of one group. It follows the log, runs the group's
// entries, stores its own contracts' state, and tells others what it found.
//
// Its state is a function of the log, so replicas need no agreement among
// themselves, and nothing is synced for a transaction's sake.
package host

import (
	"context"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/node"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/store"
)

// A host outlives its engines: each runs on one store, from where that ends.
type host struct {
	env     *node.Env
	metrics *metrics
	engine  atomic.Pointer[engine] // nil while there is nothing to answer from
}

// Run is the host's role.
func Run(ctx context.Context, env *node.Env) error {
	h := &host{env: env, metrics: newMetrics(env.Metrics)}
	h.serve()
	env.OnHealth(h.describe)
	s, err := store.Open(env.FS, env.FS.PathJoin(env.Dir, "state"), store.Options{
		Log:  env.Log,
		Owns: func(a common.Address) bool { return env.Network.Placement().GroupOf(a) == env.Self.Group },
	})
	if err != nil {
		return err
	}
	defer s.Close()
	if _, started := s.Position(); !started {
		if err := s.Apply([]protocol.Result{{Outcome: env.Cluster.GenesisOutcome(env.Self.Group)}}, 0); err != nil {
			return err
		}
	}
	return h.follow(ctx, s)
}

// follow executes the log on top of the store until the context ends or it cannot
// go on. Once it has returned, nothing more is applied to the store.
func (h *host) follow(ctx context.Context, s *store.Store) error {
	e := newEngine(ctx, h, s)
	h.engine.Store(e)
	defer h.engine.Store(nil)
	if err := e.run(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (h *host) describe(health *protocol.HealthReply) {
	if e := h.engine.Load(); e != nil {
		health.Position, _ = e.store.Position()
	}
}
