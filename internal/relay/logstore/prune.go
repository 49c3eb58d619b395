package logstore

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// retention is in blocks. Ages go by those, and not by the log's time: a jump of the
// leader's clock adds one block, but may add hours, after which that time stands still.
func (a *Archive) retention() uint64 {
	return uint64(a.options.Retention.Seconds() * float64(entry.BlocksPerSecond))
}

// Due reports whether the oldest era is older than the retention, and ends no later than the last block that history has sealed.
func (a *Archive) Due(sealed uint64) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return len(a.layout.Eras) > 1 && a.layout.Eras[1].Block-1 <= sealed && a.dueAfter(a.layout.Eras[1]) < a.head.Block
}

// dueAfter returns the last block during which the era before this one is within the retention.
func (a *Archive) dueAfter(next era) uint64 {
	return next.Block + a.retention() + entry.BlocksPerSecond/2
}

// WithinRetention returns how far the archive would reach if its oldest era were just about to be due. Whatever follows is there only because pruning is held up.
func (a *Archive) WithinRetention() (block uint64, position entry.Position, err error) {
	err = a.Read(func(v *View) error {
		if block, position = v.Head.Block, v.Head.Position; len(v.Eras) < 2 || a.dueAfter(v.Eras[1]) >= block {
			return nil
		}
		last, err := v.Block(a.dueAfter(v.Eras[1]), false, false)
		if err == nil {
			block, position = last.Number, last.Last
		}
		return err
	})
	return block, position, err
}

// OldestEra returns the blocks that Prune would drop. It must be Due.
func (a *Archive) OldestEra() (first, last uint64) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.layout.Eras[0].Block, a.layout.Eras[1].Block - 1
}

// OldestEraHash returns that of the last batch that Prune would drop, or 0 if it can't be read. The era must be Due.
func (a *Archive) OldestEraHash() (hash uint64) {
	_ = a.Read(func(v *View) error { // damage there is one more reason to prune
		last, err := v.Proof(v.Eras[1].Seq - 1)
		if err == nil && last.Block == v.Eras[1].Block-1 {
			hash = last.Hash
		}
		return err
	})
	return hash
}

// Prune drops the oldest era, which must be Due, but spares what each group g
// needs to restart after position durable[g]. It refuses while an attempt of
// that era is unsettled, because that one's sender could no longer be counted,
// and for a while after, because later attempts may name it as their previous.
func (a *Archive) Prune(durable []entry.Position) error { return a.prune(durable, nil) }

// PruneAlone is Prune that does not count on history, which may be absent or dropped, for what an entry wrote once hosts have pruned that.
// Every entry that stays can still be run from the archive alone, whichever group stops later. See chains.go.
func (a *Archive) PruneAlone(durable []entry.Position, run Runner) error {
	return a.prune(durable, run)
}

func (a *Archive) prune(durable []entry.Position, run Runner) error {
	if err := a.Seal(); err != nil {
		return err
	}
	var kept layout
	w := &writer{batch: a.db.NewBatch(), era: lasting}
	defer w.batch.Close()
	err := a.Read(func(v *View) error {
		void, settledAt, err := v.voids()
		if err != nil {
			return err
		}
		v.foldSenders(w, void)
		if kept, err = v.spare(w, durable, settledAt, run); err != nil {
			return err
		}
		return w.batch.DeleteRange(key{}.number(v.Eras[0].Block), key{}.number(v.Eras[1].Block), nil)
	})
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	kept.Eras = a.layout.Eras[1:]
	w.setLayout(kept)
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	n := slices.IndexFunc(a.segments, func(s *segment) bool { return s.era != a.layout.Eras[0] }) // the next era has a batch
	a.prunings = append(slices.Clip(a.prunings), &pruning{a.segments[:n], a.views})
	a.layout, a.segments, a.views = kept, slices.Clone(a.segments[n:]), new(atomic.Int64)
	return nil
}

// voids returns the void positions of the oldest era, and the block in which the last of its attempts was settled.
func (v *View) voids() (void map[entry.Position]bool, settledAt uint64, _ error) {
	void, next := map[entry.Position]bool{}, v.Eras[1].First
	first, latest := v.Eras[0].First, uint64(0)
	isSettled := make([]bool, next-first)
	v.fates(first, next-1, func(p entry.Position, f fate) {
		if isSettled[p-first], latest = true, max(latest, f.seq); f.verdict == entry.Void {
			void[p] = true
		}
	})
	if i := slices.Index(isSettled, false); i >= 0 {
		return nil, 0, fmt.Errorf("the attempt at position %d is not settled", first+entry.Position(i))
	}
	if latest > 0 {
		f, _ := v.frame(latest)
		settledAt = f.block
	}
	if settledAt+v.archive.retention()/2 > v.Head.Block {
		return nil, 0, fmt.Errorf("an attempt before position %d was settled only lately", next)
	}
	return void, settledAt, nil
}

// oldestIndexes returns those of the oldest era, which has been sealed.
func (v *View) oldestIndexes() (all []*sealedIndex) {
	n := slices.IndexFunc(v.segments, func(s *segment) bool { return s.era != v.Eras[0] })
	for x := range v.indexes(slices.All(v.segments[:n])) {
		all = append(all, x.(*sealedIndex))
	}
	return all
}

// foldSenders adds the oldest era's attempts to their senders' counts. It takes the senders by their first byte, so that few counts are in a map at once.
func (v *View) foldSenders(w *writer, void map[entry.Position]bool) {
	indexes, counts := v.oldestIndexes(), map[common.Address]count{}
	for first := range 256 {
		clear(counts)
		for _, x := range indexes {
			v.fail(x.senders.ascend([]byte{byte(first)}, []byte{byte(first)}, func(row []byte) bool {
				sender, a := x.attempt(row)
				c := counts[sender]
				if c.pending = max(c.pending, a.untried); !void[a.position] {
					c.nonce = max(c.nonce, a.nonce+1)
				}
				counts[sender] = c
				return true
			}))
		}
		for _, sender := range slices.SortedFunc(maps.Keys(counts), common.Address.Cmp) {
			old, c := v.count(sender), counts[sender]
			w.value = pack(w.value[:0], max(old.nonce, c.nonce), max(old.pending, c.pending))
			w.set(w.table(nonces).address(sender), w.value)
		}
	}
}
