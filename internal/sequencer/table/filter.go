package table

import (
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"
)

// bitsPerKey lets about one absent key in 230 through a filter.
const bitsPerKey = 12

// seed is secret, so that nobody can choose addresses that pass the filters or share a line of the cache.
var seed = maphash.MakeSeed()

func hashOf(key *common.Hash) uint64 { return maphash.Bytes(seed, key[:]) }

// A filter is a blocked Bloom filter: a key sets one bit in each word of one cache line.
type filter [][8]uint64

func newFilter(keys int64) filter { return make(filter, 1+keys*bitsPerKey/512) }

// place returns the key's line, and six bits for each of its words.
func (f filter) place(hash uint64) (line *[8]uint64, bits uint64) {
	return &f[hash>>32*uint64(len(f))>>32], hash * 0x9e3779b97f4a7c15 >> 16
}

func (f filter) add(hash uint64) {
	line, bits := f.place(hash)
	for i := range line {
		line[i] |= 1 << (bits >> (6 * i) & 63)
	}
}

// mayHave is never wrongly false.
func (f filter) mayHave(hash uint64) bool {
	line, bits := f.place(hash)
	for i := range line {
		if line[i]&(1<<(bits>>(6*i)&63)) == 0 {
			return false
		}
	}
	return true
}
