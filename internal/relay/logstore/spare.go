package logstore

import (
	"container/heap"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// reachBlocks is how far back an entry's writers can be, with room to
	// spare: the sequencer accepts no witness older than four seconds.
	reachBlocks = 10 * entry.BlocksPerSecond
	commitBytes = 4 << 20
)

// spare copies into the second era what groups would lack without the first:
// their entries after their durable positions and the attempts that are unsettled, each with its settlement.
// That usually states the entry's inputs. Where it does not, the entries from which they can be recomputed are
// spared in the same way. The next pruning does it all again, so a copy that is no longer needed goes with its era.
//
// With a Runner it also spares what any entry that stays would lack. It returns the new layout, less its eras.
func (v *View) spare(w *writer, durable []entry.Position, settledAt uint64, run Runner) (layout, error) {
	heir, last := v.Eras[1], v.Head.Position
	reach := max(heir.Block, settledAt) + reachBlocks // no entry of a later block names one of the first era
	if i := v.find(func(e era) bool { return e.Block > reach }); i+1 < len(v.Eras) {
		last = v.Eras[i+1].First - 1
	}
	kept := layout{Dropped: v.dropped(durable)}
	c := &closure{roots: map[entry.Position]bool{}, published: map[entry.Key][]entry.Witness{}}
	for i, after := range durable {
		g := entry.Group(i)
		for p := range v.positions(g, after) {
			if p > last {
				break
			}
			if p < heir.First {
				w.set(heir.table(sparedMembers).group(g).position(p), nil)
			}
			c.addRoot(p)
		}
	}
	for p := range v.without(heir.First, last, func(fate) bool { return true }) {
		c.addRoot(p)
	}
	if run != nil {
		v.addCrossings(c, reach, last)
	}
	if len(c.todo) > 0 {
		kept.Spared = c.todo[0]
	}
	copies := &writer{batch: v.archive.db.NewBatch(), era: heir}
	defer copies.batch.Close()
	if run != nil {
		ends, err := v.copyClosure(c, copies, v.Eras[0].First)
		if err == nil {
			err = v.cutChains(c, copies, ends, run)
		}
		if err != nil {
			return kept, err
		}
	}
	if _, err := v.copyClosure(c, copies, 0); err != nil {
		return kept, err
	}
	return kept, copies.batch.Commit(pebble.NoSync)
}

// dropped returns what Dropped will be without the oldest era.
func (v *View) dropped(durable []entry.Position) map[entry.Group]entry.Position {
	dropped := map[entry.Group]entry.Position{}
	maps.Copy(dropped, v.Dropped)
	drop := func(g entry.Group, p entry.Position) {
		if int(g) >= len(durable) || p <= durable[g] {
			dropped[g] = max(dropped[g], p)
		}
	}
	for k := range v.ascend(v.Eras[0].table(sparedMembers), prefixBytes) {
		drop(k.member(), k.lastPosition())
	}
	for _, x := range v.oldestIndexes() {
		v.fail(x.groups.ascend(nil, nil, func(row []byte) bool {
			drop(x.member(row))
			return true
		}))
	}
	return dropped
}

// copyClosure walks until nothing is left to do. Before a position it stops at the entries that
// need others and are not a group's own. It returns those, and has not copied them.
func (v *View) copyClosure(c *closure, w *writer, stopBefore entry.Position) (ends []entry.Position, _ error) {
	gone := 0
	for p := c.next(); p != 0; p = c.next() {
		e, err := v.Entry(p)
		if rpc.CodeOf(err) == rpc.Pruned {
			gone++
			continue
		}
		if err != nil {
			return nil, err
		}
		note := v.SettlementAt(p)
		if note == nil || len(note.Inputs) == 0 {
			if p < stopBefore && !c.roots[p] && slices.ContainsFunc(e.Claims, hasWriter) {
				ends = append(ends, p)
				continue
			}
			if e.Previous != 0 && !c.roots[p] && v.ran(e.Previous) {
				e.Previous = 0
			}
			c.visit(e)
		} else if p >= w.era.First {
			continue // it needs no other entry, and its era stays
		}
		if err := v.copyEntry(w, e); err != nil {
			return nil, err
		}
	}
	if gone > 0 { // its hosts will then ask history
		v.archive.options.Log.Warn("a group might need entries that were pruned earlier", "entries", gone)
	}
	return ends, nil
}

