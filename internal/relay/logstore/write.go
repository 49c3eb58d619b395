package logstore

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// Append adds the batches that follow the head. Many at once cost less. It waits for the disk only if that is far behind.
// If it fails with database.IsFull it may have added the first batches, and may be called again with the rest.
func (a *Archive) Append(log []*Batch) error {
	compressAhead(log)
	for len(log) > 0 {
		n := 1
		for n < len(log) && log[n].Header.Block == log[0].Header.Block {
			n++
		}
		if err := a.saver.makeRoom(); err != nil {
			return err
		}
		if err := a.appendBlock(log[:n]); err != nil {
			return err
		}
		log = log[n:]
	}
	return nil
}

// appendBlock adds batches of one block.
func (a *Archive) appendBlock(log []*Batch) error {
	a.mu.RLock()
	before, layout := a.head, a.layout
	a.mu.RUnlock()
	w := &writer{batch: a.db.NewBatch(), era: layout.Eras[len(layout.Eras)-1]}
	defer w.batch.Close()
	head, first := before, &log[0].Header
	begins := a.beginsEra(w.era, head, first)
	if begins {
		w.era = era{Block: first.Block, Seq: first.Seq, First: head.Position + 1}
		layout.Eras = append(slices.Clip(layout.Eras), w.era)
	}
	if first.Block != head.Block {
		w.indexBlock(first)
	}
	for _, packed := range log {
		b := &packed.Header
		if b.Seq != head.Seq+1 || b.Last != head.Position+entry.Position(len(packed.Entries)) {
			return fmt.Errorf("batch %d, ending at position %d, does not follow batch %d, ending at %d", b.Seq, b.Last, head.Seq, head.Position)
		}
		if err := head.CheckNext(b); err != nil {
			return err
		}
		w.keepLasting(&head, packed.PackedBatch)
		head = Advance(head, packed.PackedBatch)
		w.indexVoids(&layout, &head, packed.PackedBatch)
	}
	w.set(w.table(blocks).number(head.Block), append(pack(nil, head.Time, uint64(head.Sealed+1), uint64(head.Position)), head.Ancestry...))
	w.value, _ = head.MarshalMsg(stored.Begin(w.value[:0]))
	w.set(headKey, w.value)
	a.addFrames(w, before.Position+1, log) // only now that nothing can refuse them

	a.mu.Lock()
	defer a.mu.Unlock()
	layout = a.layout // pruning may have changed it
	if begins {
		layout.Eras = append(slices.Clip(layout.Eras), w.era)
		w.setLayout(layout)
	}
	if err := a.commitFrames(w); err != nil {
		return err
	}
	a.head, a.layout = head, layout
	return nil
}

func (a *Archive) beginsEra(current era, head protocol.Head, next *entry.Batch) bool {
	length := max(a.retention()/erasPerRetention, entry.BlocksPerSecond)
	return a.options.Retention > 0 && next.Block > head.Block && next.Block >= max(current.Block, a.options.GenesisBlock)+length
}

// addFrames puts batches of the writer's era, whose entries begin at a position, in the open segment or in a new one. commitFrames must follow.
func (a *Archive) addFrames(w *writer, first entry.Position, log []*Batch) {
	if s := a.open; s == nil || s.era != w.era || s.size().bytes >= segmentBytes || first-s.first >= a.segmentEntries {
		a.open = a.newSegment(w.era, log[0].Header.Seq, first, rand.Uint64())
		a.open.index = newOpenIndex(a.open.seq, first)
		a.open.hasSecondCopy.Store(a.options.IsOnlyCopy != nil && a.options.IsOnlyCopy())
		a.saver.begin(a.open)
	}
	for _, b := range log {
		a.open.index.(*openIndex).add(b.PackedBatch)
	}
	for _, b := range log { // a pass of its own, so that compressAhead has had time
		compressed := b.Compressed()
		offset := a.open.add(compressed)
		a.saver.grew(frameHeaderBytes + len(compressed))
		w.value = pack(w.value[:0], b.Header.Seq, offset, uint64(len(compressed)), b.Header.Block)
		if w.set(w.table(frames).number(b.Header.Seq), w.value); len(b.Entries) > 0 {
			w.set(w.table(framesByEnd).position(b.Header.Last), w.value)
		}
	}
	w.setSegment(a.open, a.open.size())
}

// commitFrames shows readers what addFrames has added. The lock is held.
func (a *Archive) commitFrames(w *writer) error {
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if n := len(a.segments); n == 0 || a.segments[n-1] != a.open {
		a.segments, a.growing = append(slices.Clip(a.segments), a.open), a.open
	}
	return nil
}

// A writer fills one Pebble batch.
type writer struct {
	batch *pebble.Batch
	era   era
	key   [64]byte
	value []byte
}

func (w *writer) table(t byte) key { return w.era.tableIn(w.key[:], t) }

func (w *writer) set(k key, value []byte) {
	_ = w.batch.Set(k, value, nil) // only an indexed batch can fail
}

func (w *writer) setLayout(l layout) {
	value, _ := json.Marshal(l) // it holds only numbers
	w.set(layoutKey, value)
}

// keepLasting writes what outlives the era of a batch that follows a head.
func (w *writer) keepLasting(head *protocol.Head, packed *entry.PackedBatch) {
	b := &packed.Header
	if b.Tenure != head.Tenure {
		w.set(lasting.table(tenures).number(b.Seq), pack(nil, b.Tenure))
	}
	w.keepHash(b)
	for p := range PlacementsOf(packed) {
		w.value, _ = p.MarshalMsg(stored.Begin(w.value[:0]))
		w.set(lasting.table(placements).position(p.Since), w.value)
	}
	for _, c := range b.Code {
		w.set(lasting.table(code).bytes(crypto.Keccak256(c)), c)
	}
}

func (w *writer) indexBlock(first *entry.Batch) {
	for _, hash := range []common.Hash{first.Ancestry.Hash(), entry.Opening(first.Block, first.Ancestry).Hash} {
		w.set(w.table(located).bytes(hash[:]), pack(nil, first.Block, 0))
	}
}

// indexVoids files the system transaction of each void in the era of its entry.
func (w *writer) indexVoids(l *layout, head *protocol.Head, b *entry.PackedBatch) {
	for _, s := range b.Settled {
		if s.Verdict() != entry.Void {
			continue
		}
		p := s.Position()
		i := l.eraOf(p)
		file := func(rules compat.Version) {
			w.set(l.Eras[i].tableIn(w.key[:], located).bytes(entry.Voided(rules, p).Hash.Bytes()), pack(nil, 0, uint64(p)))
		}
		if i < 0 {
			continue
		}
		if file(head.Rules); p < head.RulesFrom { // it was ordered under any earlier rules. Locate tells which hash is the true one
			file(compat.Version1)
		}
	}
}
