package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestFoundersWaitUntilTheyListTheSameVoters(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 5)
		all, odd := w.seeds, w.machines[0]
		w.seeds = all[:3]
		w.start(odd)
		w.run(200)
		for _, m := range w.machines {
			if m.members.Index > 0 {
				t.Fatalf("node %d has founded a log with the voters %v", m.id, m.members.Voters)
			}
		}
		w.seeds = []uint64{5, 4, 3, 2, 1}
		w.start(odd)
		w.progress(w.machines...)
	}
}

// After a change of the nodes, a sequencer no longer compares its voters with the cluster file.
func TestAFounderThatCountsTooFewVotersDoesNotGoOnSo(t *testing.T) {
	w, leader, _ := withMemos(t, 1, 5)
	w.mustChange(leader, pb.ConfChangeAddLearnerNode, w.add())
	w.progress(w.machines...)
	odd, end := w.machines[0], w.end
	odd.disk.Snapshot = proto.CloneOf(odd.disk.Snapshot) // the first record, as an earlier release could write it
	odd.disk.Snapshot.Metadata.ConfState.Voters = []uint64{1, 2, 3}
	clear(w.log) // or the world would object in place of the nodes
	w.foundersDiffer = true
	w.start(odd)
	for _, uncounted := range w.machines[3:5] { // it notices if it hears one of them as it starts
		w.isolate(uncounted)
	}
	w.run(500)
	w.heal()
	if w.run(500); odd.applied.Index > end+2 && len(odd.Status().Members.Voters) != 5 {
		t.Errorf("it takes part with the voters %v", odd.Status().Members.Voters)
	}
	w.progress(w.machines[1:]...)
	clear(w.log)
	w.moveBack(odd, machine{})
	w.progress(w.machines...)
}
