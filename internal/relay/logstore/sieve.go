package logstore

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/bloom"
)

const (
	sieveCapacity   = 1 << 20 // hashes
	sieveBitsPerKey = 16
	maxSieves       = 32
)

// sieves are Bloom filters of the hashes from some position on. They are only in
// memory, and spare a search of every era for a transaction that the log does not have.
type sieves struct {
	from entry.Position
	all  []*sieve // oldest first; the slice is replaced, never changed
}

type sieve struct {
	mu     sync.RWMutex
	filter bloom.Filter

	// Only the writer uses these.
	count int
	last  entry.Position
}

// shorten takes a part of a transaction's hash, which is random enough as it is.
func shorten(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// add notes an entry, and forgets what is before the oldest position that is kept.
func (s *sieves) add(e *entry.Entry, oldest entry.Position) {
	if len(s.all) == 0 || s.all[len(s.all)-1].count == sieveCapacity {
		for len(s.all) > 0 && (len(s.all) == maxSieves || s.all[0].last < oldest) {
			s.from, s.all = s.all[0].last+1, s.all[1:]
		}
		s.all = append(slices.Clone(s.all), &sieve{filter: bloom.New(sieveCapacity, sieveBitsPerKey)})
	}
	newest := s.all[len(s.all)-1]
	newest.mu.Lock()
	newest.filter.Add(shorten(e.Hash))
	newest.mu.Unlock()
	newest.count, newest.last = newest.count+1, max(newest.last, e.Position)
}

func (s *sieves) mayHold(hash common.Hash) bool {
	return slices.ContainsFunc(s.all, func(one *sieve) bool {
		one.mu.RLock()
		defer one.mu.RUnlock()
		return one.filter.MayHave(shorten(hash))
	})
}
