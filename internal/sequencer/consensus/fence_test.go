package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
)

// A claim is what a life concluded from its fence: no leader of an earlier term commits a record beyond the floor.
type claim struct {
	term  uint64
	floor protocol.LogEnd
}

// noteFence is called as a life ends its survey. A false claim fails the test, whether or not a record is then lost.
func (w *world) noteFence(m *machine) {
	if m.fence.term == 0 || !m.isFenced(m.newestMembers().Voters, 0) {
		return
	}
	w.counts["fences"]++
	if m.votedIn > m.recovery.abstain {
		w.t.Fatalf("node %d has voted in term %d, and abstains only up to %d", m.id, m.votedIn, m.recovery.abstain)
	}
	w.claims = append(w.claims, claim{m.fence.term, m.recovery.floor})
	w.checkClaims()
}

func (w *world) checkClaims() {
	for _, c := range w.claims {
		if last := w.log[w.end].LogEnd; last.Term < c.term && behind(c.floor, last) {
			w.t.Fatalf("record %+v is committed in spite of the fence %+v", last, c)
		}
	}
}

func TestSixGoOnAfterALostZoneAndAReboot(t *testing.T) {
	t.Parallel()
	var worst int
	for seed := range uint64(72) {
		w := newWorld(t, seed, 6)
		w.roles()
		lost := zoneOf(seed)
		left := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return zoneOf(m.id) == lost })
		first := int(seed / 3 % 4)
		old := left[first].disk
		w.run(10)
		w.part(left...)
		if seed/12%2 == 0 { // or else the reboot comes before any election
			w.progress(left...)
		}
		left[first].disk = []Stored{left[first].disk, old, {}}[seed/24]
		for _, m := range slices.Concat(left[first:], left[:first]) {
			m.Node = nil
			w.run(2 * quorumTicks)
			w.start(m)
			worst = max(worst, w.progress(left...))
			w.run(2 * heartbeatTicks)
		}
		if w.counts["fences"] != len(left) {
			t.Fatalf("seed %d: %v", seed, w.counts)
		}
		w.heal()
		w.progress(w.machines...)
	}
	t.Logf("the log went on within %d ticks of a start", worst)
}

func TestTwoOfSixThatRebootBesideALostZoneWait(t *testing.T) {
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	oldA, oldB := others[0].disk, others[1].disk
	w.part(leader, others[0], others[1], others[2])
	w.progress(leader)
	w.part(leader, others[2])
	others[0].disk, others[1].disk = oldA, oldB
	w.start(others[0])
	w.start(others[1])
	w.stall(others[0])
}

// The leader holds an acknowledgement of a node's earlier life, and gets the last of its quorum after the witnesses have first answered.
func TestAFenceStopsALeaderThatHoldsAnOldAcknowledgement(t *testing.T) {
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	w.run(10)
	forgetful, partner, witnesses := others[0], others[1], others[2:]
	w.part(leader, partner, forgetful)
	old := forgetful.disk
	w.run(2 * behindLeaderTicks)
	thaw := freeze(leader)
	w.part(leader, partner)
	forgetful.disk = old
	w.start(forgetful)
	w.until("the survey ends", func() bool { return forgetful.recovery.surveyed })

	thaw()
	w.part(leader, partner, witnesses[0])
	w.run(100) // the world fails the test if the leader commits its records
	w.heal()
	if w.progress(w.machines...); w.counts["fences"] != 1 {
		t.Fatal(w.counts)
	}
}

// Three of five commit a sixth voter and a record after it. Half of the six know nothing of that record.
func TestNoFenceAmongVotersThatHaveCommittedNothing(t *testing.T) {
	w := newWorld(t, 1, 5)
	leader, others := w.roles()
	forgetful, partner, sixth := others[0], others[1], w.add()
	w.until("a change is proposed", func() bool {
		_, err := leader.ProposeChange(pb.ConfChangeAddLearnerNode, sixth.id, nil)
		return err == nil
	})
	w.progress(w.machines...)
	w.quiet(10)
	old := forgetful.disk
	w.part(leader, partner, forgetful)
	change, _ := leader.ProposeChange(pb.ConfChangeAddNode, sixth.id, nil)
	record, _ := leader.Propose([]byte("saved"))
	for range 2 * behindLeaderTicks {
		if w.tick(); leader.applied.LogEnd == record {
			break
		}
	}
	if leader.applied.LogEnd != record {
		t.Fatal("the record was not committed")
	}
	entries, _ := leader.memory.Entries(change.Index, change.Index+1, 0)
	for _, m := range []*machine{others[2], others[3], sixth} {
		m.Step(Message{Raft: &pb.Message{Type: pb.MsgApp.Enum(), From: &leader.id, Term: &change.Term, LogTerm: &change.Term, Index: new(change.Index - 1), Entries: entries, Commit: &record.Index}})
	}
	w.passOnlyHeartbeats()
	w.part(leader, partner)
	forgetful.disk = old
	w.start(forgetful)
	w.stall(forgetful)
}

