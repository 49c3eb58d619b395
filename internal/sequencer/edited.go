package sequencer

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// checkFile compares the cluster file with the log, while no "weft node" command has changed either. Until then each node goes by
// its own file's list, which the operator may edit. But no edit changes who votes, or who must have a block before it is pruned.
func (a *applier) checkFile(members *protocol.Membership) error {
	own, _ := a.s.Env.Roster()
	if own.Version > 0 || a.roster.Log == 0 {
		return nil
	}
	var listed []uint64
	for _, n := range a.s.Env.Cluster.WithRole(cluster.Sequencer) {
		listed = append(listed, raftloop.IDOf(n.Name))
	}
	counted := slices.Concat(members.Voters, members.Learners) // a voter that is being removed is a learner before the list changes
	if !slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(counted))) {
		founded := cluster.File{Nodes: a.roster.Nodes}
		var names []string
		for _, n := range founded.WithRole(cluster.Sequencer) {
			names = append(names, n.Name)
		}
		return fmt.Errorf("the cluster file does not list the %d sequencers that this one counts as voters. The log was founded with %v: "+
			`list just those, and change them with "weft node". If the file lists them, this sequencer was founded with another: empty its folder`, len(counted), names)
	}
	return cluster.CheckHistoryKept(a.roster.Nodes, own.Nodes)
}

// unlistedVoters names those that an edit has taken off the list of nodes, along with a new version.
func (s *sequencer) unlistedVoters() (names []string) {
	for _, id := range s.Status.Members.Voters {
		if s.Member(id) != nil {
			continue
		}
		name := s.NameOf(id)
		if logged := s.examiner.AppliedRoster(); logged != nil {
			if i := slices.IndexFunc(logged.Nodes, func(n cluster.Node) bool { return raftloop.IDOf(n.Name) == id }); i >= 0 {
				name = logged.Nodes[i].Name
			}
		}
		names = append(names, name)
	}
	return names
}
