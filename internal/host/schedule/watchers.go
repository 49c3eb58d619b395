package schedule

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A Watcher waits for an outcome.
type Watcher struct {
	Tell  func(*entry.Outcome)
	Since time.Time
	// Assumed, unless it is empty, lets a speculative run answer it.
	Assumed entry.Assumptions
	run     *Task
}

// Watchers holds those who wait for each position, oldest first.
type Watchers map[entry.Position][]Watcher

// Start gets a task going for those who watch it.
func (all Watchers) Start(g *Graph, t *Task) {
	watchers := all[t.Entry.Position]
	for i := range watchers {
		w := &watchers[i]
		if w.Assumed.Any() && w.run == nil {
			w.run = g.Speculate(t, &w.Assumed)
		}
		if w.run == nil {
			g.Urge(t)
		}
	}
}

// AnsweredBy removes and returns the watchers that a finished task answers.
func (all Watchers) AnsweredBy(t *Task) []Watcher {
	p := t.Entry.Position
	watchers := all[p]
	if t.Speculative() {
		i := slices.IndexFunc(watchers, func(w Watcher) bool { return w.run == t })
		if i < 0 {
			return nil
		}
		if len(watchers) > 1 {
			answered := watchers[i]
			all[p] = slices.Delete(watchers, i, i+1)
			return []Watcher{answered}
		}
	}
	delete(all, p)
	return watchers
}
