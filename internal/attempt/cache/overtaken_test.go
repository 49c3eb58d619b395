package cache

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// The table of guesses loses a few in a hundred even while it has room to grow.
func TestAnOvertakenWitnessNeverPassesForCurrent(t *testing.T) {
	const witnessedAt, writtenAt = 5, 6
	c := New(1, nil)
	keys := make([]entry.Key, 20_000)
	for i := range keys {
		k := &keys[i]
		k.Slot = common.BigToHash(big.NewInt(int64(i)))
		c.Witness(k, c.Tag(k), entry.Witness{AsOf: witnessedAt})
		if i%2 == 1 {
			c.Hear((&entry.Update{Tag: c.Tag(k), Position: writtenAt, News: entry.Claimed}).Append(nil))
		}
	}
	forgotten := 0
	for i := range keys {
		switch known := c.Look(&keys[i], c.Tag(&keys[i])); {
		case i%2 == 0 && !known.Witnessed:
			t.Fatalf("key %d has lost a witness that is current", i)
		case i%2 == 0 || known.Writer == writtenAt:
		case known.Witnessed:
			t.Fatalf("key %d has its old witness, and no news of the write", i)
		default:
			forgotten++
		}
	}
	if forgotten == 0 {
		t.Error("the news of no write was forgotten, so this has shown nothing")
	}
}
