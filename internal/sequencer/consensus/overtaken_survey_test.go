package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// tickAllBut is a tick in which one machine's disk does not finish its writes.
func tickAllBut(w *world, slow *machine, ticks int) {
	for range ticks {
		for _, m := range w.machines {
			if m.Node != nil {
				m.Tick()
			}
		}
		for range 3 {
			for _, m := range w.machines {
				if m == slow {
					waiting := m.unsaved
					m.unsaved = nil
					w.serve(m)
					m.unsaved = append(waiting, m.unsaved...)
				} else if m.Node != nil {
					w.serve(m)
				}
			}
			flight := w.flight
			w.flight = nil
			for _, message := range flight {
				w.deliver(message)
			}
		}
	}
}

func cutFrom(w *world, cut bool, a *machine, others ...*machine) {
	for _, b := range others {
		w.cut[[2]uint64{a.id, b.id}], w.cut[[2]uint64{b.id, a.id}] = cut, cut
	}
}

// Two disks of five forget, which is a minority. The survey joins reports of different times, and so
// misses a record that was committed between them. The world fails the test if that record is replaced.
func TestASurveyMissesNoRecordCommittedMeanwhile(t *testing.T) {
	w := newWorld(t, 1, 5)
	leader, others := w.roles()
	a, b, holder, d := others[0], others[1], others[2], others[3]
	for range 5 {
		w.tick()
	}
	oldA, oldB := a.disk, b.disk

	// Only a and b get the record at first, and the leader's own sync is slow. So it is one short of a quorum.
	cutFrom(w, true, leader, holder, d)
	record, err := leader.Propose([]byte("saved"))
	if err != nil {
		t.Fatal(err)
	}
	tickAllBut(w, leader, 2)

	// Both come back with old disks. They hear everybody but the leader, and nobody has the record.
	cutFrom(w, true, leader, a, b)
	a.disk, b.disk = oldA, oldB
	w.start(a)
	w.start(b)
	tickAllBut(w, leader, 2)

	// Now a third follower gets it. With the two earlier acknowledgements that is a quorum, and the client is told.
	cutFrom(w, true, holder, a, b)
	cutFrom(w, false, leader, holder)
	tickAllBut(w, leader, 10)
	if leader.applied.LogEnd != record {
		t.Fatal("setting up: the record was not committed")
	}

	// The leader loses power before its own sync has ended. The holder is paused, with the record on its disk.
	thaw := freeze(holder)
	w.start(leader)
	w.heal()
	w.run(300)
	thaw()
	w.progress(w.machines...)
}

// growByOne adds a voter.
func growByOne(w *world, leader *machine) *machine {
	fresh := w.add()
	for _, kind := range []pb.ConfChangeType{pb.ConfChangeAddLearnerNode, pb.ConfChangeAddNode} {
		w.until("a change is proposed", func() bool { _, err := leader.ProposeChange(kind, fresh.id, nil); return err == nil })
		w.progress(leader, fresh)
	}
	w.seeds = append(slices.Clone(w.seeds), fresh.id) // every cluster file is brought up to date
	return fresh
}

// Three sequencers become five while one of the three is cut off. Then two of the five disks go back to before that.
// They survey only the three voters that those disks name, although their Seeds name all five.
func TestOldDisksFromBeforeGrowthToFiveLoseNothing(t *testing.T) {
	w := newWorld(t, 1, 3)
	leader, others := w.roles()
	follower, absent := others[0], others[1]
	thawAbsent := freeze(absent)
	oldLeader, oldFollower := leader.disk, follower.disk
	fourth := growByOne(w, leader)
	fifth := growByOne(w, leader)
	w.progress(leader, follower, fourth, fifth)

	thawFourth, thawFifth := freeze(fourth), freeze(fifth)
	leader.disk, follower.disk, w.flight = oldLeader, oldFollower, nil
	w.start(leader)
	w.start(follower)
	thawAbsent()
	w.run(300) // the world fails the test if they commit anything of their own
	thawFourth()
	thawFifth()
	w.progress(w.machines...)
}
