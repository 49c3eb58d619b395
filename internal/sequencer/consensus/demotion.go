package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A change of voters counts at each node once that knows it to be committed. If the leader dies just then, the voter that leaves
// may be the only one to know. The others still need its vote, which it refuses if its log is longer, and it can't stand itself.
//
// So a voter should be made a learner before it is removed. As a learner it keeps running, and tells each candidate that still
// counts on it what was committed. Once its removal is committed, a quorum of the others knows that too.

const (
	// demotion is the Id of a change that makes a voter a learner. The library has no use for that field.
	demotion = 1
	// msgCommitted names a committed record by Index and LogTerm. The library takes no message of this type from a peer, so earlier releases ignore it.
	msgCommitted = pb.MsgStorageApplyResp
)

// tellCandidate answers one that asks for the vote of a node which has none.
func (n *Node) tellCandidate(m *pb.Message) {
	if m.GetType() != pb.MsgPreVote || n.members.Index == 0 || slices.Contains(n.members.Voters, n.ID) {
		return
	}
	first, _ := n.memory.FirstIndex()
	index := max(n.votersSince, first-1)
	term, err := n.memory.Term(index)
	must(err)
	n.send(&pb.Message{Type: msgCommitted.Enum(), From: &n.ID, To: m.From, Index: &index, LogTerm: &term})
}

// hearCommitted commits up to a record, if the log has that very one.
func (n *Node) hearCommitted(m *pb.Message) {
	n.collect()
	s := n.raft.BasicStatus()
	term, err := n.memory.Term(m.GetIndex())
	isNews := err == nil && term == m.GetLogTerm() && m.GetIndex() > s.GetCommit()
	if isNews && n.recovery.done && s.Lead == raft.None {
		must(n.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(nobody)), Term: s.Term, Commit: m.Index}))
		must(n.raft.ForgetLeader())
	}
}
