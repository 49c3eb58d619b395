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

// A stage says how far a task has got. The first four say where its inputs are to come from.
type stage uint8

const (
	held    stage = iota // from its settlement, in the log's own time
	urged                // from its lead, because somebody waits
	started              // from the outcomes of the entries before it
	settled              // from a settlement that is not agreed, but for those that this host's own tasks are about to give
	ready
	ran       // and waits for its settlement
	unmatched // other nodes are running it
	agreed
)

// Hold takes the group's next entry, unless it is not beyond the watermark. If its
// witnesses are not enough, it waits for Settle, Urge or Start.
func (g *Graph) Hold(e *entry.Entry, data any) *Task { return g.Defer(NewTask(e, g.group, data), 0) }

// Defer is Hold for a new task that a set of other replicas, which may be empty, is to run sooner than this one. See told.go.
func (g *Graph) Defer(t *Task, ahead uint64) *Task {
	e := t.Entry
	if e.Position <= g.watermark {
		return nil
	}
	g.watermark = e.Position
	if s := g.slots[e.Position]; s != nil {
		t.slot = s
	}
	g.slots[e.Position], t.slot.position, t.slot.task, t.slot.used = t.slot, e.Position, t, g.generation
	t.since, t.told = g.generation, g.sharing.takeEarly(e.Position)
	g.own = append(g.own, t)
	g.memory.entries += t.heldBytes
	g.creations += t.creations
	if !e.IsStep() {
		t.ahead, g.unsettled = ahead, append(g.unsettled, t)
	}
	if t.needsNoInputs() && !t.isDeferred() {
		g.Start(t)
	}
	if t.Waiters() > 0 { // a recomputed entry got here first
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
	g.unsettled = slices.DeleteFunc(g.unsettled, func(t *Task) bool { return t.note != nil || t.stage >= agreed })
	positions := make([]entry.Position, min(len(g.unsettled), limit))
	for i := range positions {
		positions[i] = g.unsettled[i].Entry.Position
	}
	return positions
}

// Settle takes a task's settlement, and reports whether that has given it its inputs.
func (g *Graph) Settle(note *entry.Settlement) bool {
	t := g.Task(note.Position)
	if t == nil || t.stage >= agreed {
		return false
	}
	if t.note = note; t.stage >= ran {
		g.match(t)
	}
	if t.isDeferred() && g.defers(t) {
		return false
	}
	return t.stage < settled && g.takeInputs(t)
}

// SettleByLead is Settle for the answer of the task's lead, which has the protocol.InputsPart. A host tells only agreed outcomes.
func (g *Graph) SettleByLead(part *entry.Outcome) bool {
	note := &entry.Settlement{Position: part.Position, Verdict: part.Verdict, Inputs: part.Inputs, Digest: part.Digest, Second: part.Answerer}
	t := g.Task(part.Position)
	return t != nil && (t.note == nil || !t.note.IsAgreed() || t.stage < settled) && g.Settle(note)
}

func (g *Graph) takeInputs(t *Task) bool {
	// A void entry has the same outcome whatever made it so. So its own verdict can stand for that of its
	// sender's previous attempt, and recomputation follows a busy sender's attempts only as far as they are unsettled.
	t.noted, t.Doomed = true, t.Entry.Previous != 0 && t.note.Verdict == entry.Void
	if !t.unpackInputs(t.note.Inputs) {
		g.Urge(t)
		return false
	}
	g.withdraw(t)
	if t.stage = settled; !t.note.IsAgreed() {
		g.preferOwnOutcomes(t)
	}
	g.release(t)
	return true
}

// preferOwnOutcomes is for inputs that only one node vouches for, as under earlier rules.
func (g *Graph) preferOwnOutcomes(t *Task) {
	for i := range t.Entry.Claims {
		switch writer := g.Task(t.Entry.Claims[i].Writer); {
		case writer == nil:
		case writer.Outcome != nil:
			waiter{t, i}.take(writer.Outcome)
		case writer.Depth == 0: // a recomputation may fail
			t.missing++
			if writer.slot.waiters = append(writer.slot.waiters, waiter{t, i}); t.hurried {
				g.Urge(writer)
			}
		}
	}
}

// release makes a task ready if it waits for nothing.
func (g *Graph) release(t *Task) {
	if t.missing == 0 {
		t.stage, g.ready = ready, append(g.ready, t)
	}
}

// LacksSettlement reports whether to Urge the entry at a position would have this host turn to other nodes.
func (g *Graph) LacksSettlement(p entry.Position) bool {
	t := g.Task(p)
	return t != nil && t.stage < agreed && !t.hurried && t.note == nil && !t.Entry.IsStep()
}

// Urge notes that somebody waits for a task, which then takes the quickest way to its inputs and to a second run.
func (g *Graph) Urge(t *Task) {
	wasHurried := t.hurried
	switch t.hurried = true; {
	case t.stage == ran:
		g.match(t)
	case t.stage == settled && !wasHurried:
		for i := range t.Entry.Claims {
			if writer := g.Task(t.Entry.Claims[i].Writer); writer != nil {
				g.Urge(writer)
			}
		}
	case t.stage != held:
	case t.needsNoInputs():
		g.Start(t)
	case t.note != nil && !t.noted:
		g.takeInputs(t)
	case t.Entry.Groups[0] == g.group:
		g.Start(t)
	default:
		t.stage, g.urged = urged, append(g.urged, t)
	}
}

// UrgeThrough urges every task up to a position, for somebody who waits until all of them are stored.
func (g *Graph) UrgeThrough(p entry.Position) {
	for _, t := range g.own[g.executed:] {
		if t.Position > p {
			return
		}
		g.Urge(t)
	}
}

// Urged returns the tasks whose leads are to be asked, since the previous call. The
// caller passes each answer to SettleByLead, and then calls Start whether or not there was one.
func (g *Graph) Urged() []*Task {
	tasks := g.urged
	g.urged = nil
	return tasks
}

// urgeOld gives up on the log for tasks that have been held for long: no gateway may be running. But their finisher
// may only be behind. So it begins with the oldest few, and takes more only once those are finished.
func (g *Graph) urgeOld() {
	if slices.ContainsFunc(g.givenUp, func(t *Task) bool { return t.stage < ready || t.stage == unmatched }) {
		return
	}
	most := max(givenUpGrowth*len(g.givenUp), firstGivenUp)
	g.givenUp = nil
	for _, t := range g.unsettled {
		if !t.hurried && t.stage < agreed && t.since < g.generation-heldGenerations && len(g.givenUp) < most {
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
