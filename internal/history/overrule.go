package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// ErrNoCulprit means that a Salvage differs from a settlement, and may itself be what is faulty.
var ErrNoCulprit = errors.New("nothing shows which of the two is wrong")

// replayPastFaults returns a block once each record agrees with its settlement, or may overrule it.
//
// A wrong result spreads through the inputs that later settlements note. So whatever depends on
// an overruled entry runs on the salvager's own results, and is overruled in turn if it then differs.
func (w *salvager) replayPastFaults(ctx context.Context, b *block) (ran *replayed, err error) {
	differs := func(i int) bool { return compare(ran.records[i], b.notes[i]) != nil }
	var wrongInputs []error
	for again := true; again; {
		ran, err = w.replay(ctx, w.withoutDoubtfulInputs(b), farBehind) // as many cores as it takes without asking other nodes
		if err != nil {
			return nil, err
		}
		again, wrongInputs = false, w.checkInputs(ctx, ran.records)
		for i, e := range b.entries {
			if wrongInputs[i] != nil && w.hasFaultyInput(e, b.notes[i]) {
				w.doubtWriters(e)
				again = true
			}
			if w.IsFaulty != nil && b.notes[i] != nil && w.IsFaulty(e, b.notes[i]) {
				w.lastFaulty = max(w.lastFaulty, e.Position)
			}
			if !w.doubtful[e.Position] && differs(i) && w.IsFaulty != nil && w.IsFaulty(e, b.notes[i]) {
				w.doubtful[e.Position], again = true, true
			}
		}
	}
	for i, e := range b.entries {
		if w.FirstUnchecked == 0 && (b.notes[i] == nil || differs(i)) {
			w.FirstUnchecked = e.Position
		}
		if w.FirstDoubtful == 0 && w.doubtful[e.Position] {
			w.FirstDoubtful = e.Position
		}
		switch err := compare(ran.records[i], b.notes[i]); {
		case err == nil && wrongInputs[i] != nil:
			return nil, fmt.Errorf("%w; %w", wrongInputs[i], ErrNoCulprit)
		case err != nil && !w.doubtful[e.Position]:
			return nil, fmt.Errorf("%w; %w", err, ErrNoCulprit)
		case err != nil:
			w.Overruled = append(w.Overruled, e.Position)
		case w.doubtful[e.Position] && w.wasSettledRightly(ran.records[i], b.notes[i]):
			delete(w.doubtful, e.Position)
		}
	}
	return ran, nil
}

// hasFaultyInput reports whether a faulty node may have passed a value on to an entry: it has settled that, or one since any of its writers.
func (w *salvager) hasFaultyInput(e *entry.Entry, note *entry.Settlement) bool {
	return w.IsFaulty != nil && w.IsFaulty(e, note) || slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return c.Writer != 0 && c.Writer <= w.lastFaulty })
}

// doubtWriters has an entry run on the salvager's own results.
func (w *salvager) doubtWriters(e *entry.Entry) {
	for _, c := range e.Claims {
		if c.Writer != 0 {
			w.doubtful[c.Writer] = true
		}
	}
}

// wasSettledRightly reports whether a sound node had the record's own inputs, so that nothing wrong spreads from there.
func (w *salvager) wasSettledRightly(r *segment.Record, note *entry.Settlement) bool {
	return note != nil && bytes.Equal(note.Inputs, r.Entry.PackInputs(r.Work().Inputs)) && !w.IsFaulty(r.Entry, note)
}

// withoutDoubtfulInputs marks the entries that depend on doubtful ones, and returns the block without the inputs noted for them.
func (w *salvager) withoutDoubtfulInputs(b *block) *block {
	stripped := *b
	stripped.notes = slices.Clone(b.notes)
	for i, e := range b.entries {
		if !w.doubtful[e.Previous] && !slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return w.doubtful[c.Writer] }) {
			continue
		}
		w.doubtful[e.Position] = true
		if stripped.notes[i] = nil; b.notes[i] != nil && b.notes[i].Verdict == entry.Void {
			stripped.notes[i] = &entry.Settlement{Verdict: entry.Void} // that stands, since the transaction may have run again
		}
	}
	return &stripped
}
