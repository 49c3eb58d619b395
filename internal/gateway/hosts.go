package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

// After this many rounds of pings without an answer, a gateway takes itself to be cut off from the hosts.
const silentRounds = 6

// readyWhileHostsAnswer keeps a gateway from being ready until a host has answered it, and while none does, until the context ends.
// One group that is down must not take every gateway from the load balancer. So if there is no other group, another gateway or a sequencer must reach it.
func readyWhileHostsAnswer(ctx context.Context, env *node.Env) {
	var hasReached, isDownForAll, cutOff atomic.Bool
	env.ReadyUnless(func() string {
		if cutOff.Load() || !hasReached.Load() && !isDownForAll.Load() {
			return "no host answers this gateway: it is cut off from them, or they are all down"
		}
		return ""
	})
	var only outage
	go env.WatchHosts(ctx, func() { hasReached.Store(true) }, func(silent int) {
		isSilent := silent >= silentRounds-1 || !hasReached.Load()
		isExcused := only.excuses(isSilent && len(env.Network.Groups()) == 1 && !anotherReachesHosts(env.Network))
		isDownForAll.Store(isExcused)
		cutOff.Store(silent >= silentRounds && !isExcused)
	})
}

// An outage of the only group excuses a gateway for one more round, since another node may see the group's return first.
type outage struct{ wasDown bool }

// excuses is called once in each round.
func (o *outage) excuses(isDown bool) bool {
	isExcused := isDown || o.wasDown
	o.wasDown = isDown
	return isExcused
}

func anotherReachesHosts(n *peers.Network) bool {
	others := slices.Concat(n.Others(n.WithRole(cluster.Gateway)), n.WithRole(cluster.Sequencer))
	for _, reply := range health.AskAll(others, protocol.Health, &protocol.None{}) {
		if reply.ReachesHosts {
			return true
		}
	}
	return false
}
