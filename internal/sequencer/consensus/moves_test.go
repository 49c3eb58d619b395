package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// Every node has three machines, and moves among them with its disk. A minority at a time also returns to the disk that it left.
// Surveys and reports come again long after they were sent, stopped nodes are given up, and in every other run voters come and go.
func TestRandomMovesOfAllNodes(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, _, _ := withMemos(t, seed, 3+int(seed%3))
			changing, mayForget := seed%2 == 1, (len(w.machines)-1)/2
			if changing {
				mayForget = 1 // three voters stay
				w.add()
			}
			w.loss, w.delay = 0.1*w.rand.Float64(), 0.7*w.rand.Float64()
			at, left, forgot := map[*machine]int{}, map[*machine]*[3]machine{}, map[*machine]uint64{}
			for _, m := range w.machines {
				left[m] = new([3]machine)
			}
			var late []Message
			for range 200 {
				w.dropCaughtUp(forgot)
				m := w.machines[w.rand.IntN(len(w.machines))]
				switch fault := w.rand.IntN(24); {
				case m.Node == nil || fault <= 1:
					w.start(m)
				case fault == 2:
					m.Node = nil
				case fault <= 4:
					w.isolate(m)
				case fault == 5:
					w.cut[[2]uint64{m.id, uint64(1 + w.rand.IntN(len(w.machines)))}] = true
				case fault == 6:
					m.compact()
				case fault == 7:
					m.Resign()
				case fault <= 12:
					if w.rand.IntN(2) == 0 { // the same one, often, so that it returns while its vouchers still run
						m = w.machines[0]
					}
					left[m][at[m]] = machine{disk: m.disk, memo: m.memo}
					at[m] = (at[m] + 1 + w.rand.IntN(2)) % 3
					there := left[m][at[m]]
					if _, has := forgot[m]; w.rand.IntN(2) == 0 && (has || len(forgot) < mayForget) {
						forgot[m] = w.end
					} else {
						there.disk = m.disk
					}
					w.moveBack(m, there)
				case fault == 13 && len(late) > 0:
					w.flight = append(w.flight, late[w.rand.IntN(len(late))])
				case fault == 14 && len(forgot) == 0 && !changing:
					if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.Node == nil }); i >= 0 {
						_ = m.GiveUp([]uint64{w.machines[i].id}) // it may leave no majority
					}
				case fault <= 18 && changing:
					w.changeAtRandom(m)
				default:
					w.heal()
				}
				for range w.rand.IntN(1 << w.rand.IntN(9)) {
					w.run(1)
					if i := slices.IndexFunc(w.flight, func(m Message) bool { return m.Raft == nil }); i >= 0 {
						late = append(late, w.flight[i])
					}
				}
			}
			t.Log(w.end, "records,", w.counts)
		})
	}
}

// dropCaughtUp takes the machines that have forgotten, each with the log's end at that time.
func (w *world) dropCaughtUp(forgot map[*machine]uint64) {
	for m, end := range forgot {
		if m.Node != nil && m.continuity.settled && m.disk.State.GetCommit() > end {
			delete(forgot, m)
		}
	}
}
