package roster

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// checkKnown compares the caller's list, if any, with the leader's. That is its own file's until the log has a newer,
// and every node would take a change that was built on it. A name never changes its role or group, and a version stands for one list.
func checkKnown(theirs, ours *protocol.Roster) error {
	if theirs == nil {
		return nil
	}
	same := theirs.Version == ours.Version
	for _, n := range theirs.Nodes {
		i := slices.IndexFunc(ours.Nodes, func(m cluster.Node) bool { return m.Name == n.Name })
		switch {
		case i < 0 && same:
			return fmt.Errorf("the leader's list has the same version, but no %s", n.Name)
		case i < 0:
		case ours.Nodes[i].Role != n.Role || n.Role == cluster.Host && ours.Nodes[i].Group != n.Group:
			return fmt.Errorf("the leader has %s as a %s of group %d, not as a %s of group %d", n.Name, ours.Nodes[i].Role, ours.Nodes[i].Group, n.Role, n.Group)
		case same && ours.Nodes[i].Addr != n.Addr:
			return fmt.Errorf("the leader's list has the same version, but %s at %s, not at %s", n.Name, ours.Nodes[i].Addr, n.Addr)
		case same && ours.Nodes[i].Ops != n.Ops:
			return fmt.Errorf("the leader's list has the same version, but the metrics of %s at %s, not at %s", n.Name, ours.Nodes[i].Ops, n.Ops)
		case same && ours.Nodes[i].RPC != n.RPC:
			return fmt.Errorf("the leader's list has the same version, but the clients of %s at %s, not at %s", n.Name, ours.Nodes[i].RPC, n.RPC)
		case same && ours.Nodes[i].Zone != n.Zone:
			return fmt.Errorf("the leader's list has the same version, but %s in zone %q, not in %q", n.Name, ours.Nodes[i].Zone, n.Zone)
		case same && ours.Nodes[i].Archive != n.Archive:
			return fmt.Errorf("the leader's list has the same version, but \"archive\" is %v for %s", ours.Nodes[i].Archive, n.Name)
		}
	}
	for _, n := range ours.Nodes {
		if same && !slices.ContainsFunc(theirs.Nodes, func(m cluster.Node) bool { return m.Name == n.Name }) {
			return fmt.Errorf("the leader's list has the same version, but also %s", n.Name)
		}
	}
	return nil
}

// A change is a new roster, and what it means to Raft.
type change struct {
	roster  protocol.Roster
	leaving *cluster.Node
	kind    pb.ConfChangeType
	id      uint64
}

// changeTo returns a change that leaves the sequencers as they are.
func changeTo(roster protocol.Roster) *change {
	return &change{roster: roster, kind: pb.ConfChangeUpdateNode}
}

// planRevocation returns nil if the certificates before that with the serial number are revoked already.
func planRevocation(old protocol.Roster, serial uint64) (*change, error) {
	if serial <= old.OldestOperator {
		return nil, nil
	}
	if !certs.MayRevoke(serial, old.Log, old.OldestOperator) {
		return nil, errors.New("this certificate was not made for this log, so it can revoke no other")
	}
	c := changeTo(old)
	c.roster.OldestOperator = serial
	c.roster.Quarantines.Version++ // and so the revision, without which no node gets another lease
	return c, nil
}

// plan returns nil if the request is in effect already.
func plan(file *cluster.File, old protocol.Roster, request *protocol.ChangeRequest) (*change, error) {
	c := changeTo(old)
	nodes := slices.Clone(old.Nodes)
	added := slices.DeleteFunc(slices.Clone(request.Add), func(n cluster.Node) bool { return slices.Contains(nodes, n) })
	if i := rezoned(nodes, added); i >= 0 && request.Remove == "" {
		nodes[i], added = added[0], nil
	} else if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == request.Remove }); i >= 0 && !slices.Contains(request.Add, nodes[i]) {
		c.leaving, nodes = new(nodes[i]), slices.Delete(nodes, i, i+1)
		if c.leaving.Role == cluster.Sequencer {
			c.kind, c.id = pb.ConfChangeRemoveNode, raftloop.IDOf(c.leaving.Name)
		}
		readdressed := slices.ContainsFunc(added, func(n cluster.Node) bool { return n.Name == c.leaving.Name })
		if c.leaving.Role == cluster.Sequencer || !readdressed {
			c.roster.Retired = append(slices.Clip(old.Retired), c.leaving.Name)
		}
	} else if len(added) == 0 {
		return nil, nil
	}
	for _, n := range added {
		if err := checkGroupNumber(n, &old); err != nil {
			return nil, err
		}
		switch {
		case slices.Contains(c.roster.Retired, n.Name) && n.Role == cluster.Sequencer:
			return nil, fmt.Errorf("%s has been a node's name, and two sequencers of one name could vote twice: choose another", n.Name)
		case slices.Contains(c.roster.Retired, n.Name):
			return nil, fmt.Errorf("%s was removed, and under that name its old certificate would be let in again: choose another", n.Name)
		case c.leaving != nil && n.Name == c.leaving.Name && (n.Role != c.leaving.Role || n.Group != c.leaving.Group):
			return nil, fmt.Errorf("%s can't change its role or group: choose another name", n.Name)
		case n.Role == cluster.Sequencer && c.id != 0:
			return nil, errors.New("sequencers come and go one at a time")
		case n.Role == cluster.Sequencer:
			c.kind, c.id = pb.ConfChangeAddLearnerNode, raftloop.IDOf(n.Name)
		}
	}
	next := *file
	next.Nodes, next.RemovedGroups = append(nodes, added...), old.RemovedGroups
	c.roster.Version, c.roster.Nodes = old.Version+1, next.Nodes
	if n := c.leaving; n != nil && n.Role == cluster.Gateway && next.WithRole(cluster.Gateway) == nil {
		return nil, fmt.Errorf("%s is the last gateway: add another first", n.Name)
	}
	if n := c.leaving; n != nil && n.Role == cluster.Host && !slices.ContainsFunc(next.WithRole(cluster.Host), func(h cluster.Node) bool { return h.Group == n.Group }) {
		return nil, fmt.Errorf("%s is the last host of group %d: see \"weft group remove\"", n.Name, n.Group)
	}
	if err := next.Validate(); err != nil {
		return nil, fmt.Errorf("after that change, %w", err)
	}
	return c, nil
}

// rezoned returns the index of the listed node that differs from the only added node in nothing but its zone, or -1.
func rezoned(listed, added []cluster.Node) int {
	if len(added) != 1 {
		return -1
	}
	return slices.IndexFunc(listed, func(n cluster.Node) bool {
		n.Zone = added[0].Zone
		return n == added[0]
	})
}
