package schedule

import (
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// A host replays a stretch of log in which a key moved to its group, was written, and moved away.
func TestNoAnswerBeforeAMoveIsStored(t *testing.T) {
	const here, elsewhere, arrives, written, leaves = 1, 0, 2, 5, 9
	var k entry.Key
	placed := placement.New(1).With(entry.Placement{Group: here, Since: arrives}, entry.Placement{Group: elsewhere, Since: leaves})
	g := New(here, 0)
	g.Add(&entry.Entry{Place: entry.Place{Position: arrives}}, nil)
	g.Add(&entry.Entry{Place: entry.Place{Position: written}, Attempt: entry.Attempt{Claims: entry.Claims{{Key: k, Write: true, Group: here}}}}, nil)
	g.Advance(leaves)

	if v, missing := g.Answer(placed, k, 0, true); missing != arrives {
		t.Fatalf("answered %+v from a store that lacks the move; missing %d", v, missing)
	}
	g.Finish(g.Task(arrives), &entry.Outcome{})
	tasks, _ := g.Prefix()
	g.Stored(len(tasks))
	if v, missing := g.Answer(placed, k, 0, true); missing != 0 || v != (Version{AsOf: written - 1, Stored: true}) {
		t.Fatalf("got %+v, missing %d", v, missing)
	}
}

func TestCreationsCountUntilTheyAreStored(t *testing.T) {
	const here, elsewhere = 1, 0
	code := func(n byte) entry.Key { return entry.Key{Address: [20]byte{n}, Kind: entry.Code} }
	claims := entry.Claims{{Key: code(1), Write: true, Group: here}, {Key: code(2), Write: true, Group: elsewhere}, {Key: code(3), Group: here}}
	g := New(here, 0)
	g.Add(&entry.Entry{Place: entry.Place{Position: 1}, Attempt: entry.Attempt{Claims: claims}}, nil)
	g.Finish(g.Task(1), &entry.Outcome{})
	tasks, _ := g.Prefix()
	before := g.Creations()
	if g.Stored(len(tasks)); before != 1 || g.Creations() != 0 {
		t.Errorf("%d, and then %d", before, g.Creations())
	}
}

// The first and the third of a hot key's writers are finished, and many others are not.
func TestAWitnessBehindManyUnfinishedWritesIsNoOlderThanAskedFor(t *testing.T) {
	var k entry.Key
	g := New(0, 0)
	for p := range entry.Position(3 + 2*mostPassed) {
		g.Add(&entry.Entry{Place: entry.Place{Position: p + 1}, Attempt: entry.Attempt{Claims: entry.Claims{{Key: k, Write: true}}}}, nil)
	}
	for _, p := range []entry.Position{1, 3} {
		g.Finish(g.Task(p), &entry.Outcome{Changes: []entry.Change{{Key: k, After: [32]byte{byte(p)}}}})
	}
	for after, want := range map[entry.Position]entry.Position{0: 1, 1: 1, 3: 3} {
		if v, missing := g.Answer(placement.New(1), k, after, true); missing != 0 || v != (Version{Value: [32]byte{byte(want)}, AsOf: want}) {
			t.Errorf("asked for %d or later, it gives %+v; missing %d", after, v, missing)
		}
	}
}
