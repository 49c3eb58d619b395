package store

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestACacheIsBoundedAndGivesOnlyWhatWasAddedLast(t *testing.T) {
	c, want := keyCache{mostKeys: 4096}, map[entry.Key]version{}
	random, hits := rand.New(rand.NewPCG(1, 2)), 0
	for step := range 200_000 {
		key := entry.Key{Slot: common.Hash{byte(random.IntN(64)), byte(random.IntN(256))}}
		hash := hashOf(&key)
		got, found := c.find(&key, hash)
		if last, isKept := want[key]; found && (!isKept || got != last) {
			t.Fatalf("at step %d it gives %v, want %v", step, got, last)
		} else if found {
			hits++
		}
		if step%4 == 0 {
			c.remove(&key, hash)
			delete(want, key)
		} else {
			want[key] = version{position: entry.Position(step)}
			c.add(&key, hash, want[key])
		}
	}
	places := 0
	for i := range c.shards {
		places += setPlaces * len(c.shards[i].sets)
	}
	if places != c.mostKeys || hits < 20_000 {
		t.Errorf("it has %d places, and had %d hits", places, hits)
	}
}

func TestTheFilterStillTellsAbsentKeysAmongMillions(t *testing.T) {
	const keys, odd = 3_700_000, 0x9e3779b97f4a7c15
	hash := func(i uint64) uint64 { return (i*odd ^ i*odd>>29) * odd }
	f, lacking := filter{surveyed: true}, 0
	for i := range uint64(keys) {
		f.add(hash(i))
	}
	for i := uint64(0); i < keys; i += 37 {
		if f.lacks(hash(i)) {
			t.Fatalf("key %d is taken for absent", i)
		}
		if f.lacks(hash(keys + i)) {
			lacking++
		}
	}
	if lacking < keys/37*9/10 {
		t.Errorf("only %d of %d absent keys are told", lacking, keys/37)
	}
}
