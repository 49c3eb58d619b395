package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/klauspost/compress/s2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

const (
	// packBytes trades the cost of a record against that of reading one result.
	packBytes = 32 << 10
	// An Apply of manyResults builds all its packs in the scratch space.
	manyResults = 32
	// checkedKeys is how many keys of each Apply are compared with the disk:
	// all of a quiet group's, and likely the hot ones of a busy group's.
	checkedKeys = 8
	// keptTallies covers a quiet group's results of several seconds.
	keptTallies = 512
	// keptWrites bounds the scratch space that outlives an Apply.
	keptWrites = 1 << 15
)

// A Contradiction is a result that found another value in a key than the store
// had. It is applied all the same: the fault may lie with a witness in the log,
// which every replica must follow. Apply looks only where that is cheap.
type Contradiction struct {
	Key           entry.Key
	Found, Stored common.Hash
}

// A write is what one Apply, or all since a spill, did to one key.
type write struct {
	key      entry.Key
	hash     uint64 // hashOf the key
	before   common.Hash
	newest   version
	versions []version // each change's position, and the value that it found
}

// scratch is the writer's working space, reused so that Apply hardly allocates.
type scratch struct {
	writeSet
	results []protocol.Result // as they are stored
	value   []byte
	// plain has the pack that an Apply is filling. No reader sees that until it has been compressed or copied.
	plain []byte
}

// Apply extends the prefix to through, atomically but not durably. The results
// are all of the group's after Position, in order, and cut by Outcome.Keep.
// The first of all is the genesis, at position 0.
func (s *Store) Apply(results []protocol.Result, through entry.Position) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.apply(results, through); err != nil {
		return err
	}
	return s.spillIfFull()
}

// apply holds s.writing throughout.
func (s *Store) apply(results []protocol.Result, through entry.Position) error {
	h := *s.head.Load()
	if err := h.advance(results, through); err != nil {
		return err
	}
	if len(results) == 0 {
		s.head.Store(&h)
		s.unsaved = true
		return nil
	}
	w := &s.scratch
	w.reset()
	s.owners.applying.empty()
	defer func() { clear(w.results); s.owners.fetched = nil }()
	if err := s.fetchOwners(results); err != nil {
		return err
	}
	for i := range results {
		if err := s.add(&results[i]); err != nil {
			return err
		}
	}
	if err := s.verify(&w.writeSet); err != nil {
		return err
	}
	s.addToPacks(&h, w.results)
	s.buffer.absorb(&w.writeSet)
	s.buffer.bytes += s.owners.absorb()
	s.head.Store(&h)
	s.unsaved = true
	s.inEpoch += len(results)
	return nil
}

func (h *head) advance(results []protocol.Result, through entry.Position) error {
	for i := range results {
		p := results[i].Record.Position
		if h.started && p <= h.position || p > through {
			return fmt.Errorf("store: a result at %d is not between %d and %d", p, h.position, through)
		}
		h.position, h.lastResult, h.started = p, p, true
		h.lastBlock, h.lastBlockHash = results[i].Record.Block, results[i].Record.BlockHash
	}
	if through < h.position {
		return fmt.Errorf("store: the prefix can't shrink from %d to %d", h.position, through)
	}
	h.position, h.started = through, true
	return nil
}

func (w *scratch) reset() {
	if w.count > keptWrites {
		*w = scratch{}
	}
	w.empty()
	w.results = w.results[:0]
}

// add does the part of an Apply that can fail, and changes nothing that a reader can see but code.
func (s *Store) add(r *protocol.Result) error {
	w, p := &s.scratch, r.Record.Position
	stored, err := s.extractCode(r.Outcome)
	if err != nil {
		return err
	}
	moved, err := s.fillBefore(r.Moved)
	if err != nil {
		return err
	}
	packed := *r
	packed.Outcome, packed.Moved = stored, moved
	if err := s.trackOwners(&packed); err != nil {
		return err
	}
	w.results = append(w.results, packed)
	changes := Effects(&packed)
	for i := range changes {
		c := &changes[i]
		k := w.writeOf(c)
		if k.newest.value != c.Before {
			s.contradicted(Contradiction{c.Key, c.Before, k.newest.value})
		}
		if c.Before != c.After {
			if len(k.versions) == 0 || k.newest.position != p { // a move may change a key again
				k.versions = append(k.versions, version{p, c.Before})
			}
			k.newest = version{p, c.After}
		}
	}
	return nil
}

