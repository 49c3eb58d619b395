package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
)

var seeds = flag.Uint64("seeds", 150, "how many random runs to make")

func TestForgottenRecordIsWaitedFor(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		w := newWorld(t, 1, 3)
		holder, others := w.roles()
		forgetful, absent := others[0], others[1]
		old := forgetful.disk
		if wiped {
			old = Stored{}
		}
		w.isolate(absent)
		w.progress(holder, forgetful)
		w.heal()
		w.isolate(holder)
		forgetful.disk = old
		w.start(forgetful)
		w.run(500)
		if forgetful.Leading() || absent.Leading() || !slices.Equal(forgetful.Status().Unheard, []uint64{holder.id}) {
			t.Fatalf("the network did not wait: %+v", forgetful.Status())
		}
		// Having heard the holder is not enough: it is cut off again before it has sent anything.
		w.cut[[2]uint64{holder.id, forgetful.id}], w.cut[[2]uint64{forgetful.id, holder.id}] = false, false
		for !forgetful.recovery.surveyed {
			w.tick()
		}
		w.isolate(holder)
		w.run(500)
		if forgetful.Leading() || absent.Leading() || forgetful.Status().Recovered {
			t.Fatalf("the network did not wait after the survey: %+v", forgetful.Status())
		}
		w.heal()
		w.progress(w.machines...)
	}
}

func TestForgetfulFollowerRejoinsWithoutAnElection(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	term, old := leader.Status().Term, others[0].disk
	for _, disk := range []Stored{old, {}} {
		w.run(20)
		others[0].disk = disk
		w.start(others[0])
		w.progress(w.machines...)
	}
	if got := leader.Status().Term; got != term {
		t.Errorf("the term went from %d to %d", term, got)
	}
}

func TestRestartWhileAnotherOfFiveIsDown(t *testing.T) {
	w := newWorld(t, 1, 5)
	leader, others := w.roles()
	others[0].Node, others[1].disk = nil, Stored{}
	w.start(others[1])
	w.progress(leader, others[1])
	leader.Node = nil
	w.progress(others[1:]...)
}

// survey lets m hear from the peers in two rounds, and nothing else happen.
func survey(m *machine, peers ...*machine) {
	for _, peer := range slices.Concat(peers, peers) {
		peer.Step(Message{From: m.id, Survey: &protocol.Survey{Life: m.recovery.life, Round: m.recovery.round}})
		m.Step(peer.out.Messages[len(peer.out.Messages)-1])
	}
}

func TestLostProposalDoesNotHoldTheFloor(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	for range 5 {
		w.tick()
	}
	// The restarted follower hears of a record that only the leader's memory holds.
	w.start(others[0])
	w.isolate(leader)
	lost, _ := leader.Propose([]byte("never saved"))
	survey(others[0], leader, others[1])
	w.start(leader)
	w.run(10)
	if s := others[0].Status(); s.Unheard != nil || s.Recovered || others[0].recovery.floor != lost {
		t.Fatalf("the follower should be below its floor: %+v", s)
	}
	w.heal()
	w.until("the floor sinks", func() bool { return others[0].recovery.floor != lost })
	w.progress(w.machines...)
}

func TestCommittedRecordLostEverywhereStopsTheNetwork(t *testing.T) {
	w := newWorld(t, 1, 3)
	holder, others := w.roles()
	w.isolate(others[1])
	w.progress(holder, others[0])
	others[0].disk = Stored{}
	w.start(others[0])
	survey(others[0], holder, others[1])
	holder.disk, w.flight = Stored{}, nil
	w.start(holder)
	w.heal()
	w.run(500) // the world fails the test if anything else is committed in the lost places
	if others[1].Leading() {
		t.Error("a node without the committed records leads")
	}
}

func TestElectionTimes(t *testing.T) {
	t.Parallel()
	var starts, failovers []int
	for seed := range uint64(200) {
		w := newWorld(t, seed, 3)
		starts = append(starts, w.progress(w.machines...))
		leader, others := w.roles()
		leader.Node = nil
		failovers = append(failovers, w.progress(others...))
	}
	slices.Sort(starts)
	slices.Sort(failovers)
	t.Logf("ticks to start: median %d, worst %d; to replace a silent leader: median %d, worst %d", starts[100], starts[199], failovers[100], failovers[199])
	if starts[199] > 100 || failovers[199] > 100 {
		t.Error("an election took over a second of simulated time")
	}
}

func TestReplaceEveryMember(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.roles()
	change := func(kind pb.ConfChangeType, id uint64) {
		var by *machine
		var index uint64
		w.until("a change is proposed", func() bool {
			return slices.ContainsFunc(w.machines, func(m *machine) bool {
				if m.Node == nil {
					return false
				}
				end, err := m.ProposeChange(kind, id, []byte("why"))
				by, index = m, end.Index
				return err == nil
			})
		})
		w.until("it is applied", func() bool { return by.applied.Index >= index })
		w.run(5)
	}
	for _, old := range w.machines[:3] {
		old.Node = nil
		fresh := w.add()
		change(pb.ConfChangeAddLearnerNode, fresh.id)
		w.progress(fresh)
		change(pb.ConfChangeAddNode, fresh.id)
		change(pb.ConfChangeRemoveNode, old.id)
		w.seeds = fresh.Status().Members.Voters
	}
	w.progress(w.machines[3:]...)
	if got := w.machines[5].Status().Members.Voters; !slices.Equal(got, []uint64{4, 5, 6}) {
		t.Errorf("the voters are %v", got)
	}
}

