package host

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestWhatACrashCanLoseIsBoundedInTimeAndInResults(t *testing.T) {
	for _, c := range []struct {
		what     string
		perRound []uint64 // results
		want     []int    // the rounds with a sync, counted from 1
	}{
		{"idle", make([]uint64, 13), []int{12}},
		{"quiet", slices.Repeat([]uint64{500}, 13), []int{6, 12}},
		{"fairly busy", slices.Repeat([]uint64{syncResults / 2}, 5), []int{2, 4}},
		{"busy", slices.Repeat([]uint64{syncResults}, 3), []int{1, 2, 3}},
		{"the load stops", []uint64{500, 500, 0, 0, 0, 0, 0}, []int{3}},
	} {
		var got []int
		var unsynced uint64
		for i, recent := range c.perRound {
			unsynced += recent
			if isSyncDue(i+1, unsynced, recent) {
				got, unsynced = append(got, i+1), 0
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: syncs in rounds %v, not %v", c.what, got, c.want)
		}
	}
}

func TestAJumpOfTheLogsTimeAgesNothingThatAHostStartsWith(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const last = 800 // one result in each block, for 80 s
	for p := entry.Position(1); p <= last; p++ {
		record := protocol.Record{Position: p, Block: uint64(p), Time: uint64(p / 10)}
		if p > last/2 {
			record.Time += 7200
		}
		if err := s.Apply([]protocol.Result{{Record: record, Outcome: &entry.Outcome{Position: p, Verdict: entry.Committed}}}, p); err != nil {
			t.Fatal(err)
		}
	}
	before := time.Now()
	milestones := (&replica{store: s}).oldMilestones()
	for _, m := range milestones {
		if age, real := before.Sub(m.at), time.Duration(last-m.position)*time.Second/10; age > real {
			t.Errorf("position %d is taken to be %v old, and is %v", m.position, age, real)
		}
	}
	if age := time.Since(milestones[0].at); age < time.Minute {
		t.Errorf("the oldest is taken to be only %v old", age)
	}
}
