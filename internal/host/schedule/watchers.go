package schedule

import (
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
	if len(all[t.Entry.Position]) > 0 {
		g.Urge(t)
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

// AnsweredBy removes and returns the watchers of a finished task.
func (all Watchers) AnsweredBy(t *Task) []Watcher {
	watchers := all[t.Entry.Position]
	delete(all, t.Entry.Position)
	return watchers
}
