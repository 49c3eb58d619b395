package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"weft.dev/weft/internal/model/protocol"
)

const (
	surveyTicks = 3
	// How long to hold out for all voters before making do with enough of them.
	patienceTicks = 30
)

// A recovery restores the promises that a node may have forgotten.
//
// Raft rests on two: a node that has voted in a term follows no earlier leader
// and votes for nobody else in it; and one that has acknowledged a record votes
// for no log that lacks it. An old copy of a disk breaks both and looks
// healthy, so every start is treated as one. The node takes no part in Raft
// until it has surveyed the voters:
//
//   - If it has heard all of them, then whoever it made a promise to is among
//     them. It adopts their highest term, and their best log as its floor.
//     It must hear them in two rounds, each in one life both times (see endRound).
//   - Otherwise it needs enough of them to meet every quorum, each past its own
//     survey, and among them the leader of the highest term, which could still
//     count an old acknowledgement. A silent candidate could still count an old
//     vote, at most one term on (see admit), so it adopts that next term.
//   - Or it proves that it has forgotten nothing, which a quorum must vouch for (see Memo).
//     It adopts their highest term, or its last life's, and has no floor.
//   - Or its last life had pledged itself to a bare quorum, and it has heard all of those (see pledging).
//
// The voters that it knows may be a minority by now, which has gone back together. So unless a running
// leader vouches for them, or it has that proof, it must also hear each sequencer that may have become a voter since (see newcomers).
//
// It never votes in the adopted term, and neither stands nor votes for a log
// below the floor. The floor may name a record that was never committed and is
// lost later, so the survey goes on until the node has caught up, and the floor
// sinks to the best log that anyone holds; but never below a committed record.
type recovery struct {
	life    uint64
	ticks   int
	reports map[uint64]*protocol.Report
	lives   map[uint64]uint64 // each peer's, as of its last survey
	counted map[uint64]uint64 // how often that has changed: see Memo

	givenUp      map[uint64]bool // see GiveUp
	tooFewVoters bool            // see Status
	damaged      []uint64        // see Status

	round    uint64
	roundAt  int               // the tick at which it began
	answered map[uint64]uint64 // the life in which each voter answered the round before

	surveyed bool
	abstain  uint64 // the adopted term
	floor    protocol.LogEnd
	commit   uint64
	done     bool // the log has reached the floor

	acknowledged protocol.LogEnd // the furthest index in this life, with the leader's term
}

func behind(a, b protocol.LogEnd) bool { return a.Behind(b) }

func later(a, b protocol.LogEnd) protocol.LogEnd {
	if behind(a, b) {
		return b
	}
	return a
}

func (r *recovery) reaches(end protocol.LogEnd) bool {
	return r.done || !behind(end, r.floor) && end.Index >= r.commit
}

func (n *Node) beginRecovery() {
	n.recovery = recovery{life: n.Rand.Uint64(), commit: n.Committed, floor: n.Lost, reports: map[uint64]*protocol.Report{}, lives: map[uint64]uint64{}, counted: map[uint64]uint64{}, answered: map[uint64]uint64{}, givenUp: map[uint64]bool{}}
}

func (n *Node) tickRecovery() {
	r := &n.recovery
	if r.done {
		return
	}
	n.conclude()
	if r.ticks++; !r.done && r.ticks%surveyTicks == 1 {
		n.ask()
	}
}

func (n *Node) ask() {
	r := &n.recovery
	members := n.newestMembers()
	peers := slices.Concat(n.Seeds, members.Voters, members.Learners)
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != n.ID {
			n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Survey: &protocol.Survey{Life: r.life, Round: r.round}})
		}
	}
}

