package logstore

import (
	"container/heap"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// Some settlements state no inputs, so their entries need their writers, and those may need theirs. Such a chain can
// be of any length, and the group at its end may stop only later. So PruneAlone keeps this true of the whole archive:
//
//	Each entry has its inputs in its witnesses or its settlement, or else its writers are in the archive too.
//
// It spares every chain that leads out of the oldest era. One that is still needed at the next pruning is cut: its old
// part is run once, the results are written into the entries that stay, and the rest goes. So a chain keeps about one more
// era of itself however long it lasts, and ordinary traffic, whose chains are short, has hardly anything run here.

// A Runner returns an entry's outcome, or nil if the library lacks some code. An error ends the pruning.
type Runner func(work *entry.Work, library func(common.Hash) ([]byte, bool)) (*entry.Outcome, error)

// addCrossings adds what is about to be pruned and is needed by entries that stay, up to a block and a position, whose settlements state no inputs.
// It reads those entries as they were written, since a spared copy may not outlive this pruning.
func (v *View) addCrossings(c *closure, lastBlock uint64, last entry.Position) {
	heir := v.Eras[1]
	for p := range v.without(heir.First, last, func(f fate) bool { return f.hasInputs }) {
		e := v.entry(p)
		if e.Block > lastBlock {
			return
		}
		if e.Previous != 0 && e.Previous < heir.First {
			heap.Push(&c.todo, e.Previous)
		}
		for i := range e.Claims {
			if writer := e.Claims[i].Writer; writer != 0 && writer < heir.First {
				heap.Push(&c.todo, writer)
			}
		}
	}
}

// cutChains copies some entries with all their inputs as witnesses. It leaves to the closure those whose inputs it can't find.
func (v *View) cutChains(c *closure, w *writer, ends []entry.Position, run Runner) error {
	positions, lastUse, err := v.sources(ends)
	if err != nil {
		return err
	}
	slices.Sort(ends)
	outcomes := map[entry.Position]*entry.Outcome{}
	for _, p := range positions {
		e, err := v.Entry(p)
		if err != nil {
			return err
		}
		note := v.SettlementAt(p)
		work := workOf(e, note, outcomes)
		for i := range e.Claims {
			if writer := e.Claims[i].Writer; lastUse[writer] == p {
				delete(outcomes, writer)
			}
		}
		if work != nil {
			outcome, err := run(work, v.Code)
			if err != nil {
				return err
			}
			if outcome == nil || !outcome.Checksums().Match(note) { // a run here never overrules the log
				work = nil
			} else if lastUse[p] != 0 {
				outcomes[p] = &entry.Outcome{Changes: outcome.Changes, Code: outcome.Code}
			}
		}
		if _, isEnd := slices.BinarySearch(ends, p); !isEnd {
			continue
		}
		if work == nil {
			heap.Push(&c.todo, p)
		} else if err := v.copyExact(c, w, work); err != nil {
			return err
		}
	}
	return nil
}

// sources returns, in log order, some entries and all in the archive that their inputs come from.
// lastUse has, for each writer, the last of them that needs it.
func (v *View) sources(ends []entry.Position) (positions []entry.Position, lastUse map[entry.Position]entry.Position, _ error) {
	walk := &closure{todo: slices.Clone(ends)}
	heap.Init(&walk.todo)
	lastUse = map[entry.Position]entry.Position{}
	for p := walk.next(); p != 0; p = walk.next() {
		e, err := v.Entry(p)
		if rpc.CodeOf(err) == rpc.Pruned {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		positions = append(positions, p)
		if note := v.SettlementAt(p); note != nil && len(note.Inputs) > 0 {
			continue
		}
		for i := range e.Claims {
			if writer := e.Claims[i].Writer; writer != 0 && lastUse[writer] == 0 {
				lastUse[writer] = p
				heap.Push(&walk.todo, writer)
			}
		}
	}
	slices.Reverse(positions)
	return positions, lastUse, nil
}

// workOf returns nil unless the entry is settled, and its settlement or the outcomes have all its inputs.
func workOf(e *entry.Entry, note *entry.Settlement, outcomes map[entry.Position]*entry.Outcome) *entry.Work {
	if note == nil {
		return nil
	}
	work := &entry.Work{Entry: e, Doomed: note.Verdict == entry.Void}
	if inputs, stated := e.UnpackInputs(note.Inputs); stated {
		work.Inputs = inputs
		return work
	}
	for i := range e.Claims {
		claim := &e.Claims[i]
		value := claim.Value
		if claim.Writer != 0 {
			writer := outcomes[claim.Writer]
			if writer == nil || writer.Find(&claim.Key) == nil {
				return nil
			}
			if value = writer.Find(&claim.Key).After; claim.Kind == entry.Code {
				work.Code = append(work.Code, writer.Code...)
			}
		}
		work.Inputs = append(work.Inputs, value)
	}
	return work
}

// copyExact copies an entry so that it needs no writer. The code that it took from writers joins the log's.
func (v *View) copyExact(c *closure, w *writer, work *entry.Work) error {
	e := work.Entry
	for i := range e.Claims {
		if claim := &e.Claims[i]; claim.Writer != 0 {
			claim.Witness, claim.Writer = entry.Witness{Value: work.Inputs[i], AsOf: e.Position - 1}, 0
		}
	}
	for _, created := range work.Code {
		w.set(lasting.table(code).bytes(crypto.Keccak256(created)), created)
	}
	if !work.Doomed || v.ran(e.Previous) {
		e.Previous = 0
	}
	c.visit(e)
	return v.copyEntry(w, e)
}
