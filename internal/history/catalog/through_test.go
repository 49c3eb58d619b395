package catalog_test

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
)

func TestASearchForAHashEndsWhereTheRelaysBegin(t *testing.T) {
	c := open(t, newStore(t))
	small.seal(t, c, 1, 20)
	b := small.block(11)
	for through, want := range map[uint64]int{10: 0, 11: 1} {
		if attempts, err := c.Attempts(t.Context(), hashAt(b.First), through); len(attempts) != want || err != nil {
			t.Errorf("up to block %d, a transaction of block 11 has %d attempts, %v", through, len(attempts), err)
		}
		if number, err := c.Locate(t.Context(), entry.Opening(b.Number, b.Ancestry).Hash, through); number != uint64(11*want) || err != nil {
			t.Errorf("up to block %d, block 11 is found as %d, %v", through, number, err)
		}
	}
}
