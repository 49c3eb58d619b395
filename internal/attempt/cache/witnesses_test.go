package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestRecentWitnessesAreKeptUnderTheirOwnKeysEvenIfTagsCollide(t *testing.T) {
	var g generations
	random, last := rand.New(rand.NewPCG(1, 2)), map[entry.Key]entry.Position{}
	for now := entry.Position(1); now < 50*generationKeys; now++ {
		n := random.IntN(3 * generationKeys)
		k, tag := entry.Key{Slot: common.Hash{byte(n >> 8), byte(n)}}, entry.Mix(0, uint64(n/2))
		switch w := g.find(&k, tag); {
		case w != nil && w.AsOf != last[k]:
			t.Fatalf("key %d has the witness of %d, not of %d", n, w.AsOf, last[k])
		case w == nil && last[k] != 0 && now-last[k] <= generationKeys:
			t.Fatalf("key %d was forgotten after %d others", n, now-last[k])
		}
		g.add(&k, tag, entry.Witness{AsOf: now}, 0)
		last[k] = now
	}
}
