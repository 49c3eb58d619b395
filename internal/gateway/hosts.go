package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	pingEvery = time.Second
	// After this many rounds of pings without an answer, a gateway takes itself to be cut off from the hosts.
	silentRounds = 6
)

// readyWhileHostsAnswer keeps a gateway from being ready while no host at all answers it, until the context ends.
// One group that is down must not take every gateway from the load balancer. So if there is no other group, another gateway must reach it.
func readyWhileHostsAnswer(ctx context.Context, env *node.Env) {
	var reaches, cutOff atomic.Bool
	env.OnHealth(func(health *protocol.HealthReply) { health.ReachesHosts = reaches.Load() })
	env.ReadyUnless(func() string {
		if cutOff.Load() {
			return "no host answers this gateway: it is cut off from them, or they are all down"
		}
		return ""
	})
	var answered atomic.Pointer[peers.Member] // in this round
	for silent := 0; ; {
		hosts := env.Network.WithRole(cluster.Host)
		if last := answered.Swap(nil); last != nil {
			hosts = []*peers.Member{last}
		}
		for _, m := range hosts {
			m.Peer.Ping(func(err error) {
				if err == nil {
					answered.Store(m)
				}
			})
		}
		if !wait.For(ctx, pingEvery) {
			return
		}
		if silent++; answered.Load() != nil {
			silent = 0
		}
		reaches.Store(silent == 0)
		cutOff.Store(silent >= silentRounds && (len(env.Network.Groups()) > 1 || anotherReachesHosts(env.Network)))
	}
}

func anotherReachesHosts(n *peers.Network) bool {
	for _, reply := range health.AskAll(n.Others(n.WithRole(cluster.Gateway)), protocol.Health, &protocol.None{}) {
		if reply.ReachesHosts {
			return true
		}
	}
	return false
}