// fillBefore completes a move's changes. The log does not know what this store had in their keys.
func (s *Store) fillBefore(moved []entry.Change) ([]entry.Change, error) {
	w := &s.scratch
	moved = slices.Clone(moved)
	for i := range moved {
		if k := w.find(&moved[i].Key, hashOf(&moved[i].Key)); k != nil {
			moved[i].Before = k.newest.value
			continue
		}
		newest, err := s.version(&moved[i].Key, entry.Forever)
		if err != nil {
			return nil, err
		}
		moved[i].Before = newest.value
	}
	return moved, nil
}

// Effects returns what a result does to the state.
func Effects(r *protocol.Result) []entry.Change {
	if r.Outcome.Verdict == entry.Void {
		return r.Moved
	}
	return append(slices.Clip(r.Outcome.Changes), r.Moved...)
}

// extractCode stores an outcome's code, and returns it with hashes in place of the code.
func (s *Store) extractCode(o *entry.Outcome) (*entry.Outcome, error) {
	if len(o.Code) == 0 {
		return o, nil
	}
	stored := *o
	stored.Code = nil
	for _, code := range o.Code {
		hash := crypto.Keccak256Hash(code)
		stored.Code = append(stored.Code, hash[:])
		found, err := s.lookup(codeKey(hash), func([]byte) error { return nil })
		if err == nil && !found {
			err = s.db.Set(codeKey(hash), code, pebble.NoSync)
		}
		if err != nil {
			return nil, err
		}
	}
	return &stored, nil
}

// addToPacks only appends to what h refers to, so readers of an older head are not disturbed.
func (s *Store) addToPacks(h *head, results []protocol.Result) {
	w, inScratch := &s.scratch, len(results) >= manyResults
	if inScratch {
		h.open.plain = append(w.plain[:0], h.open.plain...)
	}
	if len(results) > keptTallies {
		h.tallies = nil
	}
	h.tallies = h.tallies[max(len(h.tallies)-keptTallies, 0):]
	for i := range results {
		s.addToPack(h, &results[i])
		if len(results) <= keptTallies {
			h.tallies = append(h.tallies, tallied{results[i].Record.Position, h.tally})
		}
		if len(h.open.plain) < packBytes {
			continue
		}
		if inScratch {
			w.plain = h.open.plain
		}
		s.closePack(h)
		h.open.plain, inScratch = w.plain[:0], true
	}
	if !inScratch {
		return
	}
	if w.plain = h.open.plain; len(w.plain) >= packBytes/4 {
		s.closePack(h)
	} else {
		h.open.plain = append([]byte(nil), w.plain...)
	}
}

func (s *Store) addToPack(h *head, r *protocol.Result) {
	w, p := &s.scratch, &h.open
	before := h.tally
	if count(&h.tally, r); r.Record.Position == 0 {
		return
	}
	if len(p.plain) == 0 {
		p.plain = appendTally(p.plain, before)
	}
	encoded := r.Encoded
	if isAltered := len(r.Outcome.Code) > 0 || len(r.Moved) > 0; encoded == nil || isAltered { // by add
		w.value = stored.AppendResult(w.value[:0], r)
		encoded = w.value
	}
	p.plain, p.last = appendItem(p.plain, r.Record.Position, encoded), r.Record.Position
	p.loggers = s.appendLoggers(p.loggers, r)
}

// appendLoggers adds those of the group's addresses that have logged in a result, and are not yet listed.
func (s *Store) appendLoggers(loggers []common.Address, r *protocol.Result) []common.Address {
	for i := range r.Outcome.Logs {
		if log := &r.Outcome.Logs[i]; log.Group == s.group && !slices.Contains(loggers, log.Address) {
			loggers = append(loggers, log.Address)
		}
	}
	return loggers
}

func (s *Store) closePack(h *head) {
	if w := &s.scratch; len(h.open.plain) > 0 {
		w.value = s2.Encode(w.value[:cap(w.value)], h.open.plain)
		h.packs = append(h.packs, pack{last: h.open.last, loggers: h.open.loggers, compressed: slices.Clone(w.value)})
		h.open = pack{}
		s.buffer.bytes += len(w.value)
	}
}

func (w *scratch) writeOf(c *entry.Change) *write {
	hash := hashOf(&c.Key)
	k := w.find(&c.Key, hash)
	if k == nil {
		k = w.writeSet.add(&c.Key, hash)
		k.before, k.newest.value = c.Before, c.Before
	}
	return k
}

func (s *Store) verify(writes *writeSet) error {
	for i := range min(writes.count, checkedKeys) {
		k := writes.at(i)
		stored, err := s.version(&k.key, entry.Forever)
		if err != nil {
			return err
		}
		if stored.value != k.before {
			s.contradicted(Contradiction{k.key, k.before, stored.value})
		}
	}
	return nil
}
