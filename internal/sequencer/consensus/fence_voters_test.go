package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// In the scripted tests here the log must wait. If it goes on, the world fails the test for the record that is lost.

func (w *world) change(leader *machine, kind pb.ConfChangeType, m *machine) (index uint64) {
	w.t.Helper()
	end, err := leader.ProposeChange(kind, m.id, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	return end.Index
}

// give has a machine that is cut off take the leader's records up to last, and hear that those up to commit are committed.
func (w *world) give(leader, m *machine, last, commit uint64) {
	has := m.last()
	entries, err := leader.memory.Entries(has.Index+1, last+1, 1<<30)
	if err != nil {
		w.t.Fatal(err)
	}
	m.Step(Message{Raft: &pb.Message{Type: pb.MsgApp.Enum(), From: &leader.id, Term: new(leader.Status().Term), LogTerm: &has.Term, Index: &has.Index, Entries: entries, Commit: &commit}})
}

func (w *world) passOnlyHeartbeats() {
	w.heal()
	w.losesAppends = true
	w.quiet(3 * heartbeatTicks)
	w.losesAppends = false
}

// One witness has helped to remove a voter, and does not know that this is committed. Three of the five that are left have gone on.
func TestNoFenceByAWitnessWithAChangeUnderWay(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		w := newWorld(t, 1, 6)
		leader, others := w.roles()
		forgetful, partner, helper, removed := others[0], others[1], others[2], others[3]
		w.quiet(10)
		old := forgetful.disk
		w.part(leader, partner, forgetful)
		w.cut[[2]uint64{helper.id, leader.id}] = false
		change := w.change(leader, pb.ConfChangeRemoveNode, removed)
		w.give(leader, helper, change, change-1)
		w.progress(leader, forgetful)

		w.part(leader, partner)
		if forgetful.disk = old; isEmpty {
			forgetful.disk = Stored{}
		}
		w.start(forgetful)
		w.stall(forgetful)
		w.heal()
		w.progress(leader, forgetful, helper)
	}
}

// Four of seven commit a removal and a record after it. The other three are half of the six that are left, and know of neither.
func TestNoFenceByWitnessesWithEarlierVoters(t *testing.T) {
	w := newWorld(t, 1, 7)
	leader, others := w.roles()
	forgetful, partner, removed := others[0], others[1], others[2]
	w.quiet(10)
	old := forgetful.disk
	w.part(leader, partner, forgetful, removed)
	change := w.change(leader, pb.ConfChangeRemoveNode, removed)
	record, _ := leader.Propose([]byte("saved"))
	if w.quiet(2 * behindLeaderTicks); w.end != record.Index {
		t.Fatal("setting up: the record was not committed")
	}

	// This is the disk of a life that had forgotten both, and had caught up as far as the removal.
	forgetful.disk = old
	entries, _ := leader.memory.Entries(change, change+1, 0)
	forgetful.save(Stored{Entries: entries, State: &pb.HardState{Term: &record.Term, Commit: &change}})
	w.part(leader, partner, removed)
	w.start(forgetful)
	w.stall(forgetful)
	w.heal()
	w.progress(leader, forgetful)
}

// The floor leaves out the log of a node that has been given up.
func TestAWitnessThatIsGivenUpEndsNoSurvey(t *testing.T) {
	w := newWorld(t, 1, 6)
	leader, others := w.roles()
	forgetful, partner, holder := others[0], others[1], others[2]
	w.quiet(10)
	old := forgetful.disk
	w.part(leader, partner, forgetful, holder)
	w.progress(leader, holder)
	w.isolate(forgetful)
	forgetful.disk = old
	w.start(forgetful)
	w.quiet(2 * patienceTicks)
	ask := func(witnesses ...*machine) {
		for _, m := range witnesses {
			m.adoptTerm(forgetful.fence.term)
			forgetful.Step(Message{From: m.id, Report: m.answers(forgetful)})
		}
	}
	ask(holder, others[3], others[4], holder)
	if err := forgetful.GiveUp([]uint64{holder.id}); err != nil {
		t.Fatal(err)
	}
	if ask(others[3], others[4]); forgetful.recovery.surveyed {
		t.Errorf("its floor is %+v, and record %d is committed", forgetful.recovery.floor, w.end)
	}
}

// tormentVoters keeps from four to seven voters. Each change reaches only some nodes, each as far as chance has it. Then a node that has helped forgets.
func tormentVoters(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 7)
	w.roles()
	for range 8 {
		var leader *machine
		w.heal()
		w.delay = 0
		end := w.end
		w.until("all voters have caught up", func() bool {
			i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.Leading() && !m.changesVoters() })
			if i < 0 {
				return false
			}
			leader = w.machines[i]
			return !slices.ContainsFunc(leader.members.Voters, func(id uint64) bool { return w.machines[id-1].applied.Index < end+10 })
		})
		var voters, rest []*machine
		for _, i := range w.rand.Perm(len(w.machines)) {
			if m := w.machines[i]; !slices.Contains(leader.members.Voters, m.id) {
				rest = append(rest, m)
			} else if m != leader {
				voters = append(voters, m)
			}
		}
		kind, subject := pb.ConfChangeRemoveNode, voters[1+w.rand.IntN(len(voters)-1)]
		if len(rest) > w.rand.IntN(3) {
			kind, subject = pb.ConfChangeAddNode, rest[0]
			w.change(leader, pb.ConfChangeAddLearnerNode, subject)
			w.progress(subject)
		}
		if w.quiet(10); !leader.Leading() {
			continue
		}

		// Those near the leader are a quorum, or lack one for that.
		forgetful, near := voters[0], (len(voters)+1)/2-w.rand.IntN(2)
		disks := []Stored{{}, forgetful.disk}
		w.part(append(voters[:near:near], leader)...)
		w.cut[[2]uint64{voters[near].id, leader.id}] = w.rand.IntN(2) == 0
		change := w.change(leader, kind, subject)
		w.work()
		w.quiet(behindLeaderTicks + 10)
		for _, m := range w.machines {
			if m.last().Index+1 == change && w.rand.IntN(4) > 0 {
				w.give(leader, m, change, leader.Status().Commit)
			}
		}
		if w.rand.IntN(2) == 0 {
			w.run(w.rand.IntN(20))
		} else {
			w.passOnlyHeartbeats()
		}

		w.part(append(voters[1:near:near], leader)...)
		forgetful.disk, w.delay = append(disks, forgetful.disk)[w.rand.IntN(3)], 0.5*w.rand.Float64()
		w.start(forgetful)
		w.run(patienceTicks + w.rand.IntN(100))
	}
	return w
}

func TestRandomChangesOfVotersBesideFences(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := tormentVoters(t, seed)
			t.Log(w.end, "records,", w.counts)
		})
	}
}
