package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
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

// Those that keep running make a quorum with each one that restarts. In turn, all of them restart.
func TestRestartedProcessesGoOnWhileAMinorityIsDead(t *testing.T) {
	t.Parallel()
	for size := 2; size <= 7; size++ {
		for dead := 0; dead <= (size-1)/2; dead++ {
			for restarted := 1; restarted <= size-dead-size/2; restarted++ {
				w, leader, others := withMemos(t, 1, size)
				all := append(others, leader)
				for _, m := range all[:dead] {
					m.Node = nil
				}
				left := all[dead:]
				for range 2 * len(left) {
					for _, m := range left[:restarted] {
						w.start(m)
					}
					w.progress(left...)
					left = slices.Concat(left[1:], left[:1])
				}
			}
		}
	}
}

// They have the same disks and memos as if they had all run elsewhere meanwhile.
func TestProcessesThatAllRestartTogetherGoOn(t *testing.T) {
	known.Bug(t, 49).FailsWith("never happened: progress")
	w, _, others := withMemos(t, 1, 5)
	for _, m := range w.machines {
		if m.Node = nil; slices.Contains(others, m) {
			w.start(m)
		}
	}
	w.progress(others...)
}

// It has surveyed all, and the leader dies before it has caught up.
func TestAnIntactNodeDoesNotWaitForTheHolderOfItsFloor(t *testing.T) {
	w, leader, others := withMemos(t, 1, 3)
	w.quiet(5)
	w.start(others[0])
	w.isolate(leader)
	leader.Propose([]byte("never saved"))
	survey(others[0], leader, others[1])
	leader.Node = nil
	w.progress(others...)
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
			w.stall(forgetful)
			w.start(absent) // which must not make it vouch
			w.stall(forgetful)
			w.heal()
			w.progress(w.machines...)
		})
	}
}

// A survey of the life that wrote the memo arrives after those of a life elsewhere.
func TestALateSurveyDoesNotHideALifeElsewhere(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	mover, laggard := others[0], others[1]
	late := Message{From: mover.id, Survey: &protocol.Survey{Life: mover.recovery.life}}
	left := w.move(mover)
	w.isolate(laggard)
	w.progress(holder, mover)
	laggard.Step(late)
	w.part(holder)
	w.moveBack(mover, left)
	w.stall(mover)
}

// The laggard's new life counts the life elsewhere as its first, and so reaches the count that the memo expects.
func TestAPeerThatHasRestartedVouchesForNobody(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	mover, laggard := others[0], others[1]
	left := w.move(mover)
	if w.start(laggard); laggard.answers(holder).Steady {
		t.Error("it would vouch before it has recovered")
	}
	w.progress(w.machines...)
	w.run(5)
	w.isolate(laggard)
	w.progress(holder, mover)
	w.part(holder)
	w.moveBack(mover, left)
	w.stall(mover)
}

func (m *machine) answers(asker *machine) *protocol.Report {
	m.Step(Message{From: asker.id, Survey: &protocol.Survey{Life: asker.recovery.life}})
	return m.out.Messages[len(m.out.Messages)-1].Report
}