func (n *Node) answer(peer uint64, survey *protocol.Survey) {
	r := &n.recovery
	if r.lives[peer] != survey.Life {
		r.lives[peer] = survey.Life
		r.counted[peer]++
		if f, ok := n.follower(peer); ok {
			n.forgetProgress(f)
		}
	}
	if !survey.Recovered {
		n.returnPledge(peer)
	}
	// A leader that is changing the voters can't say who they are: an earlier life of the peer may have seen that change committed.
	last, s, changing := n.last(), n.raft.BasicStatus(), n.changesVoters()
	n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Report: &protocol.Report{
		Life: survey.Life, Round: survey.Round, OwnLife: r.life, Term: s.GetTerm(), Leads: s.Lead == n.ID && !changing,
		Last: last, Commit: max(s.GetCommit(), r.commit), Surveyed: r.surveyed, Floor: r.floor, Members: *n.members,
		Counted: r.counted[peer], Steady: r.done && !changing, Forgot: n.continuity.Forgot, VotersSince: n.votersSince,
	}})
}

func (n *Node) hear(peer uint64, report *protocol.Report) {
	r := &n.recovery
	if report.Life != r.life || n.isOfSecondLog(report) {
		return
	}
	if r.tooFewVoters = n.lacksVoterOf(report) && r.surveyed; r.tooFewVoters {
		return
	}
	n.noteVoucher(peer, report)
	if last := r.reports[peer]; r.done || last != nil && report.Round < last.Round {
		return
	}
	delete(r.givenUp, peer)
	r.reports[peer] = report
	n.Owe(n.CommitOf(report))
	n.conclude()
}

// Owe tells a node that has yet to end its survey of a committed record. That stays true, even if whoever said so forgets.
func (n *Node) Owe(commit uint64) {
	if r := &n.recovery; !r.surveyed {
		r.commit = max(r.commit, commit)
	}
}

// endRound begins the next round if every voter has answered this one. It reports whether those answers can be added up.
//
// Answers of different times can't: a leader may commit a record between two of them, on an acknowledgement
// of this node's earlier life, and then lose it before it answers. But if each voter answers two rounds in
// one life, all were in those lives at the moment between the rounds. A leader that still had the record then
// reports it. If it had lost it, the commit came before that moment, and so before all the later answers.
func (n *Node) endRound(voters []uint64) (steady bool) {
	r := &n.recovery
	others := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == n.ID })
	if slices.ContainsFunc(others, r.awaits) {
		return false
	}
	steady = true
	for _, id := range others {
		life, ok := r.answered[id]
		r.answered[id] = r.reports[id].OwnLife
		steady = steady && ok && life == r.answered[id]
	}
	if r.round, r.roundAt = r.round+1, r.ticks; !steady {
		n.ask()
	}
	return steady
}

// awaits reports whether the peer has yet to answer this round.
func (r *recovery) awaits(peer uint64) bool {
	return r.reports[peer] == nil || r.reports[peer].Round != r.round
}

func (n *Node) newestMembers() *protocol.Membership {
	newest := n.members
	for _, peer := range slices.Sorted(maps.Keys(n.recovery.reports)) {
		if m := &n.recovery.reports[peer].Members; m.Index > newest.Index {
			newest = m
		}
	}
	return newest
}

func (n *Node) unheard() []uint64 {
	r := &n.recovery
	if r.surveyed {
		return nil
	}
	members := n.newestMembers()
	return append(slices.DeleteFunc(slices.Clone(n.awaited(members.Voters)), func(id uint64) bool {
		return id == n.ID || !r.awaits(id) || r.reports[id] != nil && r.ticks-r.roundAt <= patienceTicks
	}), n.newcomers(members)...)
}

// newcomers returns those that have not answered of the learners, and of the seeds that the log has never named.
func (n *Node) newcomers(members *protocol.Membership) []uint64 {
	unnamed := slices.DeleteFunc(slices.Clone(n.Seeds), func(id uint64) bool {
		return n.known[id] || isMember(members, id)
	})
	all := append(unnamed, members.Learners...)
	if len(all) == 1 && n.recovery.ticks > patienceTicks && n.wouldKnowOfPromotion(members.Voters) {
		return nil
	}
	return slices.DeleteFunc(all, func(id uint64) bool { return id == n.ID || n.recovery.reports[id] != nil || n.recovery.givenUp[id] })
}

