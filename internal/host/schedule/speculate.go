package schedule

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A speculation is a finished run of an entry on inputs that were partly assumed.
type speculation struct {
	inputs  []common.Hash
	doomed  bool
	outcome *entry.Outcome
}

// Speculate returns a task that runs t's entry without waiting for the assumed inputs, or nil if t
// has all its inputs anyway. So a chain of entries can run at once, on many cores and in many groups.
//
// The outcome of that task changes no state and is nobody's input. It only
// spares t a second run, if t's inputs turn out to be the same, and likewise a question that is repeated.
func (g *Graph) Speculate(t *Task, assumed *entry.Assumptions) *Task {
	if t.stage >= settled {
		return nil
	}
	e := t.Entry
	s := &Task{Work: entry.Work{Entry: e, Inputs: make([]common.Hash, len(e.Claims))}, Data: t.Data, slot: &slot{}, stage: started, original: t, speculation: t.speculation}
	next := 0
	findUpTo := func(end int) {
		for ; next < end; next++ {
			if c := &e.Claims[next]; c.Writer == 0 {
				s.Inputs[next] = c.Value
			} else {
				g.await(waiter{s, next}, Need{c.Writer, c.Group, c.Lead})
			}
		}
	}
	for i, value := range entry.Unpack(assumed.Inputs, len(e.Claims)) {
		if findUpTo(i); next == i && e.Claims[i].Writer != 0 {
			s.Inputs[i], next = value, i+1
		}
	}
	findUpTo(len(e.Claims))
	switch {
	case e.Previous == 0:
	case assumed.Previous != 0:
		s.Doomed = assumed.Previous == entry.Void
	default:
		g.await(waiter{s, previousAttempt}, Need{e.Previous, e.PreviousGroup, e.PreviousGroup})
	}
	g.release(s)
	return s
}

// Speculative reports whether the task came from Speculate.
func (t *Task) Speculative() bool { return t.original != nil }

// useSpeculation is called when a task has got its last input.
func (t *Task) useSpeculation() {
	if s := t.speculation; s != nil && s.doomed == t.Doomed && slices.Equal(s.inputs, t.Inputs) {
		t.Computed = s.outcome
	}
	t.speculation = nil
}
