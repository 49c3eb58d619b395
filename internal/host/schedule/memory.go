package schedule

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

const (
	// The number of entries bounds the memory of ordinary ones. Only what one takes beyond this is counted in bytes.
	ordinaryBytes = 8 << 10
	// MaxOutcomeBytes is how much outcomes may take, counted so, before Runnable holds tasks back.
	MaxOutcomeBytes = 64 << 20
	changeBytes     = 128
)

// memory counts what a graph holds beyond the ordinary. A small transaction can have megabytes
// of outcome, so it is not enough to bound the entries that are taken in.
type memory struct {
	entries  int     // of the group's entries that are not stored
	outcomes int     // of the tasks in large, and of the runs that are not agreed yet
	prefix   int     // of those among them that could be stored now
	large    []*Task // the finished tasks that count, and that may still have their slots
}

// entryBytes allows for the caller's decoded copy of the transaction.
func entryBytes(e *entry.Entry) int { return e.Size() + len(e.Raw) }

func outcomeBytes(o *entry.Outcome) int {
	size := len(o.Output) + changeBytes*len(o.Changes)
	for i := range o.Logs {
		size += o.Logs[i].Size()
	}
	for _, code := range o.Code {
		size += len(code)
	}
	return size
}

func excess(bytes int) int { return max(bytes-ordinaryBytes, 0) }

// count notes a task's outcome. If that was recomputed and memory is short, it goes as soon as its waiters have it.
func (g *Graph) count(t *Task) {
	t.bytes = excess(entryBytes(t.Entry) + outcomeBytes(t.Outcome))
	switch m := &g.memory; {
	case t.bytes == 0:
	case t.Depth > 0 && m.outcomes > MaxOutcomeBytes/2 && g.Task(t.Position) == t && t.Waiters() == 0:
		delete(g.slots, t.Position)
	default:
		m.outcomes, m.large = m.outcomes+t.bytes, append(m.large, t)
	}
}

// BacklogBytes is how much the group's unstored entries take beyond the ordinary, without their outcomes.
func (g *Graph) BacklogBytes() int { return g.memory.entries }

// Runnable returns the last position whose task should be run now. While outcomes take too much memory, that
// is the one that the store needs next, or none if the store has yet to take many. So the store always gets on, and frees memory.
func (g *Graph) Runnable() entry.Position {
	if g.memory.outcomes <= MaxOutcomeBytes {
		return entry.Forever
	}
	_, through := g.Prefix()
	if g.memory.prefix > MaxOutcomeBytes/4 {
		return 0
	}
	return through + 1
}

// Shed drops, if memory is short, the large outcomes that are only kept in case somebody asks. Call it after Stored.
func (g *Graph) Shed() {
	m := &g.memory
	short := m.outcomes > MaxOutcomeBytes/2
	m.large = slices.DeleteFunc(m.large, func(t *Task) bool {
		p := t.Position
		if short && g.Task(p) == t && t.Waiters() == 0 && (t.Depth > 0 || g.Passed(p)) {
			delete(g.slots, p)
		}
		if g.Task(p) == t {
			return false
		}
		m.outcomes -= t.bytes
		return true
	})
}
