package schedule

import (
	"sort"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Told is the result of one entry, as the group's runner gives it.
type Told struct {
	Position entry.Position
	Result   protocol.Result
	Sum      uint64 // the result's protocol.SumOf
}

// Defer has the entries to come wait for the runner's results. Such an entry is run only if somebody waits for it, or by RunThrough.
func (g *Graph) Defer() { g.deferredAfter = min(g.deferredAfter, g.watermark) }

// RunThrough gives up waiting for the runner's results up to a position. With entry.Forever it undoes Defer.
func (g *Graph) RunThrough(p entry.Position) {
	if p <= g.deferredAfter {
		return
	}
	first := g.search(g.deferredAfter + 1)
	g.deferredAfter = p
	for _, t := range g.own[first:] {
		switch {
		case t.Position > p:
			return
		case t.stage != held || t.told != nil:
		case t.needsNoInputs():
			g.Start(t)
		case t.note != nil:
			g.takeInputs(t)
		}
	}
}

func (g *Graph) isDeferred(t *Task) bool {
	return t.stage == held && (t.told != nil || t.Position > g.deferredAfter)
}

// Tell takes a result of the runner. The caller has seen that it matches the entry and an agreed settlement.
// One beyond the watermark must be of the group's next entry, which is then not needed.
func (g *Graph) Tell(told *Told) {
	if told.Position > g.watermark {
		t := &Task{Position: told.Position, told: told, heldBytes: excess(outcomeBytes(told.Result.Outcome))}
		g.watermark, g.own = t.Position, append(g.own, t)
		g.memory.entries += t.heldBytes
		return
	}
	if t := g.ownAt(told.Position); t != nil && t.stage == held && t.told == nil {
		t.told = told
	}
}

// accept finishes the first unfinished task with the runner's result, if it has one.
func (g *Graph) accept(t *Task) bool {
	if t.told == nil || t.stage != held {
		return false
	}
	t.stage, t.Result, t.Outcome, t.Data, t.note = accepted, &t.told.Result, t.told.Result.Outcome, nil, nil
	if g.finished = append(g.finished, t); t.slot != nil {
		for _, w := range t.slot.waiters { // any other would have urged it, so these have their settlements' inputs too
			w.take(t.Outcome)
			w.task.missing--
			g.release(w.task)
		}
		t.slot.waiters = nil
		delete(g.slots, t.Position)
	}
	return true
}

// IsAccepted reports whether a finished task has the runner's result. It then has only the group's part of the Outcome, and perhaps no Entry.
func (t *Task) IsAccepted() bool { return t.stage == accepted }

// Find is Task, but also finds one that has the runner's result and is not yet stored.
func (g *Graph) Find(p entry.Position) *Task {
	if t := g.ownAt(p); t != nil {
		return t
	}
	return g.Task(p)
}

func (g *Graph) ownAt(p entry.Position) *Task {
	if i := g.search(p); i < len(g.own) && g.own[i].Position == p {
		return g.own[i]
	}
	return nil
}

func (g *Graph) search(p entry.Position) int {
	return sort.Search(len(g.own), func(i int) bool { return g.own[i].Position >= p })
}