// wouldKnowOfPromotion reports whether the voters can do without the word of a single newcomer. A majority of them would have saved
// its promotion. For all of those to forget it takes at least half of the disks, the newcomer's included. One or two voters
// wait all the same: they are usually about to be outnumbered.
func (n *Node) wouldKnowOfPromotion(voters []uint64) bool {
	_, whole := n.remaining(voters)
	return len(voters) >= 3 && whole > len(voters)/2
}

// mayBegin reports whether a node that has heard enough of the voters may end its survey, though no leader vouches for them.
func (n *Node) mayBegin(members *protocol.Membership) bool {
	founding := members.Index == 0
	allowed := n.MayBegin == nil || n.MayBegin(founding)
	// The first record is empty, and the same whoever makes it. So a founder that died before it had saved that has lost nothing.
	return allowed && len(n.newcomers(members)) == 0 && (!founding || n.recovery.commit <= 1 && n.Dissenter() == 0)
}

// Dissenter returns a peer that would found a log with other voters than this node would, or 0.
// Each founder makes the first record for itself, and Raft never compares that.
func (n *Node) Dissenter() uint64 {
	if n.newestMembers().Index > 0 {
		return 0
	}
	own := slices.Sorted(slices.Values(n.members.Voters))
	for _, peer := range own {
		if report := n.recovery.reports[peer]; report != nil && !slices.Equal(slices.Sorted(slices.Values(report.Members.Voters)), own) {
			return peer
		}
	}
	return 0
}

func (n *Node) owed() uint64 {
	if last, _ := n.memory.LastIndex(); n.recovery.done || n.recovery.commit <= last {
		return 0
	}
	return n.recovery.commit
}

// A tally sums up the voters' reports.
type tally struct {
	surveyed    int
	term        uint64
	leaderTerm  uint64
	best, floor protocol.LogEnd
}

func (n *Node) tally(voters []uint64) tally {
	t := tally{best: n.last(), term: n.raft.BasicStatus().GetTerm()}
	for _, id := range voters {
		report := n.recovery.reports[id]
		if report == nil {
			continue
		}
		t.term = max(t.term, report.Term)
		if t.best = later(t.best, report.Last); report.Surveyed {
			t.surveyed, t.floor = t.surveyed+1, later(t.floor, report.Floor)
		}
		if report.Leads {
			t.leaderTerm = max(t.leaderTerm, report.Term)
		}
	}
	return t
}

// conclude ends the survey, or the recovery, if the reports allow it.
func (n *Node) conclude() {
	r, members := &n.recovery, n.newestMembers()
	awaited := n.awaited(members.Voters)
	t, voter := n.tally(awaited), slices.Contains(members.Voters, n.ID)
	all := n.endRound(awaited)
	intact := r.ticks > patienceTicks && n.isIntact()
	led := t.leaderTerm > 0 && t.leaderTerm == t.term
	enough := led && t.surveyed > (len(members.Voters)-1)/2
	pledgedTerm, pledgedFloor, pledged := n.pledged()
	// A bare quorum with a disk that is known to have forgotten is no majority of whole disks.
	pledged = pledged && r.ticks > patienceTicks && !n.continuity.Forgot
	if all && !r.surveyed {
		r.damaged = n.damaged(members.Voters, t.best)
	}
	switch {
	case n.hasSecondLog():
	case r.surveyed && intact: // whoever held the floor may be gone
		r.floor = protocol.LogEnd{}
	case r.surveyed:
		if all && behind(t.best, r.floor) {
			r.floor = t.best
		}
	case intact && (led || n.MayBegin == nil || n.MayBegin(false)):
		n.join(max(t.term, n.continuity.last.Term), protocol.LogEnd{}, led)
	case all && !enough && !n.mayBegin(members):
	case all && !enough && len(r.damaged) > 0:
	case all && members.Index == 0:
		if voter {
			n.found()
			n.join(1, n.last(), false)
		}
	case all:
		n.join(t.term, t.best, led)
	case enough && !voter:
		n.join(t.term, later(t.best, t.floor), true)
	case enough && r.ticks > patienceTicks:
		n.join(t.term+1, later(t.best, t.floor), true)
	case pledged && (led || n.MayBegin == nil || n.MayBegin(false)):
		n.join(pledgedTerm, pledgedFloor, led)
	}
	r.done = r.surveyed && r.reaches(n.last())
}

