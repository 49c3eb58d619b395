package store

import (
	"encoding/binary"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	// versionsPerRecord bounds the search for a hot key's old value.
	versionsPerRecord = 256
	// writeBytes is about what a key takes in memory, with its place in a spill's order.
	writeBytes = 224
	// A store that nobody reads keeps a spill's keys at hand only if they are so few. Apply then checks most of them again.
	fewWrites = 1 << 12
	// Work on many keys lets others have the lock after so many.
	keysPerLock = 256
)

// A buffer holds the keys that the database does not have the last change of, and some that were read.
//
// Pebble has no log here, so its memtable would be just such a buffer, but a slower one:
// a hot key enters it again with every Apply, and each read and write walks a skip list.
// The results that are not yet spilled are in the head.
type buffer struct {
	// mu need only be read-held to add to cached, which has locks of its own. So readers do not stop each other.
	mu sync.RWMutex
	// active has the writes since the last spill began. frozen has that spill's, and is nil once it has written them.
	active, frozen *generation
	spare          *generation // empty, or nil
	spills         uint64      // that have written their writes
	cached         keyCache    // as in the database. It has no key of active
	filter         filter      // has every key of the database and of the writes

	bytes int // of the active writes and their packs; guarded by Store.writing
}

// A generation has all writes after a position, up to the next generation's.
type generation struct {
	writeSet
	after entry.Position
	// sortKeys has that of each write. A search for a page of slots reads these, which take a twentieth of the writes' memory.
	sortKeys []uint64
}

// sortKeyOf is a few bits of a key's address, and then the start of its slot. So it never falls as a contract's slots rise.
func sortKeyOf(address *common.Address, slot *common.Hash) uint64 {
	return uint64(address[18])<<56 | uint64(address[19])<<48 | binary.BigEndian.Uint64(slot[:])>>16
}

// absorb takes over what an Apply changed. Readers may see some keys before the others, as each has its earlier versions.
func (b *buffer) absorb(writes *writeSet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range writes.count {
		if i%keysPerLock == keysPerLock-1 {
			b.mu.Unlock()
			b.mu.Lock()
		}
		k := writes.at(i)
		if len(k.versions) == 0 {
			continue
		}
		held := b.active.find(&k.key, k.hash)
		if held == nil {
			held, b.bytes = b.active.add(&k.key, k.hash), b.bytes+writeBytes
			b.active.sortKeys = append(b.active.sortKeys, sortKeyOf(&k.key.Address, &k.key.Slot))
			b.filter.add(k.hash)
			b.cached.remove(&k.key, k.hash)
		}
		held.newest, held.versions = k.newest, append(held.versions, k.versions...)
		b.bytes += len(k.versions) * (common.HashLength + 2*binary.MaxVarintLen32)
	}
}

// find is Store.version as far as memory goes. If it finds nothing, it returns a ticket for cache.
func (b *buffer) find(key *entry.Key, hash uint64, at entry.Position) (v version, found bool, ticket uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, g := range [...]*generation{b.active, b.frozen} {
		if g == nil {
			break
		}
		k := g.find(key, hash)
		switch {
		case k == nil:
		case k.newest.position <= at:
			return k.newest, true, 0
		case at >= g.after:
			later := sort.Search(len(k.versions), func(i int) bool { return k.versions[i].position > at })
			return version{at, k.versions[later].value}, true, 0
		}
	}
	v, found = b.cached.find(key, hash)
	return v, found || b.filter.lacks(hash), b.spills
}

// has reports whether the database lacks a change of the key, or may. The caller holds mu.
func (b *buffer) has(key *entry.Key, hash uint64) bool {
	return b.active.find(key, hash) != nil || b.frozen != nil && b.frozen.find(key, hash) != nil
}

// isChanged is has for a caller without the lock.
func (b *buffer) isChanged(key *entry.Key) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.has(key, hashOf(key))
}

// cache remembers what was read from the database, unless it may have changed since the ticket was given.
func (b *buffer) cache(key *entry.Key, hash uint64, v version, ticket uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if ticket == b.spills && !b.has(key, hash) {
		b.cached.add(key, hash, v)
	}
}

// freeze hands the writes, which end at the given position, to a spill. The caller holds Store.writing.
func (b *buffer) freeze(end entry.Position) *writeSet {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spare == nil {
		b.spare = new(generation)
	}
	b.frozen, b.active, b.spare = b.active, b.spare, nil
	b.active.after, b.bytes = end, 0
	return &b.frozen.writeSet
}

// cacheFrozen keeps the newest versions of a spill's writes at hand, now that the database has them. Only that spill calls it.
func (b *buffer) cacheFrozen() {
	for first := 0; first < b.frozen.count; first += keysPerLock {
		b.mu.RLock()
		for i := first; i < min(first+keysPerLock, b.frozen.count); i++ {
			if k := b.frozen.at(i); b.active.find(&k.key, k.hash) == nil {
				b.cached.add(&k.key, k.hash, k.newest)
			}
		}
		b.mu.RUnlock()
	}
}

// dropFrozen forgets a spill's writes, now that the database has them. Only that spill calls it.
func (b *buffer) dropFrozen() {
	b.mu.Lock()
	written := b.frozen
	b.frozen = nil
	b.cached.added.Store(0)
	b.spills++
	b.mu.Unlock()
	written.recycle()
	written.sortKeys = make([]uint64, 0, len(written.pages)*pageWrites)
	b.mu.Lock()
	b.spare = written
	b.mu.Unlock()
}

// shrink gives back memory that only makes the buffer faster.
func (b *buffer) shrink() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cached, b.spare = keyCache{mostKeys: b.cached.mostKeys}, nil
	if b.active.count == 0 {
		*b.active = generation{after: b.active.after}
	}
}

// version returns a version with the value that key had at a position, or else a newer one from the database, to be rewound.
func (s *Store) version(key *entry.Key, at entry.Position) (version, error) {
	hash := hashOf(key)
	v, found, ticket := s.buffer.find(key, hash, at)
	if found {
		return v, nil
	}
	_, err := s.lookup(newestKey(make([]byte, 0, 1+maxKeyBytes), key), v.decode)
	if err == nil {
		s.buffer.cache(key, hash, v, ticket)
	}
	return v, err
}
