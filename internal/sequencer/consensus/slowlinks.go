package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// slowMemoryTicks is how long after the last slow message a node still expects more.
const slowMemoryTicks = 300

// slowLinks lets a record through that takes longer than an election time-out, and holds up the heartbeats behind it.
//
// If only the leader's links are slow, an election is the cure, so at first a follower stands as usual. Once as many
// leaders in a row as make a quorum have been slow, no minority is to blame. It then takes the leader's bytes for
// heartbeats, and tells the leader that they arrive. A term counts if a message has held up the heartbeats for loyalTicks,
// unless that came whole before this node stood, and its leader was not borne. A message that causes no election does not show that one is no cure.
// A leader that is borne, and far slower than the others, hands over by itself: see links.go in package sequencer.
//
// This only puts off elections and resignations. It acknowledges no record, and confirms no read.
type slowLinks struct {
	leaders int    // terms whose leaders were slow
	term    uint64 // the last of them
	stood   bool   // this node has asked for votes since it counted that term
	tick    int    // when a slow message was last arriving, from anyone
	toldAt  int

	heardAt  map[uint64]int // when each peer's last whole message as a leader came
	underWay int            // when part of a message last came from the leader
}

// Arriving reports that more has come of a message from the peer which is slow to arrive.
func (n *Node) Arriving(peer uint64) {
	n.notePresent(peer)
	slow, s := &n.slowLinks, n.raft.BasicStatus()
	if n.ticks-slow.tick > slowMemoryTicks {
		slow.leaders, slow.term = 0, 0
	}
	if n.ticks-slow.heardAt[peer] >= loyalTicks {
		slow.tick = n.ticks
	}
	if peer != n.election.leader || s.GetTerm() != n.election.term || s.RaftState != raft.StateFollower {
		return
	}
	slow.underWay = n.ticks
	n.countSlowLeader()
	if !n.bears(s.GetTerm()) {
		return
	}
	n.hearLeader(peer, s.GetTerm())
	if n.ticks-slow.toldAt >= heartbeatTicks {
		slow.toldAt = n.ticks
		n.send(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Reject: new(true), From: &n.ID, To: &peer, Term: new(s.GetTerm())})
	}
}

// bears reports whether enough leaders before this term's have been slow.
func (n *Node) bears(term uint64) bool {
	earlier := n.slowLinks.leaders
	if n.slowLinks.term == term {
		earlier--
	}
	return earlier >= len(n.members.Voters)/2
}

// acquitLeader takes a term's count back once the message has come whole, if the leader has outlasted it without being borne.
// If this node has stood meanwhile, the sender may have resigned long ago: with a bare majority up, the term does not change until the message is through.
func (n *Node) acquitLeader(term uint64) {
	if slow := &n.slowLinks; slow.term == term && !slow.stood && !n.bears(term) {
		slow.term, slow.leaders = 0, slow.leaders-1
	}
}

// countSlowLeader counts the term, once, if a message that is under way has held up its leader's heartbeats.
func (n *Node) countSlowLeader() {
	slow, e := &n.slowLinks, &n.election
	heardAt := slow.heardAt[e.leader]
	if e.leader != raft.None && slow.term != e.term && slow.underWay > heardAt && n.ticks-heardAt >= loyalTicks {
		slow.term, slow.leaders, slow.tick, slow.stood = e.term, slow.leaders+1, n.ticks, false
	}
}

func (slow *slowLinks) hear(leader uint64, tick int) {
	if slow.heardAt == nil {
		slow.heardAt = map[uint64]int{}
	}
	slow.heardAt[leader] = tick
}

// takeSignOfLife rewrites what Arriving sends. Given an answer to a heartbeat, the library would send the record again.
// Given a refusal of what follows record 0, it counts the follower as active, and drops the refusal as out of date.
func takeSignOfLife(m *pb.Message) {
	if m.GetReject() {
		m.Type = pb.MsgAppResp.Enum()
	}
}

// stepRaft gives the library a peer's message. While a leader probes a follower, the library repeats the probe's records at each answer
// to a heartbeat. Those answers wait for no disk, so a narrow link would fill with copies. An empty probe does as well if the first was lost.
func (n *Node) stepRaft(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp && n.probes(m.GetFrom()) {
		n.collect()
		defer n.emptyAppendsFrom(len(n.out.Messages))
	}
	_ = n.raft.Step(m) // it refuses only replies from former members
}

func (n *Node) probes(follower uint64) (probes bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probes = probes || id == follower && p.State == tracker.StateProbe
	})
	return probes
}

func (n *Node) emptyAppendsFrom(first int) {
	n.collect()
	for _, m := range n.out.Messages[first:] {
		if m.Raft.GetType() == pb.MsgApp {
			m.Raft.Entries = nil
		}
	}
}
