package remote

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/peers"
)

// updatesEvery lets updates gather where a round trip takes less.
const updatesEvery = time.Millisecond

// FollowUpdates gives each page of the sequencers' updates to the cache, and then to hear, until the context ends.
func FollowUpdates(ctx context.Context, network *peers.Network, c *cache.Cache, hear func(updates []byte)) {
	var source updateSource
	for after := uint64(0); ctx.Err() == nil; {
		request, asked := &protocol.UpdatesRequest{Seed: c.Seed, After: after}, loop.Now()
		var page *protocol.UpdatesReply
		var err error
		if follower := followerFor(network, &source, asked); follower != nil {
			request.OfFollower = true
			call, cancel := context.WithTimeout(ctx, source.patience())
			page, err = protocol.Updates.Call(call, follower.Peer, request)
			if cancel(); err != nil {
				source.followerFailed(loop.Now())
				continue
			}
			source.followerAnswered(loop.Now(), page.Seq, network.Reached().Seq)
			after = max(after, page.Seq)
		} else {
			if page, _, err = peers.AskLeader(ctx, network, protocol.Updates, request); err != nil {
				time.Sleep(retryPause)
				continue
			}
			source.leaderAnswered(loop.Now() - asked)
			after = page.Seq
		}
		source.count(loop.Now(), len(page.Updates))
		if len(page.Updates) > 0 {
			c.Hear(page.Updates)
			hear(page.Updates)
		}
		time.Sleep(asked + updatesEvery - loop.Now())
	}
}

// followerFor returns the follower to ask, or nil for the leader. The followers of this node's zone come first.
func followerFor(network *peers.Network, source *updateSource, now time.Duration) *peers.Member {
	if !source.wantsFollower(now) {
		return nil
	}
	leader := network.Leader()
	followers := slices.DeleteFunc(slices.Clone(network.Relays()), func(m *peers.Member) bool { return m.Role != cluster.Sequencer || m == leader })
	if len(followers) == 0 {
		return nil
	}
	if next := followers[(source.turns+1)%len(followers)]; next.State() == detector.Healthy {
		source.compare(now, lossOf(followers[source.turns%len(followers)]), lossOf(next))
	}
	return followers[source.turns%len(followers)]
}

// lossOf is 0 for a node that has not been heard lately.
func lossOf(m *peers.Member) detector.Loss {
	if report, recent := m.Report(); recent {
		return report.Lost
	}
	return 0
}
