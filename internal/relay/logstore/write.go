package logstore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// Advance returns the head of a log that has grown by a batch.
func Advance(head protocol.Head, b *entry.Batch) protocol.Head {
	if b.Block != head.Block {
		head.Sealed = head.Position
	}
	if b.Rules != head.Rules {
		head.Rules, head.RulesFrom = b.Rules, head.Position+1
	}
	head.Seq, head.Position, head.Block, head.Time, head.Ancestry = b.Seq, b.Last, b.Block, b.Time, b.Ancestry
	head.Hash, head.Tenure = b.Hash, b.Tenure
	for _, e := range b.Entries {
		if _, ok := e.Placement(); ok {
			head.Placements++
		}
	}
	return head
}

// Write adds the batches that follow the head. Many at once cost less.
func (a *Archive) Write(log []*entry.Batch) error {
	for len(log) > 0 {
		n := 1
		for n < len(log) && log[n].Block == log[0].Block {
			n++
		}
		if err := a.writeBlock(log[:n]); err != nil {
			return err
		}
		log = log[n:]
	}
	return nil
}

// writeBlock adds batches of one block. It writes each table in order, which
// spares the memtable most of its searching.
func (a *Archive) writeBlock(log []*entry.Batch) error {
	a.mu.RLock()
	head, layout := a.head, a.layout
	a.mu.RUnlock()
	size := 0 // a batch that grows by doubling leaves several times its size in garbage
	for _, b := range log {
		size += BatchSize(b) * 3 / 4
	}
	w := &writer{batch: a.db.NewBatchWithSize(size), era: layout.Eras[len(layout.Eras)-1]}
	defer w.batch.Close()
	begins := a.beginsEra(w.era, head, log[0])
	if begins {
		w.era = era{Block: log[0].Block, Seq: log[0].Seq, First: head.Position + 1}
		layout.Eras = append(slices.Clip(layout.Eras), w.era)
	}
	if log[0].Block != head.Block {
		w.indexBlock(log[0])
	}
	var all []*entry.Entry
	for _, b := range log {
		if b.Seq != head.Seq+1 || b.Last != head.Position+entry.Position(len(b.Entries)) {
			return fmt.Errorf("batch %d, ending at position %d, does not follow batch %d, ending at %d", b.Seq, b.Last, head.Seq, head.Position)
		}
		if err := head.CheckNext(b); err != nil {
			return err
		}
		if b.Tenure != head.Tenure {
			w.set(lasting.table(tenures).number(b.Seq), pack(nil, b.Tenure))
		}
		head, all = Advance(head, b), append(all, b.Entries...)
		w.header(b)
		w.keepHash(b)
	}
	w.set(w.table(blocks).number(head.Block), append(pack(nil, head.Time, uint64(head.Sealed+1), uint64(head.Position)), head.Ancestry...))
	for _, e := range all {
		w.value, _ = e.MarshalMsg(stored.Begin(w.value[:0]))
		w.set(w.table(entries).position(e.Position), w.value)
		if p, ok := e.Placement(); ok {
			w.value, _ = p.MarshalMsg(stored.Begin(w.value[:0]))
			w.set(lasting.table(placements).position(e.Position), w.value)
		}
	}
	w.indexGroups(all)
	attempts := slices.DeleteFunc(all, (*entry.Entry).IsStep)
	w.indexAttempts(attempts)
	for _, b := range log {
		w.settle(&layout, &head, b)
		for _, c := range b.Code {
			w.set(lasting.table(code).bytes(crypto.Keccak256(c)), c)
		}
	}
	w.value, _ = head.MarshalMsg(stored.Begin(w.value[:0]))
	w.set(headKey, w.value)

	a.mu.Lock()
	defer a.mu.Unlock()
	layout = a.layout // pruning may have changed it
	if begins {
		layout.Eras = append(slices.Clip(layout.Eras), w.era)
		w.setLayout(layout)
	}
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	a.head, a.layout = head, layout
	for _, e := range attempts {
		a.sieves.add(e, layout.Eras[0].First)
	}
	return nil
}

func (a *Archive) beginsEra(current era, head protocol.Head, next *entry.Batch) bool {
	length := max(a.retention()/erasPerRetention, entry.BlocksPerSecond)
	return a.options.Retention > 0 && next.Block > head.Block && next.Block >= current.Block+length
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

func (w *writer) header(b *entry.Batch) {
	header := *b
	header.Entries = nil
	w.value, _ = header.MarshalMsg(stored.Begin(pack(w.value[:0], uint64(len(b.Entries)))))
	w.set(w.table(batches).number(b.Seq), w.value)
}

func (w *writer) indexBlock(first *entry.Batch) {
	for _, hash := range []common.Hash{first.Ancestry.Hash(), entry.Opening(first.Block, first.Ancestry).Hash} {
		w.set(w.table(located).bytes(hash[:]), pack(nil, first.Block, 0))
	}
}

func (w *writer) indexGroups(all []*entry.Entry) {
	type run struct {
		last  entry.Position
		steps []byte
	}
	runs := map[entry.Group]*run{}
	for _, e := range all {
		for _, g := range e.Groups {
			r := runs[g]
			if r == nil {
				r = &run{}
				runs[g] = r
			}
			r.last, r.steps = e.Position, pack(r.steps, uint64(e.Position-r.last))
		}
	}
	for _, g := range slices.Sorted(maps.Keys(runs)) {
		w.set(w.table(groups).group(g).position(runs[g].last), runs[g].steps)
	}
}

// indexAttempts reorders its argument.
func (w *writer) indexAttempts(all []*entry.Entry) {
	slices.SortFunc(all, func(a, b *entry.Entry) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	for _, e := range all {
		w.set(w.table(hashes).bytes(e.Hash[:hashBytes]).position(e.Position), nil)
	}
	slices.SortFunc(all, func(a, b *entry.Entry) int { return bytes.Compare(a.Sender[:], b.Sender[:]) })
	for _, e := range all {
		w.set(w.table(senders).address(e.Sender).number(e.Nonce).position(e.Position), nil)
	}
}

// settle files each verdict in the era of its entry.
func (w *writer) settle(l *layout, head *protocol.Head, b *entry.Batch) {
	for _, s := range b.Settled {
		if i := l.eraOf(s.Position); i >= 0 {
			w.value = pack(w.value[:0], uint64(s.Verdict), s.GasUsed, b.Block-l.Eras[i].Block)
			w.value = pack(w.value, s.Receipt, s.Writes, uint64(s.Source), uint64(s.Answerer))
			w.value = append(w.value, s.Inputs...)
			w.set(l.Eras[i].tableIn(w.key[:], verdicts).position(s.Position), w.value)
			if s.Verdict == entry.Void {
				rules := head.Rules
				if s.Position < head.RulesFrom { // it was ordered before the switch
					rules--
				}
				w.set(l.Eras[i].tableIn(w.key[:], located).bytes(entry.Voided(rules, s.Position).Hash.Bytes()), pack(nil, 0, uint64(s.Position)))
			}
		}
	}
}
