package schedule

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// This host's run of an entry becomes its Outcome only once a run on another machine has given the same. As a rule the settlement
// shows that. If somebody waits and there is none, or if it differs or says too little, other nodes run the entry too.
//
// No task runs on an outcome that is not agreed, so a wrong run spreads nowhere, and nothing is ever run again.

// Counts grow until the caller clears them.
type Counts struct {
	Matched   uint64 // runs that their settlements have matched
	Differing uint64 // runs that their settlements have contradicted
}

// Finish takes this host's run of a ready task.
func (g *Graph) Finish(t *Task, o *entry.Outcome) {
	if t.stage != ready {
		panic("schedule: a task has been run that was not ready")
	}
	t.stage, t.run, t.bytes = ran, o, excess(outcomeBytes(o))
	g.memory.outcomes += t.bytes
	g.match(t)
}

// match takes a task that has been run, whenever it has had news.
func (g *Graph) match(t *Task) {
	switch {
	case t.note != nil && g.confirms(t.note, t.run):
		if g.Counts.Matched++; t.StopAsking != nil {
			t.StopAsking()
		}
		g.finalize(t, t.run)
	case !t.needsEVM():
		g.finalize(t, t.run)
	case t.stage == ran && (t.note != nil || t.hurried):
		if t.note != nil && t.note.Contradicts(t.run) {
			g.Counts.Differing++
		}
		t.stage, g.unmatched = unmatched, append(g.unmatched, t)
	}
}

// needsEVM is false if the outcome only repeats the inputs, so that nothing was computed.
func (t *Task) needsEVM() bool { return !t.Doomed && len(t.Entry.Raw) > 0 }

// confirms reports whether a settlement tells of the same outcome on another machine.
func (g *Graph) confirms(note *entry.Settlement, o *entry.Outcome) bool {
	isVoidByRule := note.IsBare() && note.Verdict == entry.Void
	if isVoidByRule {
		return o.Verdict == entry.Void
	}
	return note.Covers(o) && (note.IsAgreed() || g.IsApart != nil && g.IsApart(note.Runner()))
}

// Unmatched returns the tasks that other nodes are to run, since the previous call.
func (g *Graph) Unmatched() []*Task {
	tasks := slices.DeleteFunc(g.unmatched, func(t *Task) bool { return t.stage != unmatched })
	g.unmatched = nil
	return tasks
}

// Run returns this host's run of a task that is unmatched. It may be wrong.
func (t *Task) Run() *entry.Outcome { return t.run }

// Settlement returns that of a task without an Outcome, if it has come.
func (t *Task) Settlement() *entry.Settlement { return t.note }

// Agree takes the whole outcome on which two runs on different machines agree, unless the task has its Outcome already.
func (g *Graph) Agree(t *Task, o *entry.Outcome) {
	if t.Outcome == nil {
		g.finalize(t, o)
	}
}

// finalize is the only way in which a task that has been run gets its Outcome.
func (g *Graph) finalize(t *Task, o *entry.Outcome) {
	g.memory.outcomes -= t.bytes
	t.stage, t.Outcome, t.run, t.StopAsking = agreed, o, nil, nil
	t.isAdopted, t.Shortcut = t.Shortcut.Outcome != nil, Shortcut{}
	t.Inputs, t.Data, t.Code, t.told, t.note = nil, nil, nil, nil, nil
	t.slot.used, g.finished = g.generation, append(g.finished, t)
	g.offer(t.slot, o)
	g.count(t)
}
