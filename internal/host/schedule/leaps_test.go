package schedule

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
)

func TestLeapsFindEachPositionsLastWrite(t *testing.T) {
	const writes = 20 * longestLeap
	var l writeLog
	for p := entry.Position(1); p <= writes; p++ { // so a write's number is its position
		l.add(&Task{Position: p}, uint64(p%2))
	}
	for dropped := range entry.Position(writes) {
		l.dropThrough(dropped)
		for p := dropped; p <= writes+1; p++ {
			got, want := entry.Position(l.lastThrough(0, p)), p-p%2
			if max(got, dropped) != max(want, dropped) {
				t.Fatalf("with %d dropped, the last write through %d is %d, and not %d", dropped, p, got, want)
			}
		}
	}
}
