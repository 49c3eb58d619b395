package schedule

import (
	"maps"
	"math/bits"
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// A task that another replica is to run is deferred: it stays held although it has its settlement. It becomes ready when that replica
// tells of its run, when it has waited its rounds, or when somebody waits for it. What is told only makes the task's run cheap.
// The outcome goes to Finish, and has to match the settlement like any other.

// maxEarlyBytes bounds what is told of entries that have not come yet. A replica that is further behind runs them.
const maxEarlyBytes = 32 << 20

// A Told is what another replica says that an entry's outcome is.
type Told struct {
	Position entry.Position
	Outcome  entry.RunOutcome
}

// sharing is what a graph keeps for the runs that other replicas make.
type sharing struct {
	round      int
	deferred   []*Task // those that have their settlements; some may have gone on since
	early      map[entry.Position]entry.RunOutcome
	earlyBytes int
}

func (t *Task) isDeferred() bool { return t.stage == held && t.ahead != 0 }

// defers takes a deferred task that has had news, and reports whether it still waits.
func (g *Graph) defers(t *Task) bool {
	switch {
	case t.note == nil:
	case t.told != nil || !t.note.IsAgreed():
		t.ahead = 0
	case t.dueRound == 0:
		t.dueRound = g.sharing.round + 1 + bits.OnesCount64(t.ahead)
		g.sharing.deferred = append(g.sharing.deferred, t)
	}
	return t.isDeferred()
}

// Tell takes an outcome that may be wrong, of an entry that may not have come yet.
func (g *Graph) Tell(told Told) {
	s := &g.sharing
	if told.Position > g.watermark {
		if s.earlyBytes < maxEarlyBytes {
			s.earlyBytes += len(told.Outcome) - len(s.early[told.Position])
			s.early[told.Position] = told.Outcome
		}
		return
	}
	t := g.Task(told.Position)
	if t == nil || t.stage > ready || t.told != nil {
		return
	}
	if t.told = told.Outcome; t.isDeferred() && !g.defers(t) {
		g.takeInputs(t)
	}
}

func (s *sharing) takeEarly(p entry.Position) entry.RunOutcome {
	told, ok := s.early[p]
	if ok {
		s.earlyBytes -= len(told)
		delete(s.early, p)
	}
	return told
}

// forgetEarly drops what was told of positions that have proved not to be the group's.
func (s *sharing) forgetEarly(watermark entry.Position) {
	maps.DeleteFunc(s.early, func(p entry.Position, told entry.RunOutcome) bool {
		if p <= watermark {
			s.earlyBytes -= len(told)
		}
		return p <= watermark
	})
}

// Begin is called as late as can be before a ready task is run. It sets the task's Shortcut, if it has one by now.
func (t *Task) Begin() {
	if t.told != nil && t.note != nil && t.note.IsAgreed() {
		t.Shortcut = Shortcut{t.told, t.note.Digest}
	}
}

// A Shortcut is an outcome that may stand for a task's run, if it proves to have the digest of the agreed settlement.
type Shortcut struct {
	Outcome entry.RunOutcome // nil if there is none
	Digest  uint64
}

// IsAdopted reports whether a finished task has another replica's outcome.
func (t *Task) IsAdopted() bool { return t.isAdopted }

// AwaitsReplica reports whether the first task that Prefix has left out waits for nothing but another replica.
func (g *Graph) AwaitsReplica() bool {
	return g.executed < len(g.own) && g.own[g.executed].isDeferred() && g.own[g.executed].note != nil
}

// NextRound gives up on other replicas for the tasks that have waited a whole round for each. It returns those replicas.
func (g *Graph) NextRound() (late uint64) {
	s := &g.sharing
	s.round++
	s.deferred = slices.DeleteFunc(s.deferred, func(t *Task) bool {
		if t.isDeferred() && t.dueRound <= s.round {
			late |= t.ahead
			g.undefer(t)
		}
		return !t.isDeferred()
	})
	return late
}

// RunThrough gives up on other replicas for the tasks up to a position.
func (g *Graph) RunThrough(p entry.Position) {
	for _, t := range g.own[g.executed:max(g.executed, g.search(p+1))] {
		if t.isDeferred() {
			g.undefer(t)
		}
	}
}

func (g *Graph) undefer(t *Task) {
	switch t.ahead = 0; {
	case t.note != nil:
		g.takeInputs(t)
	case t.needsNoInputs():
		g.Start(t)
	}
}
