package schedule

import (
	"sort"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Told is what the group's runner says of one entry: the result, which the entry's settlement has confirmed, or that the two differ.
type Told struct {
	Position entry.Position
	Result   protocol.Result  // it has no Outcome if they differ
	Before   protocol.Lineage // of the runner's results before this one
	Sum      uint64           // the result's protocol.SumOf
}

// IsConfirmed reports whether there is a result.
func (t *Told) IsConfirmed() bool { return t.Result.Outcome != nil }

// SetLineage takes that of the store from which the graph was made. It must be called before Tell.
func (g *Graph) SetLineage(stored protocol.Lineage) { g.lineage = stored }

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
			g.settle(t, t.note)
		}
	}
}

// ToldThrough notes that the runner has nothing more to Tell up to a position. So an entry there
// that still lacks its settlement has waited long enough for it.
func (g *Graph) ToldThrough(p entry.Position) {
	g.RunThrough(p)
	for _, t := range g.own[g.executed:] {
		if t.Position > p {
			return
		}
		if t.stage == held && t.told == nil {
			g.Urge(t)
		}
	}
}

func (g *Graph) isDeferred(t *Task) bool {
	return t.stage == held && (t.told != nil || t.Position > g.deferredAfter)
}

// Tell takes the runner's word on an entry. The caller has seen that a result matches the log. One beyond the watermark must be of the group's next entry, which is then not needed.
//
// A result counts only once all earlier entries are finished here, and only if they have had the same results as on the runner.
// Otherwise it might build on a wrong result that nothing but the runner has computed.
func (g *Graph) Tell(told *Told) {
	if told.Position > g.watermark && told.IsConfirmed() {
		t := &Task{Position: told.Position, told: told, heldBytes: excess(outcomeBytes(told.Result.Outcome))}
		g.watermark, g.own = t.Position, append(g.own, t)
		g.memory.entries += t.heldBytes
		return
	}
	switch t := g.ownAt(told.Position); {
	case t == nil || t.stage != held || t.told != nil:
	case told.IsConfirmed():
		t.told = told
	default: // the settlement's inputs may be what is wrong, and this host has not run their writers
		t.doubted = true
		g.Start(t)
	}
}

// accept finishes the first unfinished task with the runner's result, if it has one that counts.
func (g *Graph) accept(t *Task) bool {
	if t.told == nil || t.stage != held {
		return false
	}
	if t.told.Before != g.lineage {
		g.diverged = t.Position
		return false
	}
	t.stage, t.Result, t.Outcome, t.Data, t.note = accepted, &t.told.Result, t.told.Result.Outcome, nil, nil
	g.remember(t)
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

// Diverged returns a position before which this host's results and the runner's differ, or 0.
// The graph may lack that position's entry, so its caller stores the Prefix, and makes another graph.
func (g *Graph) Diverged() entry.Position { return g.diverged }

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
