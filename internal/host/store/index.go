package store

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// A writeSet has one write for each of some keys. A key is hashed once, for both of the store's sets and its filter,
// and a probe touches one word. Go's map would hash the key for each set, and keep a second copy of it.
type writeSet struct {
	writes []write
	// table is at most half full, and its length is a power of two. A cell is 0, or else
	// has the upper half of a write's hash above one more than its place in writes.
	table []uint64
}

const lowHalf = 1<<32 - 1

// find returns nil if the key has no write. What it returns is good until the next add.
func (s *writeSet) find(key *entry.Key, hash uint64) *write {
	if len(s.table) == 0 {
		return nil
	}
	mask := uint64(len(s.table) - 1)
	for i := hash >> 32 & mask; s.table[i] != 0; i = (i + 1) & mask {
		if cell := s.table[i]; cell>>32 == hash>>32 && s.writes[cell&lowHalf-1].key == *key {
			return &s.writes[cell&lowHalf-1]
		}
	}
	return nil
}

// add returns an empty write for a key that has none.
func (s *writeSet) add(key *entry.Key, hash uint64) *write {
	n := len(s.writes)
	if 2*n >= len(s.table) {
		old := s.table
		s.table = make([]uint64, max(2*len(old), 16))
		s.writes = slices.Grow(s.writes, len(s.table)/2-n)
		for _, cell := range old {
			if cell != 0 {
				s.place(cell)
			}
		}
	}
	s.place(hash&^lowHalf | uint64(n+1))
	s.writes = s.writes[:n+1]
	s.writes[n] = write{key: *key, hash: hash, versions: s.writes[n].versions[:0]}
	return &s.writes[n]
}

func (s *writeSet) place(cell uint64) {
	mask := uint64(len(s.table) - 1)
	i := cell >> 32 & mask
	for s.table[i] != 0 {
		i = (i + 1) & mask
	}
	s.table[i] = cell
}

// empty keeps the set's memory.
func (s *writeSet) empty() {
	clear(s.table)
	s.writes = s.writes[:0]
}