func TestRemovalOutlastsACrash(t *testing.T) {
	w := newWorld(t, 1, 2)
	leader, others := w.roles()
	end, err := leader.ProposeChange(pb.ConfChangeRemoveNode, others[0].id, nil)
	if err != nil {
		t.Fatal(err)
	}
	for leader.applied.Index < end.Index {
		w.tick()
	}
	others[0].Node = nil
	w.start(leader)
	w.progress(leader)
}

// torment injects random faults. Disks forget on at most a minority at a time.
func torment(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 3+int(seed%3))
	w.loss, w.delay = 0.1*w.rand.Float64(), 0.9*w.rand.Float64()
	copies, forgot := map[*machine][]Stored{}, map[*machine]uint64{}
	for range 150 {
		for m, end := range forgot {
			if m.Node != nil && m.Status().Recovered && m.disk.State.GetCommit() > end {
				delete(forgot, m)
			}
		}
		m := w.machines[w.rand.IntN(len(w.machines))]
		copies[m] = append(copies[m], m.disk)
		switch fault := w.rand.IntN(12); {
		case m.Node == nil || fault == 0:
			w.start(m)
		case fault == 1:
			m.Node = nil
		case fault == 2:
			w.isolate(m)
		case fault == 3:
			w.cut[[2]uint64{m.id, uint64(1 + w.rand.IntN(len(w.machines)))}] = true
		case fault == 4:
			m.compact()
		case fault == 5:
			m.Resign()
		case fault <= 8 && len(forgot) < (len(w.machines)-1)/2:
			m.disk, forgot[m] = copies[m][w.rand.IntN(len(copies[m]))], w.end
			w.counts["forgettings"]++
			w.start(m)
		default:
			w.heal()
		}
		w.run(w.rand.IntN(1 << w.rand.IntN(8)))
	}
	w.heal()
	w.loss, w.delay = 0, 0
	for _, m := range w.machines {
		if m.Node == nil {
			w.start(m)
		}
	}
	w.progress(w.machines...)
	return w
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := torment(t, seed)
			t.Log(w.end, "records,", w.machines[0].Status().Term, "terms,", w.counts)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	if a, b := torment(t, 7), torment(t, 7); a.trace != b.trace || a.counts["forgettings"] == 0 || a.counts["reads"] == 0 {
		t.Errorf("traces %x and %x, counts %v", a.trace, b.trace, a.counts)
	}
}

// freeze stops a machine without a loss of memory, until the returned function is called.
func freeze(m *machine) (thaw func()) {
	node := m.Node
	m.Node = nil
	return func() { m.Node = node }
}

func TestForgetfulNodeDoesNotReviveADeposedLeader(t *testing.T) {
	w := newWorld(t, 1, 3)
	deposed, others := w.roles()
	old, thaw := others[0].disk, freeze(deposed)
	w.progress(others...)
	thaw()
	others[0].disk, w.flight = old, nil
	w.start(others[0])
	w.isolate(others[1])
	survey(others[0], others[1], deposed)
	w.run(100) // the world fails the test if the two commit anything of their own
	w.heal()
	w.progress(w.machines...)
}

func TestForgottenVoteForASilentCandidate(t *testing.T) {
	w := newWorld(t, 1, 5)
	leader, others := w.roles()
	candidate, forgetful, late := others[0], others[1], others[2]
	for range 5 {
		w.tick()
	}
	old := forgetful.disk
	w.isolate(candidate)
	w.isolate(late)
	candidate.Step(Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &leader.id, Term: new(leader.Status().Term)}})
	w.flight = nil
	w.serve(candidate)
	w.serve(candidate)
	requests := w.flight
	vote := func(voter *machine) {
		w.flight = nil
		voter.Step(requests[slices.IndexFunc(requests, func(m Message) bool { return m.To == voter.id })])
		w.serve(voter)
		w.serve(voter)
		candidate.Step(w.flight[len(w.flight)-1])
		w.flight = nil
	}
	vote(forgetful)
	thaw := freeze(candidate)
	forgetful.disk = old
	w.start(forgetful)
	survey(forgetful, late)
	thawLate := freeze(late)
	w.progress(leader, forgetful)

	// The second vote elects the candidate, which lacks what has just been committed.
	thaw()
	thawLate()
	vote(late)
	if candidate.Status().Leader != candidate.id {
		t.Fatal("the candidate was not elected")
	}
	w.heal()
	w.progress(w.machines...)
}

func TestWakingFollowerIsNotFlooded(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	freeze(others[0])
	w.run(10)
	leader.Unreachable(others[0].id)
	leader.Output()
	for range 100 {
		leader.Step(Message{Raft: &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &others[0].id, Term: new(leader.Status().Term)}})
	}
	if sent := len(leader.Output().Messages); sent != 1 {
		t.Errorf("it got %d messages", sent)
	}
}

func TestAnHeirWinsUnderLoad(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, 3+int(seed%4))
		leader, _ := w.roles()
		w.run(quorumTicks)
		term := leader.Status().Term
		w.work()
		leader.Resign()
		w.run(resignTicks)
		if heir, _ := w.roles(); heir == leader || heir.Status().Term != term+1 {
			t.Errorf("seed %d: node %d resigned in term %d, and %d leads term %d", seed, leader.id, term, heir.id, heir.Status().Term)
		}
	}
}

func TestHandOversThatAreLostDoNotStopTheLog(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, _ := w.roles()
	w.run(quorumTicks)
	before := leader.applied.Index
	for range 10 * resignTicks {
		leader.Resign()
		leader.out.Messages = slices.DeleteFunc(leader.out.Messages, func(m Message) bool { return m.Raft.GetType() == pb.MsgTimeoutNow })
		w.run(1)
	}
	if saved := leader.applied.Index - before; !leader.Leading() || saved < 4*resignTicks {
		t.Errorf("%d records were saved in %d ticks", saved, 10*resignTicks)
	}
}
