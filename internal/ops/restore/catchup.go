package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const probeTimeout = 2 * time.Second

// onwardTimeout is how long one node may take to say whether it has what follows a restored host's state.
const onwardTimeout = 10 * time.Second

// checkNetworkLeadsOn fails if a restored host would stay down, because the running network has pruned what follows the
// backup's end, and neither a replica nor history has that. A network that is stopped, as after a recovery, passes.
func checkNetworkLeadsOn(ctx context.Context, b *backup.Backup, self cluster.Node, position entry.Position) error {
	if b.Network == nil || !isPrunedAfter(ctx, b, self.Group, position) {
		return nil
	}
	for _, replica := range health.AskAll(b.Network.Others(b.Network.Hosts(self.Group)), protocol.Stock, &protocol.StockRequest{}) {
		if replica.Stored > position && !replica.Stranded {
			return nil
		}
	}
	if slices.ContainsFunc(b.Network.History(), func(m *peers.Member) bool { return bridges(ctx, b, m, self.Group, position) }) {
		return nil
	}
	return fmt.Errorf("it now has group %d up to position %d, where the backup ends, but the group will stay down: the relays have pruned what follows, "+
		"and no history node gives that. Start a history node that has it, put its segments back, or restore from a newer backup", self.Group, position)
}

// isPrunedAfter reports whether some relay answers, and each that does has pruned a group's entries after a position.
func isPrunedAfter(ctx context.Context, b *backup.Backup, g entry.Group, after entry.Position) (pruned bool) {
	for _, relay := range b.Network.Relays() {
		call, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := protocol.Follow.Call(call, relay.Peer, &protocol.FollowRequest{Group: g, After: after, Need: max(after, 1)})
		if cancel(); err == nil {
			return false
		}
		pruned = pruned || rpc.CodeOf(err) == rpc.Pruned
	}
	return pruned
}

// bridges reports whether a history node has all from a position up to what the relays have.
func bridges(ctx context.Context, b *backup.Backup, node *peers.Member, g entry.Group, after entry.Position) bool {
	call, cancel := context.WithTimeout(ctx, onwardTimeout)
	defer cancel()
	page, err := protocol.Replay.Call(call, node.Peer, &protocol.ReplayRequest{Group: g, After: after})
	if err != nil || page.Through <= after {
		return false
	}
	intact, err := protocol.Sealed.Call(call, node.Peer, &protocol.None{})
	if err != nil {
		return false
	}
	reaches := intact.Position
	if reaches <= after { // its first gap is before what the host needs
		reaches = page.Stored
	}
	return !isPrunedAfter(ctx, b, g, reaches)
}
