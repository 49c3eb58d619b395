package entry

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

var someUpdates = []Update{
	{Tag: 1 << 63, Position: 1},
	{Tag: 2, News: InBlock},
	{Tag: 1 << 63, News: Misleading},
	{Tag: 1<<64 - 1, Position: 1<<61 - 1, News: Written, Value: common.MaxHash},
	{Tag: 1<<63 | 5, Position: 300, News: Written},
	{Tag: 1<<63 | 6, Position: 301, News: Written, Value: common.Hash{31: 7}},
}

func TestUpdatesThatAreCutShortYieldOnlyTheWholeOnes(t *testing.T) {
	var packed []byte
	for i, u := range someUpdates {
		start := len(packed)
		packed = u.Append(packed)
		for end := start; end < len(packed); end++ {
			if got := slices.Collect(Updates(packed[:end])); !slices.Equal(got, someUpdates[:i]) {
				t.Fatalf("the first %d bytes give %v", end, got)
			}
		}
	}
	if got := slices.Collect(Updates(packed)); !slices.Equal(got, someUpdates) {
		t.Fatalf("got %v", got)
	}
}

func TestUpdatesEndAtGarbage(t *testing.T) {
	good, tag := someUpdates[0].Append(nil), make([]byte, 8)
	for name, garbage := range map[string][]byte{
		"a position beyond 64 bits": slices.Concat(tag, bytes.Repeat([]byte{0xff}, 11)),
		"a value of 33 bytes":       slices.Concat(tag, []byte{9, 33}, make([]byte, 33)),
	} {
		if got := slices.Collect(Updates(slices.Concat(good, garbage, good))); !slices.Equal(got, someUpdates[:1]) {
			t.Errorf("%s: got %v", name, got)
		}
	}
	random := rand.NewChaCha8([32]byte{})
	for size := range 2000 {
		garbage := make([]byte, size%100)
		random.Read(garbage)
		if got := slices.Collect(Updates(garbage)); len(got)*len(good) > len(garbage) { // none is shorter than that one
			t.Fatalf("%x gives %d updates", garbage, len(got))
		}
	}
}

// A contract may ask for the balance of any address, so a byte that is left out would let it fill one bucket of a gateway's cache.
func TestATagDependsOnEveryByteOfItsKey(t *testing.T) {
	var k Key
	tags := map[uint64]Key{k.Tag(1): k}
	for _, part := range [][]byte{k.Address[:], k.Slot[:]} {
		for i := range part {
			part[i] = 1
			if other, found := tags[k.Tag(1)]; found {
				t.Errorf("%v has the tag of %v", k, other)
			}
			tags[k.Tag(1)], part[i] = k, 0
		}
	}
}

// With a hash that only mixed the words in turn, one pair in 7,800 of these collided, whatever the seed.
func TestNoDifferenceBetweenKeysMakesTheirTagsCollide(t *testing.T) {
	var mask common.Hash
	binary.LittleEndian.PutUint64(mask[16:], 1<<63)
	binary.LittleEndian.PutUint64(mask[24:], 0xd553014955530149)
	for i := range uint64(200_000) {
		var one Key
		binary.BigEndian.PutUint64(one.Slot[:], i)
		other := one
		subtle.XORBytes(other.Slot[:], one.Slot[:], mask[:])
		if seed := i % 4; one.Tag(seed) == other.Tag(seed) {
			t.Fatalf("%v and %v share a tag", one, other)
		}
	}
}

func TestNewsOfAReservationIsNotTakenForOther(t *testing.T) {
	want := []Update{{Tag: 1 << 63, News: Reserved}, {Tag: 1 << 63, News: Misleading}}
	if got := slices.Collect(Updates(want[1].Append(want[0].Append(nil)))); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func BenchmarkTag(b *testing.B) {
	var k Key
	for b.Loop() {
		k.Slot[0] = byte(k.Tag(1))
	}
}
