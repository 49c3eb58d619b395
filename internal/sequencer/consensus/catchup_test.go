package consensus

import "testing"

const backlogRecords, backlogRecordBytes = 100, 100 << 10

// leaveBehind returns a leader of three, a follower that is cut off and lacks many large records, and the other follower.
func leaveBehind(t *testing.T) (w *world, leader, behind, other *machine) {
	w = newWorld(t, 1, 3)
	leader, others := w.roles()
	for range heartbeatTicks { // so that it lacks no small record
		w.tick()
	}
	w.isolate(others[0])
	for range backlogRecords {
		if _, err := leader.Propose(make([]byte, backlogRecordBytes)); err != nil {
			t.Fatal(err)
		}
		w.tick()
	}
	return w, leader, others[0], others[1]
}

func TestAFollowerThatReturnsGetsItsBacklogBitByBit(t *testing.T) {
	w, leader, behind, _ := leaveBehind(t)
	w.heal()
	for ticks := 0; behind.applied.Index < leader.applied.Index; ticks++ {
		clear(w.sent)
		w.tick()
		if sent := w.sent[[2]uint64{leader.id, behind.id}] * backlogRecordBytes; sent > 2*gainBytes+appendBytes { // the end of one share, and all of the next
			t.Fatalf("the leader sends %d bytes in one tick", sent)
		}
		if ticks > backlogRecords*backlogRecordBytes/gainBytes+2*heartbeatTicks {
			t.Fatalf("after %d ticks the follower has %d of %d records", ticks, behind.applied.Index, leader.applied.Index)
		}
	}
}

func TestAFollowerCatchesUpHoweverFastTheLogGrows(t *testing.T) {
	w, leader, behind, _ := leaveBehind(t)
	w.heal()
	for ticks := 0; behind.applied.Index+2 < leader.applied.Index; ticks++ {
		if _, err := leader.Propose(make([]byte, 2*gainBytes)); err != nil || ticks > backlogRecords {
			t.Fatalf("after %d ticks the follower has %d of %d records: %v", ticks, behind.applied.Index, leader.applied.Index, err)
		}
		w.tick()
	}
}

func TestAFollowerThatTheQuorumNeedsGetsItsBacklogAtOnce(t *testing.T) {
	w, _, behind, other := leaveBehind(t)
	w.heal()
	w.isolate(other)
	if took := w.progress(behind); took > stalledTicks+2*heartbeatTicks {
		t.Errorf("the log goes on after %d ticks", took)
	}
}
