package execute_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
)

func TestARunSeesEachClaimedKeyAndNoOther(t *testing.T) {
	keyOf := func(i int) entry.Key { // of which every third ends alike
		return entry.Key{Kind: entry.Storage, Slot: common.Hash{0: byte(i), 1: byte(i >> 8), 31: byte(i % 3)}}
	}
	for _, count := range []int{0, 1, 7, 100, 256, 257, 1000} {
		work := &entry.Work{Entry: new(entry.Entry)}
		for i := range count {
			work.Entry.Claims, work.Inputs = append(work.Entry.Claims, entry.Claim{Key: keyOf(i)}), append(work.Inputs, keyOf(i+1).Slot)
		}
		state := execute.StateOf(work, nil)
		for i := range count + 3 {
			if value, found := state.Get(keyOf(i)); found != (i < count) || found && value != keyOf(i+1).Slot {
				t.Fatalf("of %d claims, key %d has %v, %v", count, i, value, found)
			}
		}
	}
}
