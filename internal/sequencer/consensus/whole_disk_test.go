package consensus

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
)

func TestGivingUpOnceTheRightDiskIsBack(t *testing.T) {
	for _, mistake := range []string{"an old disk", "an empty disk"} {
		t.Run(mistake, func(t *testing.T) {
			w, gone, left := withMemos(t, 1, 3)
			m, wrong := left[0], Stored{}
			oldest := m.disk
			if mistake == "an old disk" {
				wrong = oldest
			}
			w.progress(w.machines...)
			older := m.disk
			gone.Node = nil
			w.progress(left...)
			right := m.disk
			for _, m.disk = range []Stored{wrong, wrong, older, oldest} {
				w.start(m)
				if w.stall(m); m.GiveUp([]uint64{gone.id}) == nil {
					t.Fatal("a disk that has forgotten was taken")
				}
			}
			m.disk = right
			w.start(m)
			w.stall(m) // no life inherits vouchers
			if err := m.GiveUp([]uint64{gone.id}); err != nil {
				t.Fatal(err)
			}
			w.progress(left...)
		})
	}
}

// Once it has ended its survey, the life on the old disk may have made promises that the other disk lacks.
func TestADiskIsOldOnceALifeOnAnotherHasTakenPart(t *testing.T) {
	w, leader, others := withMemos(t, 1, 3)
	m, old := others[0], others[0].disk
	w.progress(w.machines...)
	newer := m.disk
	m.disk, w.flight = old, nil
	w.start(m)
	survey(m, leader, others[1])
	if w.serve(m); !m.recovery.surveyed || m.continuity.settled {
		t.Fatal("setting up: it should have ended its survey, and not have caught up")
	}
	m.disk, leader.Node = newer, nil
	w.start(m)
	if w.stall(m); m.GiveUp([]uint64{leader.id}) == nil {
		t.Error("it was not refused")
	}
}

// restartAfter kills a node once some of its writes are on the disk, of which it has not been told.
func (w *world) restartAfter(m *machine, writes int) {
	for _, write := range m.unsaved[:writes] {
		m.save(write.Stored)
	}
	w.start(m)
}

func TestAKillAmidReplacingRecordsLeavesAWholeDisk(t *testing.T) {
	for _, by := range []string{"records", "a snapshot"} {
		for _, disk := range []string{"has the write", "lacks the write", "is old"} {
			t.Run(by+", and the disk "+disk, func(t *testing.T) {
				w, m, others := withMemos(t, 1, 3)
				w.quiet(5)
				old := m.disk
				w.isolate(m)
				for range 1000 {
					m.Propose([]byte("never saved by a quorum"))
				}
				w.progress(others...)
				if w.quiet(5); by == "a snapshot" {
					for _, other := range others {
						other.save(Stored{State: other.state})
						other.compact()
					}
				}
				w.heal()
				replaces := func() bool {
					return len(m.unsaved) > 0 && (m.unsaved[0].Snapshot != nil || len(m.unsaved[0].Entries) > 0)
				}
				for step := 0; !replaces(); step++ {
					if step > 1000 {
						t.Fatal("setting up: its records were never replaced")
					}
					for _, each := range w.machines {
						each.Tick()
						w.serve(each)
					}
					flight := w.flight
					w.flight = nil
					for _, message := range flight {
						w.deliver(message)
					}
				}
				if (m.unsaved[0].Snapshot != nil) != (by == "a snapshot") {
					t.Fatal("setting up: the wrong kind of write")
				}
				others[0].Node, w.flight = nil, nil
				switch disk {
				case "has the write":
					w.restartAfter(m, 1)
				case "lacks the write":
					w.restartAfter(m, 0)
				default:
					m.disk = old
					w.start(m)
					if w.stall(m); !m.continuity.Forgot {
						t.Error("it is not known to be old")
					}
					return
				}
				if m.continuity.Forgot {
					t.Fatal("it is taken for old")
				}
				w.progress(m, others[1])
			})
		}
	}
}

// Leaders are cut off, and nodes are killed amid their writes. The first node also gets other copies of its disk.
func TestRandomKillsAmidWrites(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, _, _ := withMemos(t, seed, 3+2*int(seed%2))
			w.loss, w.delay = 0.1*w.rand.Float64(), 0.8*w.rand.Float64()
			forgetful, copies := w.machines[0], []Stored{{}}
			for range 150 {
				copies = append(copies, forgetful.disk)
				switch m, fault := w.machines[w.rand.IntN(len(w.machines))], w.rand.IntN(8); {
				case fault <= 2:
					w.heal()
					w.isolate(m)
				case fault == 3:
					m.compact()
				case fault == 4:
					forgetful.disk = copies[max(0, len(copies)-1-w.rand.IntN(5))]
					w.start(forgetful)
				default:
					w.heal()
				}
				for range w.rand.IntN(1 << w.rand.IntN(9)) {
					w.run(1)
					for _, m := range w.machines {
						if len(m.continuity.Instead) == 0 || w.rand.IntN(3) > 0 {
							continue
						}
						w.counts["kills"]++
						if w.restartAfter(m, w.rand.IntN(len(m.unsaved)+1)); m != forgetful && m.continuity.Forgot {
							t.Fatalf("node %d takes its whole disk for old", m.id)
						}
					}
				}
			}
			w.heal()
			w.loss, w.delay = 0, 0
			w.progress(w.machines...)
			t.Log(w.end, "records,", w.counts)
		})
	}
}

