package evm

import (
	"math/bits"
	"math/rand/v2"

	"github.com/holiman/uint256"
)

// A table numbers the keys of one run, in the order of their first use. A run looks up a few keys some dozens
// of times, and a Go map would take longer to hash and to clear than the run takes to compute.
type table struct {
	keys    []tableKey
	buckets []int32 // a key's number plus one, by open addressing. At most half are taken
}

// A tableKey is an address, or a slot and the number of its account.
type tableKey struct {
	word  uint256.Int
	owner int32
}

const (
	firstBuckets = 64
	// maxKeptRows stops one huge transaction from pinning memory in every Machine.
	maxKeptRows = 1024
)

// tableSeed keeps contracts from choosing keys that collide. No result depends on it.
var tableSeed = [5]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// bucket returns the bucket that has the key, or the empty bucket where it belongs.
func (t *table) bucket(word *uint256.Int, owner int32) *int32 {
	s := &tableSeed
	hash := fold(fold(word[0]^s[0], word[1]^s[1])^uint64(owner), fold(word[2]^s[2], word[3]^s[3])^s[4])
	for ; ; hash++ {
		bucket := &t.buckets[hash&uint64(len(t.buckets)-1)]
		if *bucket == 0 {
			return bucket
		}
		if k := &t.keys[*bucket-1]; k.owner == owner && k.word.Eq(word) {
			return bucket
		}
	}
}

// find returns the number of a key, which it adds if it is new.
func (t *table) find(word *uint256.Int, owner int32) (number int32, isNew bool) {
	bucket := t.bucket(word, owner)
	if *bucket != 0 {
		return *bucket - 1, false
	}
	k := extend(&t.keys)
	k.word[0], k.word[1], k.word[2], k.word[3], k.owner = word[0], word[1], word[2], word[3], owner // a wider load would wait for the word's stores
	if *bucket = int32(len(t.keys)); 2*len(t.keys) > len(t.buckets) {
		t.buckets = append(t.buckets[:0], make([]int32, 4*len(t.buckets))...)
		for i := range t.keys {
			*t.bucket(&t.keys[i].word, t.keys[i].owner) = int32(i + 1)
		}
	}
	return int32(len(t.keys) - 1), true
}

func (t *table) reset() {
	if t.keys = emptied(t.keys); t.keys == nil && cap(t.buckets) > firstBuckets {
		t.buckets = nil
	}
	t.buckets = append(t.buckets[:0], make([]int32, firstBuckets)...)
}

func emptied[T any](s []T) []T {
	if cap(s) > maxKeptRows {
		return nil
	}
	return s[:0]
}

// extend adds an element for the caller to fill in whole. To append a large value would copy it twice.
func extend[T any](s *[]T) *T {
	if len(*s) == cap(*s) {
		*s = append(*s, *new(T))
	} else {
		*s = (*s)[:len(*s)+1]
	}
	return &(*s)[len(*s)-1]
}
