package schedule

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// A task that somebody waits for runs on its settlement's inputs, often before this host has its writers' results.
// This file checks those inputs before the task is stored. Otherwise the replicas that defer their entries
// would store what only a wrong finisher has computed, and could outvote a runner that is right.

// A taken is what is remembered of a runner's result.
type taken struct {
	position entry.Position
	changes  []entry.Change
}

// remember keeps the changes of a task that has the runner's result, unless they are large.
func (g *Graph) remember(t *Task) {
	if changes := t.Outcome.Changes; excess(changeBytes*len(changes)) == 0 {
		g.taken[0] = append(g.taken[0], taken{t.Position, changes})
	}
}

// written returns what a claim's writer has left in the key, or nil if this host does not have that in memory.
func (g *Graph) written(c *entry.Claim) *entry.Change {
	if c.Writer == 0 {
		return nil
	}
	if own := g.Task(c.Writer); own != nil && own.Depth == 0 && own.Outcome != nil {
		return own.Outcome.Find(&c.Key)
	}
	for _, list := range g.taken {
		if i, found := slices.BinarySearchFunc(list, c.Writer, func(t taken, p entry.Position) int { return cmp.Compare(t.position, p) }); found {
			return (&entry.Outcome{Changes: list[i].changes}).Find(&c.Key)
		}
	}
	return nil
}

// stands reports whether a task that this host has run has had the inputs that its writers have left here.
// All earlier tasks are finished. If it has not, it loses its outcome, and is ready again.
func (g *Graph) stands(t *Task) bool {
	stands := true
	if t.hurried || len(t.Borrowed) > 0 || t.Position <= g.recheckThrough {
		for i := range t.Inputs {
			if change := g.written(&t.Entry.Claims[i]); change != nil && change.After != t.Inputs[i] {
				t.Inputs[i], stands = change.After, false
			}
		}
	}
	if stands {
		t.Inputs, t.Data = nil, nil
		return true
	}
	g.uncount(t)
	g.recheckThrough, g.finished = g.watermark, slices.DeleteFunc(g.finished, func(other *Task) bool { return other == t })
	t.Outcome, t.run, t.Result, t.Borrowed = nil, nil, nil, nil
	g.release(t)
	return false
}
