package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// WatchHosts pings hosts once a second until the context ends, and has the node's health say whether any answers.
// After each round it calls heard, with how many rounds in a row have had no answer.
// It calls reached at the very first answer.
func (e *Env) WatchHosts(ctx context.Context, reached func(), heard func(silentRounds int)) {
	var reaches atomic.Bool
	e.OnHealth(func(health *protocol.HealthReply) { health.ReachesHosts = reaches.Load() })
	var answered atomic.Pointer[peers.Member] // in this round
	var first sync.Once
	for silent := 0; ; {
		hosts := e.Network.WithRole(cluster.Host)
		if last := answered.Swap(nil); last != nil {
			hosts = []*peers.Member{last}
		}
		for _, m := range hosts {
			m.Peer.Ping(func(err error) {
				if err == nil {
					answered.Store(m)
					first.Do(reached)
				}
			})
		}
		if !wait.For(ctx, time.Second) {
			return
		}
		if silent++; answered.Load() != nil {
			silent = 0
		}
		reaches.Store(silent == 0)
		heard(silent)
	}
}
