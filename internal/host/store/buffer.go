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
	// writeBytes is about what a key and its first version take, in memory and in a batch.
	writeBytes = 224
	// A store that nobody reads keeps a spill's keys at hand only if they are so few. Apply then checks most of them again.
	fewWrites = 1 << 12
)

// A buffer holds the keys that were changed since the last spill, and some that were read.
//
// Pebble has no log here, so its memtable would be just such a buffer, but a slower one:
// a hot key enters it again with every Apply, and each read and write walks a skip list.
// The results since the last spill are in the head.
type buffer struct {
	// mu is not needed to read writes with Store.writing held.
	mu sync.RWMutex
	writeSet
	after  entry.Position // the writes are all those after this
	spills uint64
	cached keyCache // as in the database. It has a key of writes only during a spill
	filter filter   // has every key of the database and of writes

	bytes int // of writes and packs; guarded by Store.writing
}

// absorb takes over what an Apply changed.
func (b *buffer) absorb(writes []write) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range writes {
		k := &writes[i]
		if len(k.versions) == 0 {
			continue
		}
		held := b.writeSet.find(&k.key, k.hash)
		if held == nil {
			held, b.bytes = b.add(&k.key, k.hash), b.bytes+writeBytes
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
	k := b.writeSet.find(key, hash)
	if k == nil {
		v, found = b.cached.find(key, hash)
		return v, found || b.filter.lacks(hash), b.spills
	}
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
func (b *buffer) cache(key *entry.Key, hash uint64, v version, ticket uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.writeSet.find(key, hash) == nil && ticket == b.spills {
		b.cached.add(key, hash, v)
	}
}

// cacheWrites keeps the newest versions of the writes at hand, now that the database has them. The caller holds Store.writing.
func (b *buffer) cacheWrites() {
	for writes := range slices.Chunk(b.writes, 256) { // readers wait meanwhile
		b.mu.Lock()
		for i := range writes {
			b.cached.add(&writes[i].key, writes[i].hash, writes[i].newest)
		}
		b.mu.Unlock()
	}
}

// empty forgets the writes, now that the database has reached the given position.
func (b *buffer) empty(after entry.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.writes {
		k := &b.writes[i]
		if cap(k.versions) > 4 { // or in time every place would have a hot key's room
			k.versions = nil
		}
	}
	if len(b.writes) < cap(b.writes)/8 {
		b.writeSet = writeSet{}
	}
	b.writeSet.empty()
	b.bytes, b.after, b.cached.added = 0, after, 0
	b.spills++
}

// shrink gives back memory that only makes the buffer faster.
func (b *buffer) shrink() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cached = keyCache{mostKeys: b.cached.mostKeys}
	if len(b.writes) == 0 {
		b.writeSet = writeSet{}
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

// spill brings the database up to the head, in one batch. The caller holds s.writing.
func (s *Store) spill() error {
	checks, proof := s.Checks(), s.Reached()
	hasNews := checks != s.savedChecks || proof != s.savedProof
	if !s.unsaved && !(hasNews && s.head.Load().started) {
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
	put(batch, proofKey, encodeProof(proof))
	put(batch, checksKey, checks.encode())
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	h.spilled, h.packs, h.open = h.position, nil, pack{}
	s.head.Store(&h)
	s.unsaved, s.savedChecks, s.savedProof = false, checks, proof
	if s.isRead.Swap(false) || len(b.writes) <= fewWrites {
		b.cacheWrites()
	}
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
