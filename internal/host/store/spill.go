package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A spill is large from this share of the buffer on.
	largeSpillShare = 8
	// epochResults bounds an epoch, and so the history that each compaction rewrites.
	epochResults = 1 << 18
	// A large spill ends an epoch that has so many results. A read of the past looks at each later epoch, so they should be few.
	largeEpochResults = epochResults / 4
)

// A spill takes what was in memory at one moment to the database, atomically, while Apply goes on.
// There is one at a time. Readers find its contents in memory until it has ended, and nothing changes them.
//
// A small spill is a batch. A large one is written as tables, and ends its epoch. Its tables of packs and of
// history then overlap no others, so no compaction touches them: they are written once, and deleted when they expire. See journal/the-busy-store.md.
type spill struct {
	head    head
	writes  *writeSet
	owners  *ownerRecords
	checks  Checks
	proof   protocol.Proof
	bytes   int
	isLarge bool
	ended   chan struct{}
}

// spillAll returns once the database has everything that was applied before the call. It starts
// an epoch if asked to, unless that would follow an empty one. The caller holds s.writing, which is released meanwhile.
func (s *Store) spillAll(startsEpoch bool) error {
	if err := s.awaitSpill(); err != nil {
		return err
	}
	s.beginSpill(startsEpoch)
	return s.awaitOneSpill()
}

// spillIfFull is for Apply, which waits only if the last spill is still under way.
func (s *Store) spillIfFull() error {
	isFull := func() bool { return s.buffer.bytes >= s.maxBufferBytes || s.inEpoch >= epochResults }
	if !isFull() {
		return nil
	}
	err := s.awaitSpill()
	if err == nil && isFull() {
		s.beginSpill(s.inEpoch >= epochResults)
	}
	return err
}

// awaitSpill returns with no spill under way, or with an error. It releases s.writing meanwhile.
func (s *Store) awaitSpill() (err error) {
	for s.spilling != nil && err == nil {
		err = s.awaitOneSpill()
	}
	return err
}

func (s *Store) awaitOneSpill() error {
	if sp := s.spilling; sp != nil {
		s.writing.Unlock()
		defer s.writing.Lock()
		select {
		case <-sp.ended:
		case <-s.Broken():
		}
	}
	return s.Err()
}

// beginSpill needs s.writing, and no spill under way. It takes no time.
func (s *Store) beginSpill(startsEpoch bool) {
	h := *s.head.Load()
	s.closePack(&h)
	sp := &spill{head: h, checks: s.Checks(), proof: s.Reached(), bytes: s.buffer.bytes, ended: make(chan struct{})}
	sp.isLarge = sp.bytes >= s.maxBufferBytes/largeSpillShare
	// A new epoch is saved by the next spill, so readers know it before it has records.
	if (startsEpoch || sp.isLarge && s.inEpoch >= largeEpochResults) && h.lastResult > h.epoch() {
		h.epochs, s.inEpoch = append(slices.Clip(h.epochs), h.position), 0
	}
	s.head.Store(&h)
	hasNews := sp.checks != s.savedChecks || sp.proof != s.savedProof
	if !s.unsaved && !(hasNews && h.started) {
		return
	}
	sp.writes, sp.owners = s.buffer.freeze(h.position), s.owners.freeze()
	s.spilling, s.unsaved, s.savedChecks, s.savedProof = sp, false, sp.checks, sp.proof
	s.spills.Go(func() {
		if err := s.write(sp); err != nil { // it stays under way, and so readable, in a store that is broken
			s.fail(err)
			return
		}
		s.endSpill(sp)
	})
}

// write fails only if the store is broken, or Pebble is.
func (s *Store) write(sp *spill) error {
	workers.Spare()
	defer workers.EndSpare()
	sorted := inOrder(sp.writes)
	if sp.isLarge {
		s.isBusy.Store(true)
		// The results' code is in the memtable, and so may be earlier spills.
		if err := s.flush(); err != nil {
			return err
		}
		tables := &database.Tables{FS: s.fs, Dir: s.dir, Layout: s.layoutOfSpill}
		sp.put(tables, sorted)
		err := tables.Ingest(context.Background(), s.db)
		if err == nil {
			return nil
		}
		// As on a full disk. Pebble keeps a batch until it can write it, and reports why it can't.
		s.log.Warn("the store can't write tables, so it hands the records to the database", "error", err)
	}
	batch := s.db.NewBatchWithSize(sp.bytes + 1024)
	defer batch.Close()
	sp.put(batch, sorted)
	return batch.Commit(pebble.NoSync)
}

// flush makes all that the database has been given durable.
func (s *Store) flush() error {
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.Broken():
		return s.Err()
	}
}

// endSpill drops from memory what the database now has.
func (s *Store) endSpill(sp *spill) {
	if s.isRead.Swap(false) || sp.writes.count <= fewWrites {
		s.buffer.cacheFrozen()
	}
	s.buffer.dropFrozen()
	s.writing.Lock()
	defer s.writing.Unlock()
	h := *s.head.Load()
	h.spilled, h.packs = sp.head.position, slices.Clone(h.packs[len(sp.head.packs):])
	s.head.Store(&h)
	s.owners.dropFrozen()
	s.spilling = nil
	close(sp.ended)
}

// put gives all records in the order of their keys.
func (sp *spill) put(to records, sorted []ranked) {
	h := &sp.head
	putLoggers(to, h)
	putHistory(to, h.epoch(), sorted)
	sp.owners.putCredits(to)
	var key, value []byte
	for _, k := range sorted {
		key, value = newestKey(key[:0], &k.key), k.newest.append(value[:0])
		put(to, key, value)
	}
	sp.owners.putKeys(to)
	for _, p := range h.packs {
		put(to, packKey(key[:0], p.last), p.compressed)
	}
	put(to, headKey, h.encode())
	put(to, proofKey, encodeProof(sp.proof))
	put(to, checksKey, sp.checks.encode())
	sp.owners.putContracts(to)
}

func putLoggers(to records, h *head) {
	packs := map[common.Address][]byte{}
	for _, p := range h.packs {
		for _, address := range p.loggers {
			packs[address] = appendPosition(packs[address], p.last)
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(packs), common.Address.Cmp) {
		put(to, logsKey(nil, h.epoch(), address, h.lastResult), packs[address])
	}
}

func putHistory(to records, epoch entry.Position, sorted []ranked) {
	var key, value []byte
	var zeros []*write
	for _, k := range sorted {
		if k.newest.value == zero {
			zeros = append(zeros, k.write)
		}
		if k.newest.position == 0 { // the genesis has no past
			continue
		}
		for versions := range slices.Chunk(k.versions, versionsPerRecord) {
			key, value = versionsKey(key[:0], epoch, &k.key, versions[len(versions)-1].position), value[:0]
			for i := range versions {
				value = versions[i].append(value)
			}
			put(to, key, value)
		}
	}
	for _, k := range zeros {
		key = appendKey(append(epochKey(key[:0], epoch), zeroSpace), &k.key)
		put(to, key, nil)
	}
}

// A ranked write has the start of its key at hand, which spares a sort most visits to the write.
type ranked struct {
	rank [4]uint64
	*write
}

func inOrder(writes *writeSet) []ranked {
	sorted := make([]ranked, writes.count)
	for i := range sorted {
		var b [maxKeyBytes]byte
		sorted[i].write = writes.at(i)
		appendKey(b[:0], &sorted[i].key)
		for j := range sorted[i].rank {
			sorted[i].rank[j] = binary.BigEndian.Uint64(b[8*j:])
		}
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