// A learner is no part of a quorum of the voters. Elsewhere it has been given a vote, and the one voter that would vouch knows nothing of that.
func TestALearnerIsNotVouchedFor(t *testing.T) {
	w, holder, others := withMemos(t, 1, 3)
	laggard, mover := others[0], w.add()
	change := func(kind pb.ConfChangeType, quorum ...*machine) {
		if _, err := holder.ProposeChange(kind, mover.id, nil); err != nil {
			t.Fatal(err)
		}
		w.progress(quorum...)
	}
	change(pb.ConfChangeAddLearnerNode, w.machines...)
	w.run(5)
	w.isolate(laggard)
	left := w.move(mover)
	change(pb.ConfChangeAddNode, holder, others[1], mover)
	w.part(mover, laggard)
	w.moveBack(mover, left)
	w.stall(mover)
	w.heal()
	w.progress(w.machines...)
}

// strand leaves the leader with records that are never committed, and has another lead. It returns a copy of its disk.
func (w *world) strand(leader *machine, others []*machine) Stored {
	w.isolate(leader)
	w.run(20)
	w.progress(others...)
	w.heal()
	return leader.disk
}

// The machine's memo has the end of a disk whose last records were replaced afterwards.
func TestADiskWhoseEndWasReplacedIsNotTakenForOld(t *testing.T) {
	for _, how := range []string{"the old copy was tried after a loss of power", "and the right disk was still catching up", "it has been on another machine"} {
		t.Run(how, func(t *testing.T) {
			w, m, others := withMemos(t, 1, 3)
			oldest := m.disk
			stranded, memo := w.strand(m, others), m.memo
			w.progress(w.machines...)
			right, gone, left := m.disk, others[0], others[1]
			gone.Node = nil
			refused := func(disks ...Stored) {
				t.Helper()
				for _, m.disk = range disks {
					w.start(m)
					if w.stall(m); m.GiveUp([]uint64{gone.id}) == nil {
						t.Fatal("a disk that has forgotten was taken")
					}
				}
			}
			if m.memo = memo; how != "it has been on another machine" {
				m.disk, m.memo = stranded, nil
				w.start(m)
				w.stall(m)
			}
			refused(oldest, Stored{})
			if how == "and the right disk was still catching up" { // so it has only the new leader's term, and none of its records
				right.Entries = slices.DeleteFunc(slices.Clone(right.Entries), func(e *pb.Entry) bool { return e.GetTerm() > memo.End.Term })
				right.State = &pb.HardState{Term: right.State.Term, Commit: stranded.State.Commit}
			}
			m.disk = right
			w.start(m)
			if w.stall(m); m.continuity.Forgot {
				t.Fatal("the right disk is taken for old")
			}
			if how != "and the right disk was still catching up" {
				refused(stranded, oldest)
			}
			m.disk = right
			w.start(m)
			w.stall(m)
			if err := m.GiveUp([]uint64{gone.id}); err != nil {
				t.Fatal(err)
			}
			w.progress(m, left)
		})
	}
}

// The old disk has heard of a later term elsewhere, and has none of the records that it lacked.
func TestALaterTermAloneDoesNotExcuseAnOldDisk(t *testing.T) {
	w, gone, left := withMemos(t, 1, 3)
	m, old := left[0], left[0].disk
	w.progress(w.machines...)
	old.State = &pb.HardState{Term: new(m.Status().Term + 1), Commit: old.State.Commit}
	gone.Node, m.disk = nil, old
	for range 2 {
		w.start(m)
		if w.stall(m); m.GiveUp([]uint64{gone.id}) == nil {
			t.Fatal("it was not refused")
		}
	}
}

// A disk's last record has a later term than the memo's. But that record was replaced, and the memo's committed, in a still later term.
func TestALaterRecordThatWasReplacedDoesNotExcuseAnOldDisk(t *testing.T) {
	w, m, others := withMemos(t, 1, 3)
	stranded, end := w.strand(m, others), m.last()
	w.progress(w.machines...)
	others[0].Node = nil
	m.disk, m.memo = stranded, &Memo{Term: end.Term + 1, End: protocol.LogEnd{Term: end.Term - 1, Index: end.Index}}
	for range 2 {
		w.start(m)
		if w.stall(m); m.GiveUp([]uint64{others[0].id}) == nil {
			t.Fatal("it was not refused")
		}
	}
}
