package store

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/klauspost/compress/s2"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/protocol"
)

const (
	// packBytes trades the cost of a record against that of reading one result.
	packBytes = 32 << 10
	// checkedKeys is how many keys of each Apply are compared with the disk:
	// all of a quiet group's, and likely the hot ones of a busy group's.
	checkedKeys = 8
	// epochResults bounds an epoch, and so the history that each compaction rewrites.
	epochResults = 1 << 18
	// keptWrites bounds the scratch space that outlives an Apply.
	keptWrites = 1 << 13
)

// A Contradiction is a result that found another value in a key than the store
// had. It is applied all the same: the fault may lie with a witness in the log,
// which every replica must follow. Apply looks only where that is cheap.
type Contradiction struct {
	Key           entry.Key
	Found, Stored common.Hash
}

// A write is what one Apply does to one key.
type write struct {
	key      entry.Key
	before   common.Hash
	newest   version
	changed  bool
	versions []byte
}

// scratch is the writer's working space, reused so that Apply hardly allocates.
type scratch struct {
	index   map[entry.Key]int
	writes  []write
	changed []*write
	loggers map[common.Address][]byte // to the keys of their packs
	unfiled []common.Address          // the loggers of the open pack
	pack    []byte
	key     []byte
	value   []byte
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
	batch := s.db.NewBatch()
	for i := range results {
		if err := s.add(batch, &h, &results[i]); err != nil {
			batch.Close()
			return err
		}
	}
	w.closePack(batch, h.lastResult)
	if err := s.verify(w.writes[:min(len(w.writes), checkedKeys)]); err != nil {
		batch.Close()
		return err
	}
	w.finish(batch, &h)
	if s.inEpoch += len(results); s.inEpoch >= epochResults {
		s.startEpoch(&h)
	}
	return s.commit(batch, &h)
}

func (h *head) advance(results []protocol.Result, through entry.Position) error {
	for i := range results {
		p := results[i].Record.Position
		if h.started && p <= h.position || p > through {
			return fmt.Errorf("store: a result at %d is not between %d and %d", p, h.position, through)
		}
		h.position, h.lastResult, h.started = p, p, true
	}
	if through < h.position {
		return fmt.Errorf("store: the prefix can't shrink from %d to %d", h.position, through)
	}
	h.position, h.started = through, true
	return nil
}

func (w *scratch) reset() {
	if w.index == nil || len(w.writes) > keptWrites {
		*w = scratch{index: map[entry.Key]int{}, loggers: map[common.Address][]byte{}}
	}
	clear(w.index)
	clear(w.loggers)
	w.writes, w.changed, w.unfiled, w.pack = w.writes[:0], w.changed[:0], w.unfiled[:0], w.pack[:0]
}

func (s *Store) add(batch *pebble.Batch, h *head, r *protocol.Result) error {
	w, p := &s.scratch, r.Record.Position
	stored, err := s.extractCode(batch, r.Outcome)
	if err != nil {
		return err
	}
	moved, err := s.fillBefore(r.Moved)
	if err != nil {
		return err
	}
	packed := protocol.Result{Record: r.Record, Outcome: stored, Moved: moved}
	if p > 0 {
		if err := s.addToPack(batch, h.tally, packed); err != nil {
			return err
		}
	}
	count(&h.tally, &packed)
	changes := effects(&packed)
	for i := range changes {
		c := &changes[i]
		k := w.writeOf(c)
		if k.newest.value != c.Before {
			s.contradicted(Contradiction{c.Key, c.Before, k.newest.value})
		}
		if c.Before != c.After {
			k.newest, k.changed = version{p, c.After}, true
			k.versions = appendItem(k.versions, p, common.TrimLeftZeroes(c.Before[:]))
		}
	}
	return nil
}

// fillBefore completes a move's changes. The log does not know what this store had in their keys.
func (s *Store) fillBefore(moved []entry.Change) ([]entry.Change, error) {
	w := &s.scratch
	moved = slices.Clone(moved)
	for i := range moved {
		var newest version
		if j, ok := w.index[moved[i].Key]; ok {
			newest = w.writes[j].newest
		} else if _, err := s.lookup(newestKey(nil, &moved[i].Key), newest.decode); err != nil {
			return nil, err
		}
		moved[i].Before = newest.value
	}
	return moved, nil
}

