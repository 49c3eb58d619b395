package store

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

const (
	// versionsPerRecord bounds the search for a hot key's old value.
	versionsPerRecord = 256
	// maxCachedKeys comes to about 5 MB.
	maxCachedKeys = 1 << 15
	// writeBytes is about what a key and its first version take, in memory and in a batch.
	writeBytes = 224
)

// A buffer holds the keys that were changed since the last spill, and some that were read.
//
// Pebble has no log here, so its memtable would be just such a buffer, but a slower one:
// a hot key enters it again with every Apply, and each read and write walks a skip list.
// The results since the last spill are in the head.
type buffer struct {
	// mu is not needed to read writes with Store.writing held.
	mu     sync.RWMutex
	index  map[entry.Key]int
	writes []write
	after  entry.Position // the writes are all those after this
	spills uint64
	cached map[entry.Key]version // as in the database, and none of them in index
	filter filter                // has every key of the database and of index

	bytes int // of writes and packs; guarded by Store.writing
}

// absorb takes over what an Apply changed.
func (b *buffer) absorb(writes []write) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.index == nil {
		b.index = map[entry.Key]int{}
	}
	for i := range writes {
		k := &writes[i]
		if len(k.versions) == 0 {
			continue
		}
		j, ok := b.index[k.key]
		if !ok {
			j, b.bytes = len(b.writes), b.bytes+writeBytes
			b.writes = slices.Grow(b.writes, 1)[:j+1]
			b.writes[j] = write{key: k.key, versions: b.writes[j].versions[:0]}
			b.filter.add(hashOf(&k.key))
			b.index[k.key] = j
			delete(b.cached, k.key)
		}
		held := &b.writes[j]
		held.newest, held.versions = k.newest, append(held.versions, k.versions...)
		b.bytes += len(k.versions) * (common.HashLength + 2*binary.MaxVarintLen32)
	}
}

// find is Store.version as far as memory goes. If it finds nothing, it returns a ticket for cache.
func (b *buffer) find(key *entry.Key, at entry.Position) (v version, found bool, ticket uint64) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.filter.lacks(key) {
		return v, true, 0
	}
	i, ok := b.index[*key]
	if !ok {
		v, found = b.cached[*key]
		return v, found, b.spills
	}
	k := &b.writes[i]
	if k.newest.position <= at {
		return k.newest, true, 0
	}
	if at < b.after {
		return v, false, b.spills
	}
	later := sort.Search(len(k.versions), func(i int) bool { return k.versions[i].position > at })
	return version{at, k.versions[later].value}, true, 0
}

// cache remembers what was read from the database, unless it may have changed since the ticket was given.
func (b *buffer) cache(key *entry.Key, v version, ticket uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, changed := b.index[*key]; !changed && ticket == b.spills {
		b.remember(key, v)
	}
}

func (b *buffer) remember(key *entry.Key, v version) {
	if b.cached == nil {
		b.cached = map[entry.Key]version{}
	} else if len(b.cached) == maxCachedKeys {
		clear(b.cached)
	}
	b.cached[*key] = v
}

// empty forgets the writes, now that the database has reached the given position.
func (b *buffer) empty(after entry.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.writes {
		k := &b.writes[i]
		if len(b.writes) <= maxCachedKeys/8 { // more would keep readers waiting
			b.remember(&k.key, k.newest)
		}
		if cap(k.versions) > 4 { // or in time every place would have a hot key's room
			k.versions = nil
		}
	}
	if clear(b.index); len(b.writes) < cap(b.writes)/8 {
		b.index, b.writes = nil, nil
	}
	b.writes, b.bytes, b.after = b.writes[:0], 0, after
	b.spills++
}

// shrink gives back memory that only makes the buffer faster.
func (b *buffer) shrink() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cached = nil; len(b.writes) == 0 {
		b.index, b.writes = nil, nil
	}
}

// version returns a version with the value that key had at a position, or else a newer one from the database, to be rewound.
func (s *Store) version(key *entry.Key, at entry.Position) (version, error) {
	v, found, ticket := s.buffer.find(key, at)
	if found {
		return v, nil
	}
	_, err := s.lookup(newestKey(make([]byte, 0, 1+maxKeyBytes), key), v.decode)
	if err == nil {
		s.buffer.cache(key, v, ticket)
	}
	return v, err
}

// spill brings the database up to the head, in one batch. The caller holds s.writing.
func (s *Store) spill() error {
	checks := s.Checks()
	if !s.unsaved && (checks == s.savedChecks || !s.head.Load().started) {
		return nil
	}
	h, b := *s.head.Load(), &s.buffer
	s.closePack(&h)
	// In the order of their keys, records cost Pebble least.
	batch := s.db.NewBatchWithSize(b.bytes + 1024)
	defer batch.Close()
	putLoggers(batch, &h)
	putWrites(batch, h.epoch(), b.writes)
	s.owners.put(batch)
	for _, p := range h.packs {
		put(batch, packKey(nil, p.last), p.compressed)
	}
	put(batch, headKey, h.encode())
	put(batch, proofKey, s.encodeProof())
	put(batch, checksKey, checks.encode())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	h.spilled, h.packs, h.open = h.position, nil, pack{}
	s.head.Store(&h)
	s.unsaved, s.savedChecks = false, checks
	b.empty(h.position)
	s.owners.spilled()
	return nil
}

func putLoggers(batch *pebble.Batch, h *head) {
	packs := map[common.Address][]byte{}
	for _, p := range h.packs {
		for _, address := range p.loggers {
			packs[address] = appendPosition(packs[address], p.last)
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(packs), common.Address.Cmp) {
		put(batch, logsKey(nil, h.epoch(), address, h.lastResult), packs[address])
	}
}

func putWrites(batch *pebble.Batch, epoch entry.Position, writes []write) {
	sorted := inOrder(writes)
	var key, value []byte
	for _, k := range sorted {
		if k.newest.position == 0 { // the genesis has no past
			continue
		}
		for versions := range slices.Chunk(k.versions, versionsPerRecord) {
			key, value = versionsKey(key[:0], epoch, &k.key, versions[len(versions)-1].position), value[:0]
			for i := range versions {
				value = versions[i].append(value)
			}
			put(batch, key, value)
		}
	}
	for _, k := range sorted {
		if k.newest.value == zero {
			key = appendKey(append(epochKey(key[:0], epoch), zeroSpace), &k.key)
			put(batch, key, nil)
		}
	}
	for _, k := range sorted {
		key, value = newestKey(key[:0], &k.key), k.newest.append(value[:0])
		put(batch, key, value)
	}
}

// A ranked write has the start of its key at hand, which spares a sort most visits to the write.
type ranked struct {
	rank [4]uint64
	*write
}

func inOrder(writes []write) []ranked {
	sorted := make([]ranked, len(writes))
	for i := range writes {
		var b [maxKeyBytes]byte
		appendKey(b[:0], &writes[i].key)
		for j := range sorted[i].rank {
			sorted[i].rank[j] = binary.BigEndian.Uint64(b[8*j:])
		}
		sorted[i].write = &writes[i]
	}
	slices.SortFunc(sorted, func(a, b ranked) int {
		for j := range a.rank {
			if a.rank[j] != b.rank[j] {
				return cmp.Compare(a.rank[j], b.rank[j])
			}
		}
		return a.key.Slot.Cmp(b.key.Slot)
	})
	return sorted
}
