package schedule

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

// A Watcher waits for an outcome.
type Watcher struct {
	Tell  func(*entry.Outcome)
	Since time.Time
}

// Watchers holds those who wait for each position, oldest first.
type Watchers map[entry.Position][]Watcher

// Start urges a task if anybody watches it.
func (all Watchers) Start(g *Graph, t *Task) {
	if len(all[t.Entry.Position]) > 0 {
		g.Urge(t)
	}
}

// AnsweredBy removes and returns the watchers of a finished task.
func (all Watchers) AnsweredBy(t *Task) []Watcher {
	watchers := all[t.Entry.Position]
	delete(all, t.Entry.Position)
	return watchers
}
