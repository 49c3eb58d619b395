package sim

import (
	"bytes"
	"slices"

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
	packed     []*entry.PackedBatch
	entries    []*entry.Entry // entries[0] is position 1
	settled    []entry.Settlement
	notes      map[entry.Position]note // those of settled that are not lost
	placements []*placement.Map        // after 0, 1, … switches
	code       map[common.Hash][]byte

	unsettled    []*entry.Entry                 // in order
	longestChain int                            // of entries that were unsettled at once, each depending on the one before
	attempts     map[common.Hash][]*entry.Entry // by transaction
	unfinished   map[common.Hash]bool           // saved, and not known to have run
	certain      []entry.Position               // first attempts that were placed while the log was crowded
}

// maxAttempts is how many entries one transaction may take. The last is exact, so it can't be void.
const maxAttempts = 9

func newLedger(groups int) ledger {
	return ledger{
		placements: []*placement.Map{placement.New(groups)}, notes: map[entry.Position]note{}, code: map[common.Hash][]byte{},
		attempts: map[common.Hash][]*entry.Entry{}, unfinished: map[common.Hash]bool{},
	}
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
	l.packed = append(l.packed, b.Pack())
	l.measureChains(b)
	for _, s := range b.Settled {
		if s.Verdict != entry.Void {
			delete(l.unfinished, l.entries[s.Position-1].Hash)
		}
		if w.chance(w.weather.notes.lost) {
			w.mark("settlement is lost", s.Position)
		} else {
			l.notes[s.Position] = note{s, b.Seq}
		}
	}
	for _, code := range b.Code {
		l.code[crypto.Keccak256Hash(code)] = code
	}
	for _, e := range b.Entries {
		w.mark("entry", e.Position, "nonce", e.Nonce, "of", e.Sender, "groups", e.Groups, e.Hash)
		if !e.IsStep() {
			w.attempted(e)
			w.checkSender(e)
			if len(l.attempts[e.Hash]) == 1 && isCrowded(proposal) {
				w.mark("crowded log takes a transaction", e.Position)
				l.certain = append(l.certain, e.Position)
			}
		}
		if p, ok := e.Placement(); ok {
			if p.Range.Share.IsSet() {
				w.mark("move of a share switches", p.Range, "to", p.Group)
			} else {
				w.mark("move switches", p.Range, "to", p.Group)
			}
			l.placements = append(l.placements, l.placement().With(p))
		} else if len(e.Moves) > 0 && !e.IsStep() {
			w.mark("move mirrors a transaction", e.Position)
		}
		if e.Previous != 0 {
			w.mark("entry chained to the sender's previous", e.Previous)
		}
	}
}

func isCrowded(record []byte) bool {
	var header protocol.Proposal
	_, err := header.UnmarshalMsg(record)
	must(err)
	return header.Crowded
}

// measureChains follows each unsettled entry back through its writers and its sender's previous attempt.
func (l *ledger) measureChains(b *entry.Batch) {
	l.unsettled = slices.DeleteFunc(append(l.unsettled, b.Entries...), func(e *entry.Entry) bool {
		return slices.ContainsFunc(b.Settled, func(s entry.Settlement) bool { return s.Position == e.Position })
	})
	lengths := map[entry.Position]int{}
	for _, e := range l.unsettled {
		before := lengths[e.Previous]
		for _, c := range e.Claims {
			before = max(before, lengths[c.Writer])
		}
		lengths[e.Position], l.longestChain = before+1, max(l.longestChain, before+1)
	}
}

func (w *world) attempted(e *entry.Entry) {
	l := &w.log
	if l.attempts[e.Hash] == nil {
		l.unfinished[e.Hash] = true
	} else if last := l.attempt(e.Hash, e.Position); last.GasClaim != 0 && e.GasClaim > 2*last.GasClaim {
		w.mark("retry claims far more gas", e.Position)
	}
	switch l.attempts[e.Hash] = append(l.attempts[e.Hash], e); len(l.attempts[e.Hash]) {
	case maxAttempts:
		w.mark("transaction needs its last attempt", e.Position)
	case maxAttempts + 1:
		failf("a livelock: position %d is attempt %d at %v", e.Position, maxAttempts+1, e.Hash)
	}
}

func (l *ledger) placement() *placement.Map { return l.placements[len(l.placements)-1] }

// movedSince reports whether a key that an entry writes has changed its group since. The new group has no record of the entry.
func (l *ledger) movedSince(e *entry.Entry) bool {
	return slices.ContainsFunc(e.Claims, func(c entry.Claim) bool {
		_, since := l.placement().At(c.Address, entry.Forever)
		return c.Write && since > e.Position
	})
}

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
	for _, e := range slices.Backward(l.attempts[hash]) {
		if e.Position <= upTo {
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