// found begins a new log, with an empty snapshot that names the voters.
func (n *Node) found() {
	first := Record{LogEnd: protocol.LogEnd{Term: 1, Index: 1}, Members: n.members}
	must(n.raft.Step(&pb.Message{Type: pb.MsgSnap.Enum(), From: new(uint64(nobody)), Term: &first.Term, Snapshot: &pb.Snapshot{Metadata: first.Metadata()}}))
	must(n.raft.ForgetLeader())
}

func (n *Node) join(term uint64, floor protocol.LogEnd, led bool) {
	r := &n.recovery
	r.surveyed, r.abstain, r.floor, r.damaged = true, term, floor, nil
	r.tooFewVoters = slices.ContainsFunc(slices.Collect(maps.Values(r.reports)), n.lacksVoterOf)
	n.adoptTerm(term)
	n.election = election{term: term, standIn: 1 + n.Rand.IntN(jitterTicks)}
	if led {
		n.election.standIn += silenceTicks
	}
	n.Log.Info("surveyed the other sequencers", "term", term, "floor", floor.Index, "have", n.last().Index)
}

func (n *Node) adoptTerm(term uint64) {
	if term > n.raft.BasicStatus().GetTerm() {
		must(n.raft.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term}))
	}
}

// admit reports whether the library may see m, after allowing for what either end has forgotten.
func (n *Node) admit(m *pb.Message) bool {
	r := &n.recovery
	if !r.surveyed {
		return false
	}
	switch m.GetType() {
	case pb.MsgPreVote:
		// This keeps every candidate within one term of a quorum.
		n.adoptTerm(max(m.GetTerm(), 1) - 1)
		if m.GetTerm() <= r.abstain { // the candidate must move past that term
			n.send(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: &n.ID, To: m.From, Term: n.raft.BasicStatus().Term, Reject: new(true)})
		}
		fallthrough
	case pb.MsgVote:
		// A log that ends before a committed record can have a later term only if it was led apart, from an old disk.
		whole := m.GetIndex() >= n.raft.BasicStatus().GetCommit()
		return whole && m.GetTerm() > r.abstain && r.reaches(protocol.LogEnd{Term: m.GetLogTerm(), Index: m.GetIndex()})
	case pb.MsgTimeoutNow:
		return r.done
	case pb.MsgHeartbeat:
		// The leader vouches for this node's log as far as it once matched, perhaps in another life.
		if m.GetTerm() != r.acknowledged.Term {
			m.Commit = nil
		} else if m.GetCommit() > r.acknowledged.Index {
			m.Commit = new(r.acknowledged.Index)
		}
	case pb.MsgHeartbeatResp:
		takeSignOfLife(m)
	case pb.MsgAppResp:
		if !m.GetReject() || m.GetTerm() != n.raft.BasicStatus().GetTerm() {
			break
		}
		if f, ok := n.follower(m.GetFrom()); ok && (m.GetRejectHint() < f.Match || m.GetIndex() <= f.Match) {
			n.forgetProgress(f)
		}
	case pb.MsgSnap:
		// The library refuses a snapshot from before this node was added.
		meta := pb.EnsureSnapshot(m.Snapshot).Metadata
		if s := meta.ConfState; !slices.Contains(s.Voters, n.ID) && !slices.Contains(s.Learners, n.ID) {
			meta.ConfState = proto.CloneOf(s)
			meta.ConfState.Learners = append(meta.ConfState.Learners, n.ID)
		}
	}
	return true
}

func (n *Node) noteAcknowledged(m *pb.Message) {
	if r := &n.recovery; m.GetType() == pb.MsgAppResp && !m.GetReject() {
		r.acknowledged = later(r.acknowledged, protocol.LogEnd{Term: m.GetTerm(), Index: m.GetIndex()})
	}
}

func (n *Node) follower(id uint64) (Follower, bool) {
	for _, f := range n.Followers() {
		if f.ID == id {
			return f, true
		}
	}
	return Follower{}, false
}
