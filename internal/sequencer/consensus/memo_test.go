package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// withMemos returns a settled world whose machines keep their memos.
func withMemos(t *testing.T, seed uint64, size int) (w *world, leader *machine, others []*machine) {
	w = newWorld(t, seed, size)
	w.memos = true
	leader, others = w.roles()
	w.run(5)
	return w, leader, others
}

// stall demands that the machines commit nothing, and that one of them still waits to hear from others.
func (w *world) stall(waiting *machine) {
	w.t.Helper()
	w.run(50)
	end := w.end
	if w.run(500); w.end != end || waiting.Status().Unheard == nil {
		w.t.Fatalf("the log went from %d to %d, and node %d has %+v", end, w.end, waiting.id, waiting.Status())
	}
}

func TestAMajorityOfRestartedProcessesGoesOn(t *testing.T) {
	for size := 1; size <= 5; size++ {
		for dead := 0; dead <= (size-1)/2; dead++ {
			for restarted := 1; restarted <= size-dead; restarted++ {
				w, leader, others := withMemos(t, 1, size)
				all := append(others, leader)
				for range 3 {
					for _, m := range all[:dead] {
						m.Node = nil
					}
					for _, m := range all[dead : dead+restarted] {
						w.start(m)
					}
					w.progress(all[dead:]...)
					slices.Reverse(all[dead:])
				}
			}
		}
	}
}

// In each case the only other holder of some records is cut off, and the third node lacks them.
func TestAMemoProvesNothingOfADiskThatHasForgotten(t *testing.T) {
	for _, how := range []string{"an old disk", "an empty disk", "a lost record", "twice", "back from another machine"} {
		t.Run(how, func(t *testing.T) {
			w, holder, others := withMemos(t, 1, 3)
			forgetful, absent := others[0], others[1]
			old, oldMemo := forgetful.disk, forgetful.memo
			if how == "back from another machine" {
				forgetful.memo = nil
				w.start(forgetful)
				w.progress(w.machines...)
			}
			w.isolate(absent)
			w.progress(holder, forgetful)
			w.heal()
			w.isolate(holder)
			switch forgetful.Node = nil; how {
			case "an empty disk":
				forgetful.disk = Stored{}
			case "a lost record":
				d := &forgetful.disk
				d.Entries = d.Entries[:len(d.Entries)-1]
				d.State = &pb.HardState{Term: d.State.Term, Vote: d.State.Vote, Commit: old.State.Commit}
			case "back from another machine":
				forgetful.disk, forgetful.memo = old, oldMemo
			default:
				forgetful.disk = old
			}
			if w.start(forgetful); how == "twice" {
				w.run(10)
				w.start(forgetful)
			}
			w.start(absent) // which must not make it vouch
			w.stall(forgetful)
			w.heal()
			w.progress(w.machines...)
		})
	}
}

func TestALateAnnouncementOfAnEarlierLifeIsIgnored(t *testing.T) {
	w, peer, others := withMemos(t, 1, 3)
	mover := others[0]
	late := Message{From: mover.id, Report: mover.report(peer.id)}
	mover.memo = nil
	w.start(mover)
	w.progress(w.machines...)
	w.run(5)
	peer.Step(late)
	if got := peer.continuity.Peers[mover.id]; got != mover.continuity.Lineage || got == late.Report.Lineage {
		t.Errorf("the peer vouches for %x; the lineage was %x, and is %x", got, late.Report.Lineage, mover.continuity.Lineage)
	}
}

// Its peers' votes can make a node lead before its own disk has the term.
func TestARestartedLeaderNeverLeadsItsTermAgain(t *testing.T) {
	w, leader, others := withMemos(t, 1, 3)
	heir, term := others[0], leader.Status().Term+1
	heir.Step(Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &leader.id, Term: new(term - 1)}})
	heir.memo = heir.Output().Memo // and neither its write nor its messages have arrived yet
	w.start(heir)
	w.isolate(leader)
	w.until("it has been vouched for", func() bool { return heir.recovery.surveyed })
	if heir.recovery.abstain < term {
		t.Errorf("it may stand in term %d again", term)
	}
}

