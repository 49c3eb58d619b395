package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// mustChange returns once the leader has applied a change, and before it has told anybody so.
func (w *world) mustChange(leader *machine, kind pb.ConfChangeType, m *machine) {
	w.t.Helper()
	end, err := leader.ProposeChange(kind, m.id, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	for w.serve(leader); leader.applied.Index < end.Index; w.serve(leader) {
		flight := w.flight
		w.flight = nil
		for _, message := range flight {
			if message.From == leader.id && message.Raft.GetCommit() >= end.Index {
				w.flight = append(w.flight, message)
			} else {
				w.deliver(message)
			}
		}
		for _, other := range w.machines {
			if other.Node != nil {
				w.serve(other)
			}
		}
	}
}

func TestAnOpenReadIsConfirmedWhenOneVoterIsLeft(t *testing.T) {
	w := newWorld(t, 1, 2)
	leader, others := w.roles()
	w.quiet(5)
	if _, err := leader.ProposeChange(pb.ConfChangeRemoveNode, others[0].id, nil); err != nil {
		t.Fatal(err)
	}
	w.serve(leader)
	confirmed := w.counts["reads"]
	leader.Read(uint64(len(w.reads)))
	w.reads = append(w.reads, w.end)
	leader.Output() // so its answer can't come before the removal's
	for _, message := range w.flight {
		w.deliver(message)
	}
	w.flight = nil
	w.serve(others[0])
	w.serve(others[0])
	others[0].Node = nil
	if w.quiet(100); w.counts["reads"] == confirmed {
		t.Errorf("the read is still open, and the voters are %v", leader.members.Voters)
	}
}

func TestOnlyTheVoterThatLeavesHearsOfIt(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld(t, 1, 4)
		leader, others := w.roles()
		leaving, staying := others[0], others[1:]
		w.mustChange(leader, pb.ConfChangeAddLearnerNode, leaving)
		w.part(leader, leaving)
		w.run(10) // so its log is the longest
		if slices.Contains(leaving.members.Voters, leaving.id) || !slices.Contains(staying[0].members.Voters, leaving.id) {
			t.Fatal("setting up: only the one that leaves should know")
		}
		if !staying[0].changesVoters() {
			t.Error("a demotion is not taken for a change of voters")
		}
		leader.Node, w.flight = nil, nil
		if w.heal(); restart {
			leader.disk = Stored{}
			for _, m := range w.machines {
				w.start(m)
			}
		}
		w.progress(staying...)
	}
}

func TestAllVotersNeedNotHearOneNewcomer(t *testing.T) {
	for _, voters := range []int{3, 5} {
		w := newWorld(t, 1, voters)
		leader, _ := w.roles()
		never := w.add()
		never.Node = nil
		w.mustChange(leader, pb.ConfChangeAddLearnerNode, never)
		w.progress(w.machines[:voters]...)
		for _, m := range w.machines[:voters] {
			w.start(m)
		}
		w.progress(w.machines[:voters]...)
	}
}

func TestASecondLogsCommitIsNotOwed(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		w := newWorld(t, 1, 1)
		first, _ := w.roles()
		apart := newWorld(t, 2, 1)
		apart.machines[0].disk = first.disk
		for range 2 {
			added := w.add()
			for _, kind := range []pb.ConfChangeType{pb.ConfChangeAddLearnerNode, pb.ConfChangeAddNode} {
				w.mustChange(first, kind, added)
				w.progress(w.machines...)
			}
		}
		apart.start(apart.machines[0])
		apart.until("the second log is far longer", func() bool { return apart.end > w.end+1000 })
		if apart.quiet(5); compacted {
			apart.machines[0].disk.State = apart.machines[0].state
			apart.machines[0].compact()
		}

		first.disk, w.seeds, w.flight = apart.machines[0].disk, []uint64{1, 2, 3}, nil
		for _, m := range w.machines {
			w.start(m)
		}
		others := w.machines[1:]
		for _, m := range others {
			survey(m, first)
		}
		if survey(first, others...); first.recovery.surveyed {
			t.Error("the sequencer with the second log takes part")
		}
		first.disk = Stored{}
		w.start(first)
		w.progress(w.machines...)
	}
}
