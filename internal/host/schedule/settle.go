package schedule

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// heldGenerations leaves ample time for orphans to be adopted. If hosts gave up on the
// log just because it is slow, they would all descend on the slow lead.
const heldGenerations = 6

// A stage says where a task's inputs are to come from.
type stage uint8

const (
	held    stage = iota // from its settlement, in the log's own time
	urged                // from its lead, because somebody waits
	started              // from the outcomes of the entries before it
	settled              // it has them all, but prefers those that this host is about to compute
	ready
)

// Hold takes the group's next entry, unless it is not beyond the watermark. If its
// witnesses are not enough, it waits for Settle, Urge or Start.
func (g *Graph) Hold(e *entry.Entry, data any) *Task {
	if e.Position <= g.watermark {
		return nil
	}
	g.watermark = e.Position
	t := &Task{Work: entry.Work{Entry: e}, Data: data, slot: g.slot(e.Position), since: g.generation}
	t.slot.task = t
	g.own = append(g.own, t)
	g.memory.entries += excess(entryBytes(e))
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Write && c.Group == g.group {
			g.versions[c.Key] = append(g.versions[c.Key], t)
			if c.Kind == entry.Code {
				g.creations++
			}
		}
	}
	if e.Exact() || e.IsStep() {
		g.Start(t)
		return t
	}
	if g.unsettled = append(g.unsettled, t); t.Waiters() > 0 { // a recomputed entry got here first
		g.Urge(t)
	}
	return t
}

// Add is Hold and Start, for a caller that expects no settlements.
func (g *Graph) Add(e *entry.Entry, data any) {
	if t := g.Hold(e, data); t != nil {
		g.Start(t)
	}
}

// Unsettled returns the first few of the group's entries that a settlement would help.
func (g *Graph) Unsettled(limit int) []entry.Position {
	g.unsettled = slices.DeleteFunc(g.unsettled, func(t *Task) bool { return t.noted || t.stage == ready })
	positions := make([]entry.Position, min(len(g.unsettled), limit))
	for i := range positions {
		positions[i] = g.unsettled[i].Entry.Position
	}
	return positions
}

// Settle gives a task the inputs that another participant ran it on, and reports whether they were of use.
//
// Unless somebody waits, a task still takes from this host's own runs whatever they
// yield. So each replica computes its group's state by itself, and can outvote a faulty one.
func (g *Graph) Settle(note *entry.Settlement) bool {
	t := g.Task(note.Position)
	if t == nil || t.stage >= settled {
		return false
	}
	// A void entry has the same outcome whatever made it so. So its own verdict can stand for that of its
	// sender's previous attempt, and recomputation follows a busy sender's attempts only as far as they are unsettled.
	t.noted, t.Doomed = true, t.Entry.Previous != 0 && note.Verdict == entry.Void
	inputs, ok := t.Entry.UnpackInputs(note.Inputs)
	if !ok {
		g.Urge(t)
		return false
	}
	patient := t.stage == held
	g.withdraw(t)
	t.stage, t.Inputs = settled, inputs
	for i := range t.Entry.Claims {
		switch own := g.Task(t.Entry.Claims[i].Writer); {
		case own == nil:
		case own.Outcome != nil:
			waiter{t, i}.take(own.Outcome)
		case patient && own.Depth == 0: // a recomputation may fail
			t.missing++
			own.slot.waiters = append(own.slot.waiters, waiter{t, i})
		}
	}
	g.release(t)
	return true
}

// Urge notes that somebody waits for a task, which then takes the quickest way to its inputs.
func (g *Graph) Urge(t *Task) {
	switch {
	case t.stage == settled:
		g.withdraw(t)
		g.release(t)
	case t.stage != held:
	case t.Entry.Groups[0] == g.group:
		g.Start(t)
	default:
		t.stage, g.urged = urged, append(g.urged, t)
	}
}

// UrgeThrough urges every task up to a position, for somebody who waits until all of them are stored.
func (g *Graph) UrgeThrough(p entry.Position) {
	for _, t := range g.own[g.executed:] {
		if t.Entry.Position > p {
			return
		}
		g.Urge(t)
	}
}

// Urged returns the tasks whose leads are to be asked, since the previous call. The
// caller passes each answer to Settle, and then calls Start whether or not there was one.
func (g *Graph) Urged() []*Task {
	tasks := g.urged
	g.urged = nil
	return tasks
}

// urgeOld gives up on the log for tasks that have been held for long: no gateway may be running.
func (g *Graph) urgeOld() {
	for _, t := range g.unsettled {
		if t.stage == held && t.since < g.generation-heldGenerations {
			g.Urge(t)
		}
	}
}

// withdraw ends a task's waits for other entries.
func (g *Graph) withdraw(t *Task) {
	if t.missing == 0 {
		return
	}
	leave := func(p entry.Position) {
		if s := g.slots[p]; s != nil {
			s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool { return w.task == t })
		}
	}
	for i := range t.Entry.Claims {
		leave(t.Entry.Claims[i].Writer)
	}
	leave(t.Entry.Previous)
	t.missing = 0
}

// release makes a task ready if it waits for nothing.
func (g *Graph) release(t *Task) {
	if t.missing == 0 {
		g.noteBorrowed(t)
		t.stage, g.ready = ready, append(g.ready, t)
	}
}

// noteBorrowed fills in Borrowed for one of the group's entries, which has just got its last input.
func (g *Graph) noteBorrowed(t *Task) {
	if t.Depth > 0 {
		return
	}
	for i := range t.Entry.Claims {
		c := &t.Entry.Claims[i]
		if c.Writer == 0 || c.Group != g.group {
			continue
		}
		if own := g.Task(c.Writer); own == nil || own.Outcome == nil || own.Outcome.Find(&c.Key).After != t.Inputs[i] {
			t.Borrowed = append(t.Borrowed, Input{i, t.Inputs[i]})
		}
	}
}
