package schedule

import (
	"hash/maphash"
	"testing"

	"weft.dev/weft/internal/model/entry"
)

func TestLeapsFindEachPositionsLastWrite(t *testing.T) {
	const writes = 20 * longestLeap
	keys := []entry.Key{{Kind: entry.Balance}, {Kind: entry.Storage}}
	l := writeLog{newest: map[uint64]int{}}
	for p := entry.Position(1); p <= writes; p++ { // so a write's number is its position
		l.add(&Task{Position: p}, &keys[p%2])
	}
	for dropped := range entry.Position(writes) {
		l.dropThrough(dropped)
		for p := dropped; p <= writes+1; p++ {
			got, want := entry.Position(l.lastThrough(maphash.Comparable(writeSeed, keys[0]), p)), p-p%2
			if max(got, dropped) != max(want, dropped) {
				t.Fatalf("with %d dropped, the last write through %d is %d, and not %d", dropped, p, got, want)
			}
		}
	}
}
