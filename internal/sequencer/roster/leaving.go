package roster

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// checkLeaving makes sure that the others can do without a node.
func (e *Editor) checkLeaving(n cluster.Node, head protocol.Head, voters []uint64, request *protocol.ChangeRequest) error {
	net, force := e.Env.Network, request.Force
	others := func(members []*peers.Member) []*peers.Member {
		return slices.DeleteFunc(slices.Clone(members), func(m *peers.Member) bool { return m.Name == n.Name })
	}
	switch {
	case n.Role == cluster.Host && !force:
		if request.Keeper != "" && !slices.ContainsFunc(net.Members(), func(m *peers.Member) bool { return m.Name == request.Keeper }) {
			return fmt.Errorf("%s was to keep the old state of %s, but has been removed meanwhile: try again", request.Keeper, n.Name)
		}
		if ready, lacking := CaughtUp(others(net.Hosts(n.Group)), 0); ready == 0 {
			return fmt.Errorf("%s may hold the last copy of group %d, as no other host of it is caught up %q", n.Name, n.Group, lacking)
		}
	case n.Role == cluster.History && !force:
		// Its store must reach to where the relays begin now, which may be further than when it last asked.
		keepers := others(net.History())
		if request.Keeper != "" { // the reading took time, in which it may have failed or been removed
			if keepers = slices.DeleteFunc(keepers, func(m *peers.Member) bool { return m.Name != request.Keeper }); len(keepers) == 0 {
				return fmt.Errorf("%s was to keep the history of %s, but has been removed meanwhile: try again", request.Keeper, n.Name)
			}
		}
		if ready, lacking := CaughtUp(keepers, e.log.PrunedBlock()); ready == 0 {
			return fmt.Errorf("without %s old receipts would be lost, as no other history node is ready and has them all %q", n.Name, lacking)
		}
	case n.Role == cluster.Relay:
		if ready, lacking := CaughtUp(others(net.Relays()), head.Block); ready == 0 {
			return fmt.Errorf("%s may hold the last copy of the log, as no other relay is caught up %q", n.Name, lacking)
		}
	case n.Role == cluster.Sequencer && slices.Contains(voters, raftloop.IDOf(n.Name)):
		rest := slices.DeleteFunc(others(net.WithRole(cluster.Sequencer)), func(m *peers.Member) bool { return !slices.Contains(voters, raftloop.IDOf(m.Name)) })
		if ready, lacking := CaughtUp(rest, head.Block); ready <= len(rest)/2 {
			return fmt.Errorf("without %s there would be no quorum: %d of the %d other voting sequencers are caught up %q", n.Name, ready, len(rest), lacking)
		}
	}
	return nil
}

// CaughtUp counts the members that are ready and have reached a block, and says what the others lack.
func CaughtUp(members []*peers.Member, block uint64) (ready int, lacking []string) {
	time.Sleep(catchUpTime)
	replies := health.AskAll(members, protocol.Health, &protocol.None{})
	for _, m := range members {
		switch reply := replies[m.Name]; {
		case reply == nil:
			lacking = append(lacking, m.Name+" does not answer")
		case reply.NotReady != "":
			lacking = append(lacking, m.Name+": "+reply.NotReady)
		case reply.Block < block:
			lacking = append(lacking, fmt.Sprintf("%s is at block %d of %d", m.Name, reply.Block, block))
		default:
			ready++
		}
	}
	return ready, lacking
}