// copyEntry commits as it goes: nobody looks at the copies until their era is the oldest.
func (v *View) copyEntry(w *writer, e *entry.Entry) error {
	if note := v.Settlement(e.Position); note != nil && e.Position < w.era.First {
		w.set(w.table(sparedSettled).position(e.Position), append(stored.Begin(nil), note...))
	}
	w.value, _ = e.MarshalMsg(stored.Begin(w.value[:0]))
	w.set(w.table(spared).position(e.Position), w.value)
	if v.failure != nil || w.batch.Len() <= commitBytes {
		return v.failure
	}
	defer w.batch.Reset()
	return w.batch.Commit(pebble.NoSync)
}

func hasWriter(c entry.Claim) bool { return c.Writer != 0 }

// ran reports whether an attempt is known not to be void.
func (v *View) ran(p entry.Position) bool {
	note := v.SettlementAt(p)
	return note != nil && note.Verdict != entry.Void
}

// A closure walks from some entries back to all that their inputs come from, newest first.
//
// It ends at an entry whose settlement states its inputs. Such an entry is never changed, because hosts compare
// that list with their own. Witnesses alone would not end it: those of a busy pool's keys are of different positions.
//
// From any other entry it goes on, except where a witness or a verdict already tells an input.
// A host may walk in another order and not meet that one, so the walk writes the
// input into the entry. The outcome is the same, and no spared entry needs another
// that was not spared.
type closure struct {
	roots     map[entry.Position]bool
	todo      positionHeap
	current   entry.Position
	published map[entry.Key][]entry.Witness
}

func (c *closure) addRoot(p entry.Position) {
	c.roots[p] = true
	heap.Push(&c.todo, p)
}

// next returns the newest position that has not been visited, or 0.
func (c *closure) next() entry.Position {
	for len(c.todo) > 0 {
		if p := heap.Pop(&c.todo).(entry.Position); p != c.current {
			c.current = p
			return p
		}
	}
	c.current = 0
	return 0
}

// visit settles each of the entry's inputs: by a witness, or by walking on to its writer.
func (c *closure) visit(e *entry.Entry) {
	if e.Previous != 0 {
		heap.Push(&c.todo, e.Previous)
	}
	for i := range e.Claims {
		claim := &e.Claims[i]
		if claim.Writer == 0 {
			continue
		}
		// Witnesses from this entry on are of no use to it, or to any before it.
		known := slices.DeleteFunc(c.published[claim.Key], func(w entry.Witness) bool { return w.AsOf >= e.Position })
		j := slices.IndexFunc(known, func(w entry.Witness) bool { return w.AsOf >= claim.Writer })
		if !slices.Contains(known, claim.Witness) {
			known = append(known, claim.Witness)
		}
		c.published[claim.Key] = known
		if j < 0 || c.roots[e.Position] { // a group's own entries stay as its hosts first saw them
			heap.Push(&c.todo, claim.Writer)
		} else {
			claim.Witness, claim.Writer = known[j], 0
		}
	}
}

// A positionHeap gives its highest first.
type positionHeap []entry.Position

func (h positionHeap) Len() int           { return len(h) }
func (h positionHeap) Less(i, j int) bool { return h[i] > h[j] }
func (h positionHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *positionHeap) Push(p any)        { *h = append(*h, p.(entry.Position)) }

func (h *positionHeap) Pop() any {
	p := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return p
}
