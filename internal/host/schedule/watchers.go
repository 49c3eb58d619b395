package schedule

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A Watcher waits for an outcome.
type Watcher struct {
	Tell  func(*entry.Outcome)
	Since time.Time
	// Refuse, if set, is called instead of Tell when the outcome will never come.
	Refuse func(error)
}

// Watchers holds those who wait for each position, oldest first.
type Watchers map[entry.Position][]Watcher

// Start urges a task if anybody watches it.
func (all Watchers) Start(g *Graph, t *Task) {
	if len(all[t.Position]) > 0 {
		g.Urge(t)
	}
}

// DropUnwanted ends the recomputations that lack inputs, and that nothing needs any more: the settlements of the group's entries have come.
func (all Watchers) DropUnwanted(g *Graph) {
	if g.recomputed < g.generation-1 {
		return
	}
	var waiting []*Task
	for _, s := range g.slots {
		if t := s.task; t != nil && t.Depth > 0 && t.missing > 0 {
			waiting = append(waiting, t)
		}
	}
	slices.SortFunc(waiting, func(a, b *Task) int { return cmp.Compare(b.Position, a.Position) })
	for i, t := range waiting {
		if t.wasWatched = t.wasWatched || len(all[t.Position]) > 0; !t.wasWatched && t.Waiters() == 0 {
			g.drop(waiting[i : i+1])
		}
	}
}

// Refused removes and returns those of a position's watchers that can be refused.
func (all Watchers) Refused(p entry.Position) (refused []Watcher) {
	var rest []Watcher
	for _, w := range all[p] {
		if w.Refuse != nil {
			refused = append(refused, w)
		} else {
			rest = append(rest, w)
		}
	}
	if all[p] = rest; rest == nil {
		delete(all, p)
	}
	return refused
}

// An Answer is a watcher with the outcome to tell it.
type Answer struct {
	Watcher
	Outcome *entry.Outcome
}

// Answered removes and returns the watchers of the tasks that have been finished since the previous call, or since Forget.
func (all Watchers) Answered(g *Graph) (answers []Answer) {
	for _, t := range g.finished {
		for _, w := range all[t.Position] {
			answers = append(answers, Answer{w, t.Outcome})
		}
		delete(all, t.Position)
	}
	clear(g.finished)
	g.finished = g.finished[:0]
	return answers
}
