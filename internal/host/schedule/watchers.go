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

// Start gets a task going for those who watch it. The real run starts beside a speculative one. Otherwise an
// entry from another gateway that needs its output would wait for the whole chain before it to be settled.
func (all Watchers) Start(g *Graph, t *Task) {
	watchers := all[t.Entry.Position]
	for i := range watchers {
		if g.Urge(t); watchers[i].Assumed.Any() && watchers[i].run == nil {
			watchers[i].run = g.Speculate(t, &watchers[i].Assumed)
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
