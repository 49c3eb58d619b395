package schedule

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// heldGenerations leaves ample time for orphans to be adopted. If hosts gave up on the
// log just because it is slow, they would all descend on the slow lead.
const heldGenerations = 6

// A graph first gives up on the log for firstGivenUp tasks, and then for givenUpGrowth times as many as it has just finished so.
const firstGivenUp, givenUpGrowth = 4, 4

// A stage says where a task's inputs are to come from.
type stage uint8

const (
	held    stage = iota // from its settlement, in the log's own time
	urged                // from its lead, because somebody waits
	started              // from the outcomes of the entries before it
	settled              // it has been run on its settlement's, and waits for this host's runs of their writers
	ready
	accepted // it needs none, since it has the runner's result
)

// Hold takes the group's next entry, unless it is not beyond the watermark. If its
// witnesses are not enough, it waits for Settle, Urge or Start.
func (g *Graph) Hold(e *entry.Entry, data any) *Task {
	if e.Position <= g.watermark {
		return nil
	}
	g.watermark = e.Position
	t := &Task{Work: entry.Work{Entry: e}, Position: e.Position, Data: data, slot: g.slot(e.Position), since: g.generation, heldBytes: excess(entryBytes(e))}
	t.slot.task = t
	g.own = append(g.own, t)
	g.memory.entries += t.heldBytes
	g.creations += g.creationsOf(t)
	if !t.needsNoInputs() {
		g.unsettled = append(g.unsettled, t)
	} else if !g.isDeferred(t) {
		g.Start(t)
	}
	if t.Waiters() > 0 { // a recomputed entry got here first
		g.Urge(t)
	}
	return t
}

func (g *Graph) creationsOf(t *Task) (n int) {
	for i := 0; t.Entry != nil && i < len(t.Entry.Claims); i++ {
		if c := &t.Entry.Claims[i]; c.Kind == entry.Code && c.Write && c.Group == g.group {
			n++
		}
	}
	return n
}

// Add is Hold and Start, for a caller that expects no settlements.
func (g *Graph) Add(e *entry.Entry, data any) {
	if t := g.Hold(e, data); t != nil {
		g.Start(t)
	}
}

// Unsettled returns the first few of the group's entries that a settlement would help.
func (g *Graph) Unsettled(limit int) []entry.Position {
	g.unsettled = slices.DeleteFunc(g.unsettled, func(t *Task) bool { return t.noted || t.note != nil || t.doubted || t.stage >= ready })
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
// But the task does not wait for those to run, so a chain of entries can use many cores.
func (g *Graph) Settle(note *entry.Settlement) bool {
	t := g.Task(note.Position)
	if t == nil || t.stage >= settled || t.doubted {
		return false
	}
	if g.isDeferred(t) {
		t.note = note
		return false
	}
	return g.settle(t, note)
}

func (g *Graph) settle(t *Task, note *entry.Settlement) bool {
	t.note = nil
	// A void entry has the same outcome whatever made it so. So its own verdict can stand for that of its
	// sender's previous attempt, and recomputation follows a busy sender's attempts only as far as they are unsettled.
	t.noted, t.Doomed = true, t.Entry.Previous != 0 && note.Verdict == entry.Void
	inputs, ok := t.Entry.UnpackInputs(note.Inputs)
	if !ok {
		g.Urge(t)
		return false
	}
	g.withdraw(t)
	if t.Inputs, t.patient = inputs, t.stage == held; !t.patient {
		g.preferOwnRuns(t)
	}
	g.release(t)
	return true
}

// preferOwnRuns replaces a task's inputs by what this host's runs of their writers have yielded. A patient task waits for the unfinished ones.
func (g *Graph) preferOwnRuns(t *Task) {
	for i := range t.Entry.Claims {
		writer := t.Entry.Claims[i].Writer
		if writer == 0 {
			continue
		}
		switch own := g.Task(writer); {
		case own == nil:
		case own.Outcome != nil:
			waiter{t, i}.take(own.Outcome)
		case t.patient && !t.hurried && own.Depth == 0: // a recomputation may fail
			t.missing++
			own.slot.waiters = append(own.slot.waiters, waiter{t, i})
		}
	}
	if t.missing > 0 && t.run != nil && excess(outcomeBytes(t.run)) > 0 { // only final outcomes count towards the bound on memory
		t.run, t.Result, t.Shared = nil, nil, nil
	}
}

// Urge notes that somebody waits for a task, which then takes the quickest way to its inputs.
func (g *Graph) Urge(t *Task) {
	switch t.hurried = true; {
	case t.stage == settled:
		g.withdraw(t)
		g.release(t)
	case t.stage != held || t.Entry == nil:
	case t.needsNoInputs():
		g.Start(t)
	case t.note != nil:
		g.settle(t, t.note)
	case t.Entry.Groups[0] == g.group:
		g.Start(t)
	default:
		t.stage, g.urged = urged, append(g.urged, t)
	}
}

// LacksSettlement reports whether to Urge the entry at a position would have this host look for its inputs.
func (g *Graph) LacksSettlement(p entry.Position) bool {
	t := g.Task(p)
	return t != nil && t.stage == held && t.Entry != nil && t.note == nil && !t.needsNoInputs()
}

// UrgeThrough urges every task up to a position, for somebody who waits until all of them are stored.
func (g *Graph) UrgeThrough(p entry.Position) {
	for _, t := range g.own[g.executed:] {
		if t.Position > p {
			return
		}
		if t.told == nil || t.stage != held { // the runner's result counts as soon as the store could take it
			g.Urge(t)
		}
	}
}

// Urged returns the tasks whose leads are to be asked, since the previous call. The
// caller passes each answer to Settle, and then calls Start whether or not there was one.
func (g *Graph) Urged() []*Task {
	tasks := g.urged
	g.urged = nil
	return tasks
}

// urgeOld gives up on the log for tasks that have been held for long: no gateway may be running. But their finisher
// may only be behind. So it begins with the oldest few, and takes more only once those are finished.
func (g *Graph) urgeOld() {
	if slices.ContainsFunc(g.givenUp, func(t *Task) bool { return t.stage < settled }) {
		return
	}
	most := max(givenUpGrowth*len(g.givenUp), firstGivenUp)
	g.givenUp = nil
	for _, t := range g.unsettled {
		if t.stage == held && t.since < g.generation-heldGenerations && len(g.givenUp) < most {
			g.givenUp = append(g.givenUp, t)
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

// release makes a task ready if it waits for nothing, or final if it has been run on those inputs.
func (g *Graph) release(t *Task) {
	switch {
	case t.missing > 0:
	case t.run != nil:
		g.finalize(t)
	default:
		t.stage, g.ready = ready, append(g.ready, t)
	}
}

// noteBorrowed fills in Borrowed for one of the group's entries, whose outcome has just become final.
func (g *Graph) noteBorrowed(t *Task) {
	if t.Depth > 0 {
		return
	}
	for i := range t.Entry.Claims {
		c := &t.Entry.Claims[i]
		if c.Writer == 0 || c.Group != g.group {
			continue
		}
		var written *entry.Change // the runner's result lacks it if the key has moved here since
		if own := g.Task(c.Writer); own != nil && own.Outcome != nil {
			written = own.Outcome.Find(&c.Key)
		}
		if written == nil || written.After != t.Inputs[i] {
			t.Borrowed = append(t.Borrowed, Input{i, t.Inputs[i]})
		}
	}
}
