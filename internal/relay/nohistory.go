package relay

import (
	"context"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// confirmNoHistory waits until the leader's list has no history node either. Until the nodes are first changed, a relay
// has only its own file's word for that, and would prune blocks that nobody has sealed. The leader has compared its file with the log.
func (r *Relay) confirmNoHistory(ctx context.Context) {
	for ; r.doubtsList.Load() && ctx.Err() == nil; wait.For(ctx, sealedInterval/5) {
		asking, cancel := context.WithTimeout(ctx, sealLife)
		leaders, _, err := peers.AskLeader(asking, r.env.Network, protocol.LatestRoster, &protocol.None{})
		cancel()
		switch own, _ := r.env.Roster(); {
		case own.Version > 0:
		case err != nil || leaders.Version > 0: // it is about to learn that list
			continue
		default:
			if err := cluster.CheckHistoryKept(leaders.Nodes, own.Nodes); err != nil {
				r.env.Stop(err)
				return
			}
		}
		r.doubtsList.Store(false)
	}
}

func (r *Relay) listUnconfirmed() string {
	if r.doubtsList.Load() {
		return "waiting for the leader to confirm that the network has no history node"
	}
	return ""
}
