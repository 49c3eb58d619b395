package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	twinEvery    = 5 * time.Second
	twinPatience = time.Second
)

// readyUnlessTwin keeps a gateway from being ready while another process answers at the address that the log has for it,
// as on a clone of its machine. The lane reports to that address, so calls to busy contracts would stall here. It does not wait.
func readyUnlessTwin(ctx context.Context, env *node.Env) {
	life := rand.Uint64() | 1
	var why atomic.Pointer[string]
	why.Store(new("waiting for a leading sequencer"))
	env.OnHealth(func(health *protocol.HealthReply) { health.Life = life })
	env.ReadyUnless(func() string { return *why.Load() })
	go func() {
		roster, _, err := peers.AskLeader(ctx, env.Network, protocol.LatestRoster, &protocol.None{})
		listed := env.Self
		if err == nil {
			listed, _ = (&cluster.File{Nodes: roster.Nodes}).Node(env.Self.Name) // the leader answers only those on its list
		}
		for more := true; more; more = wait.For(ctx, twinEvery) {
			call, cancel := context.WithTimeout(ctx, twinPatience)
			reply, err := peers.CallApart(call, env.Network, listed, protocol.Health, &protocol.None{})
			if cancel(); err == nil && reply.Life != life {
				why.Store(new(fmt.Sprintf("another process runs as %s, at %s: each gateway needs a name of its own", listed.Name, listed.Addr)))
			} else {
				why.Store(new(""))
			}
		}
	}()
}
