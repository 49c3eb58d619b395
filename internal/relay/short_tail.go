package relay

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
)

// A sequencer keeps only a short tail of the log while standalone relays keep the whole retention. That is what answers
// while history is away, and what history seals a damaged segment again from. See journal/sequencers-at-100000.md.

// shortTail is twice as long as history may wait before it seals a block.
const shortTail = 2 * time.Minute

// retention is how long the archive keeps the log at least. As always, nothing is pruned before history has sealed it, and what a group needs to restart is spared.
func (r *Relay) retention() time.Duration {
	if r.mayKeepShortTail() {
		return min(r.env.Cluster.Retention(), shortTail)
	}
	return r.env.Cluster.Retention()
}

// mayKeepShortTail goes by the list of nodes, which may change while the archive is open.
func (r *Relay) mayKeepShortTail() bool {
	isStopped := r.env.Network == nil // a recovery has opened the folder, and prunes nothing
	return !isStopped && !r.standalone && len(r.env.Network.WithRole(cluster.Relay)) >= 2 && len(r.env.Network.History()) > 0
}

// standsInFor reports whether a sequencer should keep a block that is older than its tail, since no standalone relay is keeping the retention.
// History has that block, so it is not worth a full disk.
func (r *Relay) standsInFor(block uint64) bool {
	if !r.env.Cluster.Retains(block, r.archive.Head().Block) {
		return false
	}
	if !r.mayKeepShortTail() {
		return true
	}
	disk, err := r.env.FS.GetDiskUsage(r.env.Dir)
	hasRoom := err != nil || disk.AvailBytes >= overdueReserves*reserveOf(disk)
	return hasRoom && len(r.keepers()) == 0
}

// keepers returns the other standalone relays that say that they are ready. The relay that reaches furthest back comes first.
func (r *Relay) keepers() []*peers.Member {
	relays := r.env.Network.Others(r.env.Network.WithRole(cluster.Relay))
	replies := health.AskAll(relays, protocol.Health, &protocol.None{})
	ready := slices.DeleteFunc(slices.Clone(relays), func(m *peers.Member) bool { return replies[m.Name] == nil || replies[m.Name].NotReady != "" })
	slices.SortStableFunc(ready, func(a, b *peers.Member) int {
		return cmp.Compare(replies[a.Name].OldestBlock, replies[b.Name].OldestBlock)
	})
	return ready
}

// longestFirst puts the keepers before the other sources of a standalone relay's copy, if sequencers may have less than the retention.
func (r *Relay) longestFirst(sources []*peers.Member) []*peers.Member {
	if !r.standalone || r.env.Cluster.Retention() <= shortTail {
		return slices.Clone(sources)
	}
	keepers := r.keepers()
	return append(keepers, slices.DeleteFunc(slices.Clone(sources), func(m *peers.Member) bool { return slices.Contains(keepers, m) })...)
}