// The mover's own acknowledgement made a fourth voter, of which the laggard knows nothing.
func TestADiskWithAChangeUnderWayIsNotVouchedFor(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	mover, laggard, added := others[0], others[1], w.add()
	if _, err := holder.ProposeChange(pb.ConfChangeAddLearnerNode, added.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(w.machines...)
	w.isolate(laggard)
	end, err := holder.ProposeChange(pb.ConfChangeAddNode, added.id, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.serve(holder)
	for _, message := range w.flight {
		w.deliver(message)
	}
	w.flight, w.cut[[2]uint64{holder.id, mover.id}] = nil, true
	if w.quiet(3); holder.applied.Index < end.Index || mover.applied.Index >= end.Index {
		t.Fatal("setting up: the mover should have the change, and not know that it is committed")
	}
	w.part(laggard)
	left := w.move(mover)
	w.part(mover, laggard)
	w.moveBack(mover, left)
	w.stall(mover)
}

// The life at home was only paused, and runs for a moment after the one elsewhere.
func TestALifeThatWakesIsNotCountedAfresh(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	mover, laggard := others[0], others[1]
	paused := *mover
	w.move(mover)
	w.isolate(laggard)
	w.progress(holder, mover)
	w.part(holder)
	paused.tookPart, w.flight = mover.tookPart, nil
	*mover = paused
	survey(mover, laggard)
	w.serve(mover)
	w.start(mover)
	w.stall(mover)
}

// After a loss of power it has surveyed all, and is stopped before its disk has what it owes.
func TestALifeThatHasNotCaughtUpLeavesNoVouchers(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	forgetful, laggard := others[0], others[1]
	old := forgetful.disk
	w.isolate(laggard)
	w.progress(holder, forgetful)
	forgetful.disk, forgetful.memo, w.flight = old, nil, nil
	w.start(forgetful)
	survey(forgetful, holder, laggard)
	w.serve(forgetful)
	w.part(holder)
	w.start(forgetful)
	w.stall(forgetful)
}

// Its peers' votes can make a node lead before its own disk has the term.
func TestARestartedLeaderNeverLeadsItsTermAgain(t *testing.T) {
	w, leader, others := withMemos(t, 1, 3)
	heir, term := others[0], leader.Status().Term+1
	heir.Step(Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: &leader.id, Term: new(term - 1)}})
	heir.memo = heir.Output().Memo // and neither its write nor its messages have arrived yet
	w.authors[heir.memo] = heir.recovery.life
	w.start(heir)
	w.isolate(leader)
	w.until("it has been vouched for", func() bool { return heir.recovery.surveyed })
	if heir.recovery.abstain < term {
		t.Errorf("it may stand in term %d again", term)
	}
}

func TestAnIntactNodeDoesNotWaitForALearner(t *testing.T) {
	w, first, others := withMemos(t, 1, 2)
	never := w.add()
	never.Node = nil
	if _, err := first.ProposeChange(pb.ConfChangeAddLearnerNode, never.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(first, others[0])
	w.start(first)
	w.progress(first, others[0])

	first.memo, others[0].memo = nil, nil
	w.start(first)
	w.start(others[0])
	w.stall(first)
	for _, m := range w.machines[:2] {
		if err := m.GiveUp([]uint64{never.id}); err != nil {
			t.Fatal(err)
		}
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

// tormentWithMemos is torment where most starts are those of a process alone, and a node may move to a second machine
// and back, to find the disk and the memo that it left there. It ends with a minority dead, and the rest restarted in turn.
func tormentWithMemos(t *testing.T, seed uint64, allMove bool) *world {
	w := newWorld(t, seed, 3+int(seed%3))
	w.memos, w.loss, w.delay = true, 0.1*w.rand.Float64(), 0.9*w.rand.Float64()
	copies, forgot := map[*machine][]Stored{}, map[*machine]uint64{}
	mover, left := w.machines[0], map[*machine]machine{}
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
			if allMove {
				mover = m
			}
			mover.disk, mover.memo, left[mover] = left[mover].disk, left[mover].memo, machine{disk: mover.disk, memo: mover.memo}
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
	w.run(2 * surveyTicks)
	dead := (len(w.machines) - 1) / 2
	for _, m := range w.machines[:dead] {
		m.Node = nil
	}
	for _, m := range w.machines[dead:] {
		w.start(m)
		w.progress(w.machines[dead:]...)
	}
	return w
}

func TestRandomFaultsWithMemos(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tormentWithMemos(t, seed, false)
		})
	}
}

func TestRandomFaultsWhileAllMove(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tormentWithMemos(t, 3*seed+2, true) // five nodes, of which two may forget
		})
	}
}

// move restarts a node on another machine, with a copy of its disk. It returns what is left on the first one.
func (w *world) move(m *machine) machine {
	left := machine{disk: m.disk, memo: m.memo}
	m.memo = nil
	w.start(m)
	w.progress(m)
	return left
}

func (w *world) moveBack(m *machine, left machine) {
	m.disk, m.memo = left.disk, left.memo
	w.start(m)
}

// part leaves only the links within each side.
func (w *world) part(side ...*machine) {
	for _, a := range w.machines {
		for _, b := range w.machines {
			w.cut[[2]uint64{a.id, b.id}] = slices.Contains(side, a) != slices.Contains(side, b)
		}
	}
}

