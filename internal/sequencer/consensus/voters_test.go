package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// quiet lets what is under way arrive, and proposes nothing.
func (w *world) quiet(ticks int) {
	for range ticks {
		w.tick()
	}
}

// Only the mover knew that a fourth voter had been removed. Elsewhere, on an empty disk, it would survey two of the four, and miss the laggard.
func TestASurveyDoesNotRelyOnALeaderThatIsChangingTheVoters(t *testing.T) {
	w, mover, others := withMemos(t, 1, 4)
	holder, removed, laggard := others[0], others[1], others[2]
	w.isolate(laggard)
	end, err := mover.ProposeChange(pb.ConfChangeRemoveNode, removed.id, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.serve(mover)
	for _, message := range w.flight {
		w.deliver(message)
	}
	w.flight, w.cut[[2]uint64{mover.id, holder.id}], w.cut[[2]uint64{mover.id, removed.id}] = nil, true, true
	w.quiet(3)
	if mover.applied.Index < end.Index || holder.applied.Index >= end.Index {
		t.Fatal("setting up: the mover alone should know of the removal")
	}
	left := machine{disk: mover.disk, memo: mover.memo}
	mover.Node, w.flight = nil, nil

	// The laggard votes, and is cut off again before it gets a record.
	w.heal()
	holder.Step(Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &mover.id, Term: new(holder.Status().Term)}})
	for holder.Status().Leader != holder.id {
		for _, m := range others {
			w.serve(m)
		}
		flight := w.flight
		w.flight = nil
		for _, message := range flight {
			w.deliver(message)
		}
	}
	w.isolate(laggard)
	mover.disk, mover.memo = Stored{}, nil
	w.start(mover)
	w.run(200)

	w.part(mover, laggard)
	w.moveBack(mover, left)
	w.run(500) // the world fails the test if the two replace a committed record
	w.heal()
	w.progress(holder, mover, laggard)
}

// The laggard's word was no quorum among the four voters of the mover's disk. It is none either once that has caught up to a removal.
func TestAVoucherDoesNotCountAmongLaterVoters(t *testing.T) {
	w, holder, others := withMemos(t, 1, 4)
	mover, removed, laggard := others[0], others[1], others[2]
	w.isolate(laggard)
	left := w.move(mover)
	if _, err := holder.ProposeChange(pb.ConfChangeRemoveNode, removed.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(holder, mover)
	removed.Node = nil
	w.quiet(5)
	last, _ := holder.Propose([]byte("saved by two"))
	w.serve(holder)
	w.serve(holder)
	holder.compact()
	if w.quiet(5); w.end != last.Index || holder.disk.State.GetCommit() != last.Index-1 {
		t.Fatal("setting up: the holder's disk should not say that its last record is committed")
	}

	w.flight, w.seeds = nil, holder.members.Voters
	w.start(holder)
	w.moveBack(mover, left)
	survey(holder, mover, laggard)
	w.cut[[2]uint64{mover.id, laggard.id}], w.cut[[2]uint64{laggard.id, mover.id}] = false, false
	for i := 0; mover.last().Index < last.Index-1; i++ { // it gets the snapshot, and not the record after that
		if i > 2000 {
			t.Fatal("setting up: no snapshot came")
		}
		holder.Tick()
		mover.Tick()
		w.serve(holder)
		w.serve(mover)
		w.serve(laggard)
		flight := w.flight
		w.flight = nil
		for _, message := range flight {
			w.deliver(message)
		}
	}
	w.flight = nil
	w.part(mover, laggard)
	w.run(500) // the world fails the test if the two replace that record
	w.heal()
	w.progress(holder, mover, laggard)
}

// One node moves among three machines, with its disk or to what is there, while voters come and go. No other disk is ever old.
func TestRandomMovesWhileVotersChange(t *testing.T) { moveAtRandom(t, (*world).changeAtRandom, false) }

// The disk that it finds may be any that it has had, on any machine.
func TestRandomMovesToCopiesFromOtherMachines(t *testing.T) {
	moveAtRandom(t, (*world).changeAtRandom, true)
}

// Changes that leave the voters alone come between the others. They must hide none.
func TestRandomMovesWhileTheListOfNodesChanges(t *testing.T) {
	moveAtRandom(t, func(w *world, m *machine) {
		if w.rand.IntN(2) == 0 {
			w.changeAtRandom(m)
			return
		}
		for _, leader := range w.machines {
			if leader.Node != nil {
				_, _ = leader.ProposeChange(pb.ConfChangeUpdateNode, 0, nil) // it may not lead
			}
		}
	}, false)
}

func moveAtRandom(t *testing.T, change func(*world, *machine), mixes bool) {
	t.Parallel()
	for seed := uint64(20); seed < 20+*seeds/15; seed++ { // 23 showed bug 139
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, _, _ := withMemos(t, seed, 3+int(seed%3))
			for len(w.machines) < 6 {
				w.add()
			}
			w.loss, w.delay = 0.1*w.rand.Float64(), 0.7*w.rand.Float64()
			mover, at, left := w.machines[0], 0, [3]machine{}
			var copies []Stored
			for range 300 {
				copies = append(copies, mover.disk)
				m := w.machines[w.rand.IntN(len(w.machines))]
				switch fault := w.rand.IntN(20); {
				case m.Node == nil || fault == 0:
					w.start(m)
				case fault == 1:
					m.Node = nil
				case fault == 2:
					w.isolate(m)
				case fault <= 4:
					w.cut[[2]uint64{m.id, uint64(1 + w.rand.IntN(len(w.machines)))}] = true
				case fault <= 6:
					for _, m := range w.machines {
						if m.Node != nil {
							m.compact()
						}
					}
				case fault == 7:
					m.Resign()
				case fault <= 10:
					left[at] = machine{disk: mover.disk, memo: mover.memo}
					at = (at + 1 + w.rand.IntN(2)) % 3
					if w.rand.IntN(3) == 0 {
						left[at].disk = mover.disk
					} else if mixes {
						left[at].disk = copies[len(copies)-1-w.rand.IntN(min(len(copies), 6))]
					}
					w.moveBack(mover, left[at])
				case fault <= 16:
					change(w, m)
				default:
					w.heal()
				}
				for range w.rand.IntN(1 << w.rand.IntN(9)) {
					snapshot := m.disk.Snapshot
					w.run(1)
					if m.disk.Snapshot != snapshot && w.rand.IntN(2) == 0 {
						w.start(m)
					}
				}
			}
			t.Log(w.end, "records,", w.counts)
		})
	}
}

