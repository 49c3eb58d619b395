package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// TickInterval is the time that a tick stands for.
const TickInterval = 10 * time.Millisecond

const (
	heartbeatTicks = 3
	// A follower refuses to help unseat a leader that it heard this recently.
	loyalTicks = 25
	// A follower stands after this much silence, and up to jitterTicks more.
	silenceTicks = 30
	jitterTicks  = 12
	// resignTicks is how long an heir has to win before the leader makes records again.
	resignTicks = 15
	// A leader resigns if a quorum is silent for this long.
	quorumTicks = 60
)

// An election times this node's candidacy. The library's own timer draws from
// crypto/rand, which no simulation can replay, so only leaders tick it.
type election struct {
	quiet   int // ticks since a leader was heard
	standIn int // ticks until the node stands
	failed  int // elections since a leader was heard
	term    uint64
	leader  uint64 // the last that was heard, if it was in that term
}

func (n *Node) tickElection() {
	e, s := &n.election, n.raft.BasicStatus()
	if s.RaftState == raft.StateLeader {
		n.raft.Tick()
		*e = election{standIn: 1 + n.Rand.IntN(jitterTicks), term: s.GetTerm()}
		return
	}
	if e.quiet++; e.quiet == loyalTicks {
		must(n.raft.ForgetLeader())
		n.countSlowLeader() // the next packet may come too late
	}
	if s.GetTerm() != e.term && s.Vote != nil && s.GetVote() != raft.None {
		// A vote waits for a disk. Leave more time after each failure, in case that is slow.
		e.standIn = (silenceTicks + n.Rand.IntN(jitterTicks)) << min(e.failed, 3)
		e.term, e.failed, e.leader = s.GetTerm(), e.failed+1, raft.None
	}
	if e.standIn--; e.standIn > 0 {
		return
	}
	e.standIn = heartbeatTicks + n.Rand.IntN(jitterTicks) // asking for pre-votes disturbs nobody
	n.slowLinks.stood = true
	if n.recovery.done && slices.Contains(n.members.Voters, n.ID) {
		must(n.raft.Campaign())
	}
}

// noteContact times the next election by m, which has been stepped.
func (n *Node) noteContact(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		n.slowLinks.hear(m.GetFrom(), n.ticks)
		if s := n.raft.BasicStatus(); m.GetTerm() == s.GetTerm() {
			n.hearLeader(m.GetFrom(), s.GetTerm())
			n.acquitLeader(s.GetTerm())
		}
	case pb.MsgVoteResp: // a split vote is not a slow one
		if s := n.raft.BasicStatus(); m.GetReject() && m.GetTerm() == s.GetTerm() && s.RaftState == raft.StateCandidate {
			n.election.term, n.election.leader, n.election.standIn = s.GetTerm(), raft.None, heartbeatTicks+n.Rand.IntN(jitterTicks)
		}
	}
}

func (n *Node) hearLeader(leader, term uint64) {
	n.election = election{standIn: silenceTicks + n.Rand.IntN(jitterTicks), term: term, leader: leader}
}

// Disconnected reports that the connection from a peer has closed. If that was
// the leader it has probably died, and there is no need to wait for its silence.
func (n *Node) Disconnected(peer uint64) {
	delete(n.pledging.presentTill, peer)
	if n.raft.BasicStatus().Lead == peer {
		must(n.raft.ForgetLeader())
		n.election.standIn = 1 + n.Rand.IntN(jitterTicks)
	}
}

// Resign asks the voter that is furthest along to take the lead at once.
func (n *Node) Resign() { n.ResignFor(func(Follower) bool { return true }) }

// ResignFor is Resign among the voters that pass a test. It reports whether there was one.
func (n *Node) ResignFor(fit func(Follower) bool) bool {
	var heir Follower
	for _, f := range n.Followers() {
		if f.Voter && f.Live && f.Match > heir.Match && fit(f) {
			heir = f
		}
	}
	if heir.ID != 0 {
		n.collect() // the heir must get the last records first
		n.send(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &n.ID, To: &heir.ID, Term: n.raft.BasicStatus().Term})
		if n.ticks >= n.resigningUntil+resignTicks { // or repeated hand-overs to an heir that never stands would stop the log
			n.resigningUntil = n.ticks + resignTicks
		}
	}
	return heir.ID != 0
}

// IsResigning reports whether the caller should hold its proposals back. A follower that had one more record than the heir would not vote for it.
func (n *Node) IsResigning() bool { return n.ticks < n.resigningUntil }