// effects returns what a result does to the state.
func effects(r *protocol.Result) []entry.Change {
	if r.Outcome.Verdict == entry.Void {
		return r.Moved
	}
	return append(slices.Clip(r.Outcome.Changes), r.Moved...)
}

// extractCode stores an outcome's code, and returns it with hashes in place of the code.
func (s *Store) extractCode(batch *pebble.Batch, o *entry.Outcome) (*entry.Outcome, error) {
	if len(o.Code) == 0 {
		return o, nil
	}
	stored := *o
	stored.Code = nil
	for _, code := range o.Code {
		hash := crypto.Keccak256Hash(code)
		stored.Code = append(stored.Code, hash[:])
		found, err := s.lookup(codeKey(hash), func([]byte) error { return nil })
		if err != nil {
			return nil, err
		}
		if !found {
			put(batch, codeKey(hash), code)
		}
	}
	return &stored, nil
}

func (s *Store) addToPack(batch *pebble.Batch, before protocol.Tally, r protocol.Result) (err error) {
	w := &s.scratch
	if len(w.pack) == 0 {
		w.pack = appendTally(w.pack, before)
	}
	if w.value, err = r.MarshalMsg(w.value[:0]); err != nil {
		return err
	}
	w.pack = appendItem(w.pack, r.Record.Position, w.value)
	for i := range r.Outcome.Logs {
		if log := &r.Outcome.Logs[i]; log.Group == s.group && !slices.Contains(w.unfiled, log.Address) {
			w.unfiled = append(w.unfiled, log.Address)
		}
	}
	if len(w.pack) >= packBytes {
		w.closePack(batch, r.Record.Position)
	}
	return nil
}

func (w *scratch) closePack(batch *pebble.Batch, last entry.Position) {
	if len(w.pack) == 0 {
		return
	}
	w.key = packKey(w.key[:0], last)
	// Pebble would compress it too, but only after it had filled a memtable.
	w.value = s2.Encode(w.value[:cap(w.value)], w.pack)
	put(batch, w.key, w.value)
	for _, address := range w.unfiled {
		w.loggers[address] = appendPosition(w.loggers[address], last)
	}
	w.pack, w.unfiled = w.pack[:0], w.unfiled[:0]
}

func (w *scratch) writeOf(c *entry.Change) *write {
	i, ok := w.index[c.Key]
	if !ok {
		i = len(w.writes)
		w.index[c.Key] = i
		w.writes = slices.Grow(w.writes, 1)[:i+1]
		w.writes[i] = write{key: c.Key, before: c.Before, newest: version{value: c.Before}, versions: w.writes[i].versions[:0]}
	}
	return &w.writes[i]
}

// finish adds the records that sum up the whole Apply. In key order each
// insertion finds most of its way through the memtable already in the CPU's cache.
func (w *scratch) finish(batch *pebble.Batch, h *head) {
	epoch := h.epoch()
	for i := range w.writes {
		if w.writes[i].changed {
			w.changed = append(w.changed, &w.writes[i])
		}
	}
	slices.SortFunc(w.changed, func(a, b *write) int {
		if a.key.Address != b.key.Address {
			return a.key.Address.Cmp(b.key.Address)
		}
		return a.key.Slot.Cmp(b.key.Slot)
	})
	for _, k := range w.changed {
		w.key = newestKey(w.key[:0], &k.key)
		w.value = appendItem(w.value[:0], k.newest.position, common.TrimLeftZeroes(k.newest.value[:]))
		put(batch, w.key, w.value)
	}
	for _, k := range w.changed {
		if k.newest.position > 0 {
			w.key = versionsKey(w.key[:0], epoch, &k.key, k.newest.position)
			put(batch, w.key, k.versions)
		}
		if k.newest.value == zero {
			w.key = appendKey(append(epochKey(w.key[:0], epoch), zeroSpace), &k.key)
			put(batch, w.key, nil)
		}
	}
	for address, packs := range w.loggers {
		w.key = logsKey(w.key[:0], epoch, address, h.lastResult)
		put(batch, w.key, packs)
	}
}

func (s *Store) verify(writes []write) error {
	for i := range writes {
		k := &writes[i]
		var stored version
		if _, err := s.lookup(newestKey(nil, &k.key), stored.decode); err != nil {
			return err
		}
		if stored.value != k.before {
			s.contradicted(Contradiction{k.key, k.before, stored.value})
		}
	}
	return nil
}