func TestAnIntactNodeDoesNotWaitForALearner(t *testing.T) {
	w, first, _ := withMemos(t, 1, 1)
	never := w.add()
	never.Node = nil
	end, err := first.ProposeChange(pb.ConfChangeAddLearnerNode, never.id, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.until("it is applied", func() bool { return first.applied.Index >= end.Index })
	w.start(first)
	w.progress(first)

	first.memo = nil
	w.start(first)
	w.stall(first)
	if err := first.GiveUp([]uint64{never.id}); err != nil {
		t.Fatal(err)
	}
	w.progress(first)
}

func TestGivingUpAfterALossOfPower(t *testing.T) {
	for _, c := range []struct {
		size, gone, wiped int
		works             bool
	}{{3, 1, 0, true}, {5, 1, 0, true}, {5, 2, 0, true}, {5, 1, 1, true}, {3, 1, 1, false}, {3, 2, 0, false}, {5, 2, 1, false}, {4, 2, 0, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, leader, others := withMemos(t, 1, c.size)
			all := append([]*machine{leader}, others...)
			var gone []uint64
			for i, m := range all {
				if m.Node, m.memo = nil, nil; i < c.gone {
					gone = append(gone, m.id)
					continue
				}
				if i < c.gone+c.wiped {
					m.disk = Stored{}
				}
				w.start(m)
			}
			left := all[c.gone:]
			w.stall(left[0])
			for _, m := range left {
				if err := m.GiveUp(gone); (err == nil) != c.works {
					t.Fatalf("node %d: %v", m.id, err)
				}
			}
			if c.works {
				w.progress(left...)
			} else {
				w.stall(left[0])
			}
		})
	}
}

// tormentWithMemos is torment where most starts are those of a process alone, and a node may move to a
// second machine and back, to find the disk and the memo that it left there. It ends with a minority dead.
func tormentWithMemos(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 3+int(seed%3))
	w.memos, w.loss, w.delay = true, 0.1*w.rand.Float64(), 0.9*w.rand.Float64()
	copies, forgot := map[*machine][]Stored{}, map[*machine]uint64{}
	mover, left := w.machines[0], machine{}
	for range 150 {
		for m, end := range forgot {
			if m.Node != nil && m.Status().Recovered && m.disk.State.GetCommit() > end {
				delete(forgot, m)
			}
		}
		m := w.machines[w.rand.IntN(len(w.machines))]
		copies[m] = append(copies[m], m.disk)
		mayForget := len(forgot) < (len(w.machines)-1)/2
		switch fault := w.rand.IntN(16); {
		case m.Node == nil || fault <= 2:
			w.start(m)
		case fault == 3:
			m.Node = nil
		case fault == 4:
			m.Node, m.memo = nil, nil
		case fault == 5:
			w.isolate(m)
		case fault == 6:
			w.cut[[2]uint64{m.id, uint64(1 + w.rand.IntN(len(w.machines)))}] = true
		case fault == 7:
			m.compact()
		case fault == 8:
			m.Resign()
		case fault <= 10 && mayForget:
			m.disk, forgot[m] = copies[m][w.rand.IntN(len(copies[m]))], w.end
			w.start(m)
		case fault <= 12 && mayForget:
			mover.disk, mover.memo, left.disk, left.memo = left.disk, left.memo, mover.disk, mover.memo
			forgot[mover] = w.end
			w.start(mover)
		default:
			w.heal()
		}
		w.run(w.rand.IntN(1 << w.rand.IntN(9)))
	}
	w.heal()
	w.loss, w.delay = 0, 0
	for _, m := range w.machines {
		if m.Node == nil {
			w.start(m)
		}
	}
	w.progress(w.machines...)
	w.run(2 * announceTicks)
	dead := (len(w.machines) - 1) / 2
	for i, m := range w.machines {
		if m.Node = nil; i >= dead {
			w.start(m)
		}
	}
	w.progress(w.machines[dead:]...)
	return w
}

func TestRandomFaultsWithMemos(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tormentWithMemos(t, seed)
		})
	}
}