// The first to move has left a memo that knows nothing of the second one's move.
func TestAMemoThatWasLeftBehindVouchesForNobody(t *testing.T) {
	w, holder, others := withMemos(t, 1, 5)
	first, second, absent, laggard := others[0], others[1], others[2], others[3]
	w.isolate(absent)
	leftFirst := w.move(first)
	leftSecond := w.move(second)
	w.isolate(laggard)
	w.progress(holder, first, second)

	w.part(holder)
	w.moveBack(first, leftFirst)
	w.moveBack(second, leftSecond)
	w.stall(second)
	w.heal()
	w.progress(w.machines...)
}

// As above, but the first has caught up by the time that the second returns.
func TestAMemoThatWasLeftBehindIsNotKept(t *testing.T) {
	w, holder, others := withMemos(t, 1, 5)
	first, second, absent := others[0], others[1], others[2]
	w.isolate(absent)
	leftFirst := w.move(first)
	leftSecond := w.move(second)
	w.part(second)
	w.moveBack(first, leftFirst)
	w.progress(first, absent)
	w.part(first, absent)
	w.progress(holder, second)

	w.part(first, second, absent)
	w.moveBack(second, leftSecond)
	w.stall(second)
	w.heal()
	w.progress(w.machines...)
}

// Among four voters, a life elsewhere need not hear the one that makes a quorum with it among three.
func TestNobodyVouchesAcrossAChangeOfVoters(t *testing.T) {
	w, leader, others := withMemos(t, 1, 3)
	mover, laggard, added := others[0], others[1], w.add()
	if _, err := leader.ProposeChange(pb.ConfChangeAddLearnerNode, added.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(w.machines...)
	left := machine{disk: mover.disk, memo: mover.memo}
	mover.Node = nil
	end, err := leader.ProposeChange(pb.ConfChangeAddNode, added.id, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.serve(leader)
	for _, message := range w.flight {
		w.deliver(message)
	}
	w.flight, w.cut[[2]uint64{leader.id, laggard.id}] = nil, true // it has the change, and never hears that it is committed
	w.until("it is applied", func() bool { return leader.applied.Index >= end.Index })
	w.isolate(laggard)
	w.move(mover)

	w.part(mover, laggard)
	w.moveBack(mover, left)
	w.stall(mover)
	w.heal()
	w.progress(w.machines...)
}

// With two learners it may be one of three voters by now, and nobody can vouch for it.
func TestALoneVoterThatHasMovedWaitsForTwoLearners(t *testing.T) {
	w, first, _ := withMemos(t, 1, 1)
	change := func(kind pb.ConfChangeType) {
		for _, m := range w.machines[1:] {
			if _, err := first.ProposeChange(kind, m.id, nil); err != nil {
				t.Fatal(err)
			}
			w.progress(first, m)
		}
	}
	w.add()
	w.add()
	change(pb.ConfChangeAddLearnerNode)
	left := w.move(first)
	change(pb.ConfChangeAddNode)
	w.part(first)
	w.run(200)
	w.moveBack(first, left)
	if w.run(500); first.recovery.surveyed {
		t.Error("it went on alone")
	}
}

// Those that it would give up are the ones that were given votes after this disk was copied.
func TestADiskThatIsKnownToBeOldGivesUpNoLearner(t *testing.T) {
	w, first, _ := withMemos(t, 1, 1)
	added := w.add()
	if _, err := first.ProposeChange(pb.ConfChangeAddLearnerNode, added.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(w.machines...)
	old := first.disk
	w.progress(w.machines...)
	added.Node, first.disk = nil, old
	w.start(first)
	if first.GiveUp([]uint64{added.id}) == nil {
		t.Error("it was not refused")
	}
	w.stall(first)
}

// A survey among the voters after the change need not have met a quorum of those before it, so nobody vouches.
func TestRestartedProcessesGoOnAmidAChangeOfVoters(t *testing.T) {
	known.Bug(t, 49).FailsWith("never happened: progress")
	w, leader, others := withMemos(t, 1, 3)
	added := w.add()
	if _, err := leader.ProposeChange(pb.ConfChangeAddLearnerNode, added.id, nil); err != nil {
		t.Fatal(err)
	}
	w.progress(w.machines...)
	if _, err := leader.ProposeChange(pb.ConfChangeAddNode, added.id, nil); err != nil {
		t.Fatal(err)
	}
	w.serve(leader)
	leader.Node = nil
	w.tick() // the others save the change, and never hear that it is committed
	w.start(others[0])
	w.progress(added, others[0], others[1])
}

// Nothing is forgotten, and with the peer the restarted node has a quorum. But a peer that has restarted can't vouch.
func TestARestartedProcessGoesOnAfterItHasBeenAway(t *testing.T) {
	for _, meanwhile := range []string{"nothing happens", "the list of nodes changes", "a learner is added", "the peer restarts", "the peer fetches a snapshot"} {
		t.Run(meanwhile, func(t *testing.T) {
			if meanwhile == "the peer restarts" {
				known.Bug(t, 49).FailsWith("never happened: progress")
			}
			w, leader, others := withMemos(t, 1, 5)
			away, peer, rest := others[0], others[1], []*machine{leader, others[2], others[3]}
			w.isolate(away)
			switch meanwhile {
			case "the list of nodes changes":
				if _, err := leader.ProposeChange(pb.ConfChangeUpdateNode, 0, nil); err != nil {
					t.Fatal(err)
				}
			case "a learner is added":
				learner := w.add()
				learner.Node = nil
				if _, err := leader.ProposeChange(pb.ConfChangeAddLearnerNode, learner.id, nil); err != nil {
					t.Fatal(err)
				}
			case "the peer restarts":
				w.start(peer)
			case "the peer fetches a snapshot":
				w.isolate(peer)
				w.progress(rest...)
				w.quiet(5)
				for _, m := range rest {
					m.save(Stored{State: m.state})
					m.compact()
				}
				w.part(away)
			}
			w.progress(leader, peer)
			if fetched := peer.disk.Snapshot.GetMetadata().GetIndex() > 1; fetched != (meanwhile == "the peer fetches a snapshot") {
				t.Fatalf("the peer has fetched a snapshot: %v", fetched)
			}
			others[2].Node, others[3].Node = nil, nil
			w.start(away)
			w.heal()
			w.progress(leader, peer, away)
		})
	}
}

// While there were four voters, a life elsewhere did not need the laggard. Now there are the same three again.
func TestNobodyVouchesAcrossAChangeThatWasUndone(t *testing.T) {
	for _, bySnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("by a snapshot: ", bySnapshot), func(t *testing.T) {
			w, holder, others := withMemos(t, 1, 3)
			mover, laggard, added := others[0], others[1], w.add()
			change := func(kind pb.ConfChangeType, quorum ...*machine) {
				if _, err := holder.ProposeChange(kind, added.id, nil); err != nil {
					t.Fatal(err)
				}
				w.progress(quorum...)
			}
			change(pb.ConfChangeAddLearnerNode, w.machines...)
			left, late := machine{disk: mover.disk, memo: mover.memo}, Message{From: mover.id, Survey: &protocol.Survey{Life: mover.recovery.life}}
			if bySnapshot {
				w.isolate(laggard)
				change(pb.ConfChangeAddNode, holder, mover, added)
			} else {
				mover.Node = nil
				change(pb.ConfChangeAddNode, holder, laggard, added)
				w.isolate(laggard)
			}
			w.move(mover)
			change(pb.ConfChangeRemoveNode, holder, mover)
			if added.Node = nil; bySnapshot {
				for range 5 {
					w.tick()
				}
				w.quiet(5)
				holder.save(Stored{State: holder.state})
				holder.compact()
			}
			w.cut[[2]uint64{holder.id, laggard.id}], w.cut[[2]uint64{laggard.id, holder.id}] = false, false
			w.progress(holder, laggard)
			if fetched := laggard.disk.Snapshot.GetMetadata().GetIndex() > 1; fetched != bySnapshot {
				t.Fatalf("the laggard has fetched a snapshot: %v", fetched)
			}
			laggard.Step(late)
			w.isolate(laggard)
			w.progress(holder, mover)

			w.part(mover, laggard)
			w.moveBack(mover, left)
			w.stall(mover)
			w.heal()
			w.progress(holder, mover, laggard)
		})
	}
}
