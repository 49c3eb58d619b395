package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A fence ends a survey without a leader, and without trust in any disk, if half of an even number of voters have kept running.
// That half meets every quorum, but is none, so it can't elect the leader that the survey otherwise asks for.
//
// The leader is otherwise needed because it may hold an acknowledgement of this node's earlier life, and get the rest of its quorum
// only after the others have reported. So the node rules that out, in two steps:
//
//  1. It hears half of the voters, the witnesses, and takes their highest term plus one as its fence. An earlier life has
//     acknowledged records only in terms below the fence, and voted at most in that term (see admit).
//  2. It has the witnesses move to that term, and hears them again. They now refuse every leader that an earlier life followed.
//     So whatever is committed with that life's help, now or later, is in the log of one of them.
//
// It then adopts the fence's term, and their best log as its floor. See journal/six-sequencers.md.
type fence struct {
	term uint64 // 0 until the first step is done. It is chosen once in a life, so a life deposes at most one leader

	// lastAtChange is the end of the log when the last change of voters was applied. A quorum of the earlier voters may have committed up to there.
	lastAtChange uint64
	// establishedAt is a committed record whose voters a leader has called established, or 0.
	establishedAt uint64
}

// isEstablished reports whether the voters that this node has applied have committed a record which was made after they became the voters.
// Until then a quorum of the earlier voters may have done what half of the present ones know nothing of.
func (n *Node) isEstablished() bool {
	if n.Leading() && n.handed.Index > n.fence.lastAtChange {
		n.fence.establishedAt = n.handed.Index
	}
	return n.fence.establishedAt >= max(n.votersSince, 1)
}

// tellEstablished has a heartbeat pass that on. The library has no use for the Index of such a message.
func (n *Node) tellEstablished(m *pb.Message) {
	if at := min(m.GetCommit(), n.handed.Index); m.GetType() == pb.MsgHeartbeat && n.isEstablished() && at >= n.votersSince {
		m.Index = &at
	}
}

// hearEstablished takes a message that has been stepped.
func (n *Node) hearEstablished(m *pb.Message) {
	if m.GetType() != pb.MsgHeartbeat {
		return
	}
	if n.collect(); m.GetIndex() <= n.handed.Index {
		n.fence.establishedAt = max(n.fence.establishedAt, m.GetIndex())
	}
}

// isFenced reports whether both steps are done, and takes the first if it can. highest is the highest term that has been heard.
func (n *Node) isFenced(voters []uint64, highest uint64) bool {
	var witnesses, fenced int
	for _, id := range n.awaited(voters) { // the floor comes only from these
		// If the voters have changed since, a quorum of these has saved that change. So a witness would have it, applied or under way.
		if report := n.recovery.reports[id]; report != nil && report.Steady && report.Established && slices.Equal(report.Members.Voters, voters) {
			if witnesses++; n.fence.term > 0 && report.Term >= n.fence.term {
				fenced++
			}
		}
	}
	isHalf := func(count int) bool { return len(voters)%2 == 0 && 2*count >= len(voters) }
	if n.fence.term == 0 && isHalf(witnesses) {
		n.fence.term = highest + 1
		n.ask()
	}
	return isHalf(fenced)
}