// Zones are cut off, messages come late, and nodes reboot, two at a time on old disks. In every third run voters come and go.
func tormentSix(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 6)
	w.roles()
	w.loss, w.delay = 0.05*w.rand.Float64(), 0.7*w.rand.Float64()
	changing, mayForget := seed%3 == 2, 2
	if changing {
		mayForget = 1 // three voters stay
	}
	copies, forgot := map[*machine][]Stored{}, map[*machine]uint64{}
	for range 60 {
		for m, end := range forgot {
			if m.Status().Recovered && m.disk.State.GetCommit() > end {
				delete(forgot, m)
			}
		}
		some := slices.Clone(w.machines)
		w.rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		if i := slices.IndexFunc(some, func(m *machine) bool { return m.Leading() }); i >= 0 && w.rand.IntN(2) == 0 {
			some[0], some[i] = some[i], some[0]
		}
		m := some[len(some)-1]
		copies[m] = append(copies[m], m.disk)
		switch fault := w.rand.IntN(12); {
		case fault <= 1:
			w.part(some[:1+w.rand.IntN(3)]...)
		case fault == 2:
			m.compact()
		case fault == 3:
			some[0].Resign()
		case fault <= 7:
			if changing {
				w.changeAtRandom(some[w.rand.IntN(len(some))])
				w.run(w.rand.IntN(4))
			}
			w.part(some[0], some[1], m)
			w.run(w.rand.IntN(10))
			w.part(some[0], some[1])
			if _, has := forgot[m]; has || len(forgot) < mayForget {
				m.disk, forgot[m] = copies[m][w.rand.IntN(len(copies[m]))], w.end
			}
			w.start(m)
			if w.rand.IntN(2) == 0 { // it misses the survey without noticing that time has passed
				thaw := freeze(some[0])
				w.run(patienceTicks + w.rand.IntN(20))
				thaw()
				w.part(some[:3]...)
			}
		default:
			w.heal()
		}
		for range w.rand.IntN(4) { // what a cut has held up comes late
			if len(w.dropped) > 0 {
				w.flight = append(w.flight, w.dropped[w.rand.IntN(len(w.dropped))])
			}
		}
		w.run(w.rand.IntN(1 << w.rand.IntN(9)))
	}
	w.heal()
	w.loss, w.delay = 0, 0
	if !changing {
		w.progress(w.machines...)
	}
	return w
}

func TestRandomFaultsOfSix(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := tormentSix(t, seed)
			t.Log(w.end, "records,", w.counts)
		})
	}
}

// The witnesses have never heard of the term in which the node's earlier life voted.
func TestAFenceCoversAVoteForASilentCandidate(t *testing.T) {
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	w.quiet(10)
	candidate, forgetful, term := others[0], others[1], leader.Status().Term
	old := forgetful.disk
	w.part(candidate, forgetful)
	candidate.Step(Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &leader.id, Term: &term}})
	w.quiet(2)
	w.part(candidate, leader)
	forgetful.disk = old
	w.start(forgetful)
	if w.progress(forgetful); forgetful.recovery.abstain <= term || w.counts["fences"] != 1 {
		t.Errorf("it has voted in term %d, and abstains up to %d: %v", term+1, forgetful.recovery.abstain, w.counts)
	}
}

// Such a node may have helped to commit other voters, of whose quorums the witnesses meet too few.
func TestNoWitnessOfAFenceHasOtherVotersOrIsChangingThem(t *testing.T) {
	for name, alter := range map[string]func(*protocol.Report){
		"":                   func(*protocol.Report) {},
		"a change under way": func(r *protocol.Report) { r.Steady = false },
		"earlier voters":     func(r *protocol.Report) { r.Members = protocol.Membership{Voters: r.Members.Voters[1:]} },
	} {
		w := newWorld(t, 1, 6)
		leader, others := w.roles()
		w.run(10)
		m := others[0]
		w.isolate(m)
		w.start(m)
		w.run(2 * patienceTicks)
		survey(m, others[1], others[2])
		report := others[3].answers(m)
		alter(report)
		m.Step(Message{From: others[3].id, Report: report})
		// A witness that restarts learns of the fence only from this answer.
		if isFencing := m.answers(others[1]).Term > leader.Status().Term; isFencing != (name == "") {
			t.Errorf("with %q, it tells of a fence: %v", name, isFencing)
		}
	}
}
