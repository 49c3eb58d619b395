package sim

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

// The ledger is the one log that there may ever be. The first sequencer to apply
// a record adds it, and all that follow, in any life, must derive the same (P1).
// It is also every relay's archive: each serves the part that it has applied.
type ledger struct {
	proposals  [][]byte
	batches    [][]byte
	entries    []*entry.Entry // entries[0] is position 1
	settled    []entry.Settlement
	notes      map[entry.Position]note // those of settled that are not lost
	placements []*placement.Map        // after 0, 1, … switches
	code       map[common.Hash][]byte
}

// A note is a settlement, with the batch that holds it.
type note struct {
	entry.Settlement
	seq uint64
}

func (w *world) logged(by *sequencer, proposal []byte, b *entry.Batch) {
	l := &w.log
	encoded, err := b.MarshalMsg(nil)
	must(err)
	if b.Seq <= uint64(len(l.batches)) {
		if !bytes.Equal(proposal, l.proposals[b.Seq-1]) || !bytes.Equal(encoded, l.batches[b.Seq-1]) {
			failf("P1: %v has another batch %d than the one that was saved", by, b.Seq)
		}
		return
	}
	w.fingerprint.Write(encoded)
	l.proposals, l.batches = append(l.proposals, proposal), append(l.batches, encoded)
	l.entries, l.settled = append(l.entries, b.Entries...), append(l.settled, b.Settled...)
	for _, s := range b.Settled {
		if w.chance(w.weather.notes.lost) {
			w.mark("settlement is lost", s.Position)
		} else {
			l.notes[s.Position] = note{s, b.Seq}
		}
	}
	for _, code := range b.Code {
		if l.code == nil {
			l.code = map[common.Hash][]byte{}
		}
		l.code[crypto.Keccak256Hash(code)] = code
	}
	for _, e := range b.Entries {
		w.mark("entry", e.Position, "nonce", e.Nonce, "of", e.Sender, "groups", e.Groups)
		if p, ok := e.Placement(); ok {
			w.mark("move switches", p.Range, "to", p.Group)
			l.placements = append(l.placements, l.placement().With(p))
		} else if len(e.Moves) > 0 && !e.IsStep() {
			w.mark("move mirrors a transaction", e.Position)
		}
		if e.Previous != 0 {
			w.mark("entry chained to the sender's previous", e.Previous)
		}
	}
}

func (l *ledger) placement() *placement.Map { return l.placements[len(l.placements)-1] }

func (l *ledger) last() entry.Position { return entry.Position(len(l.entries)) }

// settlement returns what a relay with that head knows of an entry's, or nil.
func (l *ledger) settlement(p entry.Position, head protocol.Head) *entry.Settlement {
	if n, ok := l.notes[p]; ok && n.seq <= head.Seq {
		return &n.Settlement
	}
	return nil
}

// attempt returns a transaction's latest attempt, or nil.
func (l *ledger) attempt(hash common.Hash, upTo entry.Position) *entry.Entry {
	for p := upTo; p > 0; p-- {
		if e := l.entries[p-1]; e.Hash == hash {
			return e
		}
	}
	return nil
}

// relay answers from the sequencer's part of the log, if that reaches the position.
func relay[T any](p entry.Position, answer func(head protocol.Head) T) func(*sequencer) (T, status) {
	return func(s *sequencer) (value T, _ status) {
		if s.order == nil || s.order.Head().Position < p {
			return value, silent
		}
		return answer(s.order.Head()), answered
	}
}

func (n *node) fetchEntry(p entry.Position) *entry.Entry {
	return insist(n, n.w.sequencers, relay(p, func(protocol.Head) *entry.Entry { return n.w.log.entries[p-1] }))
}
