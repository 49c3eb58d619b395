package consensus

import "testing"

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
