package logstore

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	sieveWords    = 1 << 18
	sieveCapacity = 4 * sieveWords // hashes, of which about one stranger in 200 is taken for one
	maxSieves     = 32
)

// sieves are Bloom filters of the hashes from some position on. They are only in
// memory, and spare a search of every era for a transaction that the log does not have.
type sieves struct {
	from entry.Position
	all  []*sieve // oldest first; the slice is replaced, never changed
}

type sieve struct {
	words []atomic.Uint64
	// Only the writer uses these.
	count int
	last  entry.Position
}

func spot(hash common.Hash) (word int, bits uint64) {
	for _, b := range hash[4:10] {
		bits |= 1 << (b % 64)
	}
	return int(binary.BigEndian.Uint32(hash[:]) % sieveWords), bits
}

// add notes an entry, and forgets what is before the oldest position that is kept.
func (s *sieves) add(e *entry.Entry, oldest entry.Position) {
	if len(s.all) == 0 || s.all[len(s.all)-1].count == sieveCapacity {
		for len(s.all) > 0 && (len(s.all) == maxSieves || s.all[0].last < oldest) {
			s.from, s.all = s.all[0].last+1, s.all[1:]
		}
		s.all = append(slices.Clone(s.all), &sieve{words: make([]atomic.Uint64, sieveWords)})
	}
	newest := s.all[len(s.all)-1]
	word, bits := spot(e.Hash)
	newest.words[word].Or(bits)
	newest.count, newest.last = newest.count+1, max(newest.last, e.Position)
}

func (s *sieves) mayHold(hash common.Hash) bool {
	word, bits := spot(hash)
	return slices.ContainsFunc(s.all, func(one *sieve) bool { return one.words[word].Load()&bits == bits })
}
