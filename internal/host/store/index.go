package store

import "weft.dev/weft/internal/model/entry"

// A writeSet has one write for each of some keys. A key is hashed once, for all of the store's sets and its filter,
// and a probe touches one word. Go's map would hash the key for each set, and keep a second copy of it.
type writeSet struct {
	// pages hold the first count writes. So a set grows without copying them, which took tens of milliseconds.
	pages []*[pageWrites]write
	count int
	// table is at most half full, and its length is a power of two. A cell is 0, or else
	// has the upper half of a write's hash above one more than its place.
	table []uint64
}

const (
	pageWrites = 64
	lowHalf    = 1<<32 - 1
)

// at returns the write that was added after i others.
func (s *writeSet) at(i int) *write { return &s.pages[uint(i)/pageWrites][uint(i)%pageWrites] }

// find returns nil if the key has no write.
func (s *writeSet) find(key *entry.Key, hash uint64) *write {
	if s.count == 0 {
		return nil
	}
	mask := uint64(len(s.table) - 1)
	for i := hash >> 32 & mask; s.table[i] != 0; i = (i + 1) & mask {
		if cell := s.table[i]; cell>>32 == hash>>32 {
			if k := s.at(int(cell&lowHalf - 1)); k.key == *key {
				return k
			}
		}
	}
	return nil
}

// add returns an empty write for a key that has none.
func (s *writeSet) add(key *entry.Key, hash uint64) *write {
	if 2*s.count >= len(s.table) {
		old := s.table
		s.table = make([]uint64, max(2*len(old), 16))
		for _, cell := range old {
			if cell != 0 {
				s.place(cell)
			}
		}
	}
	if s.count == len(s.pages)*pageWrites {
		s.pages = append(s.pages, new([pageWrites]write))
	}
	k := s.at(s.count)
	s.count++
	s.place(hash&^lowHalf | uint64(s.count))
	*k = write{key: *key, hash: hash, versions: k.versions[:0]}
	return k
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
	s.count = 0
}

// recycle is empty for a set that is filled for a long time. It keeps only the memory that the next use is likely to need.
func (s *writeSet) recycle() {
	if s.count < len(s.pages)*pageWrites/16 {
		*s = writeSet{}
	}
	for i := range s.count {
		if k := s.at(i); cap(k.versions) > 4 { // or in time every place would have a hot key's room
			k.versions = nil
		}
	}
	s.empty()
}
