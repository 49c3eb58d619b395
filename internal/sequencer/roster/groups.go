package roster

import (
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// IsClosed reports whether a group is being removed, so that no move to it may begin.
func (e *Editor) IsClosed(g entry.Group) bool {
	fleet := e.appliedFleet()
	return fleet != nil && fleet.Regrouping != nil && slices.Contains(fleet.Regrouping.Removes, g)
}

// removeGroups takes the removal of empty groups a step further. It first notes where the log is. Once the relays have pruned all that,
// history has it, and the groups' hosts have nothing that they must still serve. Then all those hosts leave at once.
func (e *Editor) removeGroups(ctx context.Context, now *View) error {
	fleet := now.roster.Fleet.Clone()
	if fleet.Regrouping == nil || len(fleet.Regrouping.Removes) == 0 {
		return nil // it is being repeated
	}
	r, by := *fleet.Regrouping, rpc.DescribeCaller(ctx)
	isNoted := r.EmptyInBlock != 0
	for _, g := range r.Removes {
		if err := checkEmpty(g, now); err != nil {
			return rpc.Errorf(rpc.Invalid, "%v", err)
		}
		isNoted = isNoted && now.placement.HostedUntil(g) <= r.EmptyAt
	}
	if !isNoted {
		r.EmptyAt, r.EmptyInBlock, fleet.Regrouping = now.Head.Position, now.Head.Block, &r
		return e.commitFleet(ctx, now, now.roster, fleet, by, fmt.Sprint("note that the groups ", r.Removes, " are empty"))
	}
	if e.log.PrunedBlock() <= r.EmptyInBlock || e.Env.Cluster.Retains(r.EmptyInBlock, now.Head.Block) { // a sequencer may prune sooner
		return nil
	}
	next, file := now.roster, *e.Env.Cluster
	next.Version, next.RemovedGroups, fleet.Regrouping = next.Version+1, slices.Concat(next.RemovedGroups, r.Removes), nil
	next.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), func(n cluster.Node) bool {
		leaves := n.Role == cluster.Host && slices.Contains(r.Removes, n.Group)
		if leaves {
			next.Retired = append(slices.Clip(next.Retired), n.Name)
		}
		return leaves
	})
	next.CopyTo(&file)
	if err := file.Validate(); err != nil {
		return rpc.Errorf(rpc.Invalid, "after that change, %v", err)
	}
	return e.commitFleet(ctx, now, next, fleet, by, fmt.Sprint("remove the groups ", r.Removes, " with the hosts ", next.Retired[len(now.roster.Retired):]))
}

func checkEmpty(g entry.Group, now *View) error {
	isInvolved := func(m protocol.MoveState) bool { return m.Involves(g) }
	if now.placement.HostedUntil(g) == entry.Forever || slices.ContainsFunc(now.moves, isInvolved) {
		return fmt.Errorf("group %d still hosts addresses, or takes part in a move: run the command again", g)
	}
	return now.roster.CheckNoArchive(g)
}

// checkGroupNumber refuses a host for a group that has been removed. Relays no longer have that group's entries.
func checkGroupNumber(n cluster.Node, roster *protocol.Roster) error {
	if n.Role == cluster.Host && slices.Contains(roster.RemovedGroups, n.Group) {
		return fmt.Errorf("group %d was removed, and its number is never used again", n.Group)
	}
	return nil
}
