package schedule

import (
	"hash/maphash"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// An outline is what a graph needs of a task's claims. They fill some thirty cache lines, which would be cold each time.
type outline struct {
	stamped   []int    // the claims that have a Writer
	writes    []uint64 // the hash of each of the group's keys that it may write
	creations int      // how many of those keys are of code
}

// NewTask returns the task for one of a group's entries, with the inputs that its witnesses give.
// It needs no graph, so a caller that has a lock for its graph need not hold that.
func NewTask(e *entry.Entry, group entry.Group, data any) *Task {
	t := new(struct {
		Task
		slot       slot
		fewStamped [4]int
		fewWrites  [4]uint64
	})
	t.Task = Task{Work: entry.Work{Entry: e, Inputs: make([]common.Hash, len(e.Claims))}, Position: e.Position, Data: data, slot: &t.slot}
	t.stamped, t.writes, t.heldBytes = t.fewStamped[:0], t.fewWrites[:0], excess(entryBytes(e))
	for i := range e.Claims {
		c := &e.Claims[i]
		if t.Inputs[i] = c.Value; c.Writer != 0 {
			t.stamped = append(t.stamped, i)
		}
		if c.Write && c.Group == group {
			if t.writes = append(t.writes, hashOf(&c.Key)); c.Kind == entry.Code {
				t.creations++
			}
		}
	}
	return &t.Task
}

var keySeed = maphash.MakeSeed()

func hashOf(k *entry.Key) uint64 { return maphash.Comparable(keySeed, *k) }

func (t *Task) needsNoInputs() bool {
	return len(t.stamped) == 0 && t.Entry.Previous == 0 || t.Entry.IsStep()
}

// unpackInputs takes a settlement's inputs, and reports whether it has them all. If not, it takes none.
func (t *Task) unpackInputs(packed []byte) bool {
	n := 0
	for claim := range entry.Unpack(packed, len(t.Inputs)) {
		if n == len(t.stamped) || claim != t.stamped[n] {
			return false
		}
		n++
	}
	if n < len(t.stamped) {
		return false
	}
	for claim, value := range entry.Unpack(packed, len(t.Inputs)) {
		t.Inputs[claim] = value
	}
	return true
}