// changeAtRandom has each leader propose to add, promote or remove m. At least three voters stay, and one who is removed may come again.
func (w *world) changeAtRandom(m *machine) {
	for _, leader := range w.machines {
		if leader.Node == nil || !leader.Leading() {
			continue
		}
		kind := pb.ConfChangeAddLearnerNode
		if slices.Contains(leader.members.Learners, m.id) {
			kind = pb.ConfChangeAddNode
		} else if slices.Contains(leader.members.Voters, m.id) {
			if kind = pb.ConfChangeRemoveNode; len(leader.members.Voters) <= 3 || m.id == 1 {
				continue
			}
		}
		if _, err := leader.ProposeChange(kind, m.id, nil); err == nil {
			w.counts["changes"]++
		}
	}
}

// The laggard runs elsewhere only long enough to answer the mover's survey, so the disk that it returns to lacks nothing.
func TestALaggardThatAnsweredFromElsewhereVouchesForNobody(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	mover, laggard := others[0], others[1]
	leftMover, leftLaggard := machine{disk: mover.disk, memo: mover.memo}, machine{disk: laggard.disk, memo: laggard.memo}
	w.flight, w.cut[[2]uint64{laggard.id, holder.id}], w.cut[[2]uint64{holder.id, laggard.id}] = nil, true, true
	mover.memo, laggard.memo = nil, nil
	w.start(mover)
	w.start(laggard)
	w.progress(holder, mover)
	if laggard.recovery.surveyed {
		t.Fatal("setting up: the laggard has taken part")
	}

	w.flight = nil
	w.part(holder)
	w.moveBack(laggard, leftLaggard)
	w.moveBack(mover, leftMover)
	w.stall(mover)
}

// The mover runs elsewhere among four voters, and does not need the laggard. One is removed, and its disk is copied. That copy
// then meets the first machine's memo: it has the memo's record, and three voters, of whom the laggard has counted no life.
func TestAMemoProvesNothingOfALaterDiskWithOtherVoters(t *testing.T) {
	w, holder, others := withMemos(t, 1, 4)
	mover, removed, laggard := others[0], others[1], others[2]
	w.isolate(laggard)
	left := w.move(mover)
	if _, err := holder.ProposeChange(pb.ConfChangeRemoveNode, removed.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(holder, mover)
	left.disk, removed.Node = mover.disk, nil
	w.progress(holder, mover)

	w.flight = nil
	w.part(mover, laggard)
	w.moveBack(mover, left)
	w.stall(mover)
	w.heal()
	w.progress(holder, mover, laggard)
}

// The disk may come back from elsewhere with that change committed, and would then seem to have the memo's voters.
func TestAMemoNamesNoVouchersAmidAChangeOfVoters(t *testing.T) {
	w, leader, others := withMemos(t, 1, 4)
	w.isolate(others[0])
	w.isolate(others[1])
	if _, err := leader.ProposeChange(pb.ConfChangeRemoveNode, others[0].id, nil); err != nil {
		t.Fatal(err)
	}
	if w.quiet(2); leader.memo.Vouchers != nil || others[2].memo.Vouchers != nil {
		t.Errorf("the memos are %+v and %+v", leader.memo, others[2].memo)
	}
	w.heal()
	if w.progress(leader, others[1], others[2]); leader.memo.Vouchers == nil {
		t.Error("the vouchers did not come back")
	}
}
