package consensus

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// A sequencer that goes back to before others were added, and hears of none of them, leads a second log under the first one's name.
// Its records are numbered like the true ones. What tells them apart is that its members never include those others.

func isMember(m *protocol.Membership, id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Learners, id)
}

// isLeftOutOf reports whether a peer's log does not have this node.
func (n *Node) isLeftOutOf(report *protocol.Report) bool {
	return report.Members.Index > 0 && !isMember(&report.Members, n.ID)
}

// CommitOf returns the commit of a report, if that binds this node. One that leaves the node out is from before it promised anything, or of a second log.
func (n *Node) CommitOf(report *protocol.Report) uint64 {
	if n.isLeftOutOf(report) {
		return 0
	}
	return report.Commit
}

// isOfSecondLog reports whether a peer has gone on without this node, past a record at which this one had a vote.
// It says so too if this node has been removed, which then needs no report.
func (n *Node) isOfSecondLog(report *protocol.Report) bool {
	votes := n.members.Index > 0 && slices.Contains(n.members.Voters, n.ID)
	return votes && n.isLeftOutOf(report) && report.Members.Index > n.votersSince
}

// hasSecondLog is isOfSecondLog from the other side. A peer that is still among the seeds has not been removed.
func (n *Node) hasSecondLog() bool {
	return !n.recovery.surveyed && slices.ContainsFunc(n.Seeds, func(peer uint64) bool {
		report := n.recovery.reports[peer]
		votes := report != nil && report.Members.Index > 0 && slices.Contains(report.Members.Voters, peer)
		return votes && !n.known[peer] && cmp.Or(report.VotersSince, report.Members.Index) <= n.handed.Index
	})
}

// lacksVoterOf reports whether a peer counts a voter that this node's log has never named, at a record that both have applied.
// Founders of earlier releases could differ so, since each wrote its own first record. This node's quorums may then be too small.
func (n *Node) lacksVoterOf(report *protocol.Report) bool {
	from, through := cmp.Or(report.VotersSince, report.Members.Index), report.Members.Index
	if report.Steady {
		through = max(through, report.Commit)
	}
	overlap := n.members.Index > 0 && from > 0 && max(from, n.votersSince) <= min(through, n.handed.Index)
	return overlap && slices.ContainsFunc(report.Members.Voters, func(id uint64) bool { return !n.known[id] && slices.Contains(n.Seeds, id) })
}
