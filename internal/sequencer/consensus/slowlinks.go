package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// slowMemoryTicks is how long after the last slow message a node still expects more.
const slowMemoryTicks = 300

// slowLinks lets a record through that takes longer than an election time-out, and holds up the heartbeats behind it.
//
// If only the leader's links are slow, an election is the cure, so at first a follower stands as usual. Once as many
// leaders in a row as make a quorum have been slow, no minority is to blame. It then takes the leader's bytes for
// heartbeats, and tells the leader that they arrive.
//
// This only puts off elections and resignations. It acknowledges no record, and confirms no read.
type slowLinks struct {
	leaders int    // terms whose leaders were slow
	term    uint64 // the last of them
	tick    int    // when a slow message was last arriving, from anyone
	toldAt  int
}

// Arriving reports that more has come of a message from the peer which is slow to arrive.
func (n *Node) Arriving(peer uint64) {
	slow, s := &n.slowLinks, n.raft.BasicStatus()
	if n.ticks-slow.tick > slowMemoryTicks {
		*slow = slowLinks{}
	}
	slow.tick = n.ticks
	if peer != n.election.leader || s.GetTerm() != n.election.term || s.RaftState != raft.StateFollower {
		return
	}
	if slow.term != s.GetTerm() {
		slow.term, slow.leaders = s.GetTerm(), slow.leaders+1
	}
	if slow.leaders <= len(n.members.Voters)/2 {
		return
	}
	n.hearLeader(peer, s.GetTerm())
	if n.ticks-slow.toldAt >= heartbeatTicks {
		slow.toldAt = n.ticks
		n.send(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Reject: new(true), From: &n.ID, To: &peer, Term: new(s.GetTerm())})
	}
}

// takeSignOfLife rewrites what Arriving sends. Given an answer to a heartbeat, the library would send the record again.
// Given a refusal of what follows record 0, it counts the follower as active, and drops the refusal as out of date.
func takeSignOfLife(m *pb.Message) {
	if m.GetReject() {
		m.Type = pb.MsgAppResp.Enum()
	}
}
