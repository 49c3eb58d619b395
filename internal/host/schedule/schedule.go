// Package schedule decides when a host may run an entry, and with which inputs.
//
// Dependencies only point backwards in the log, so nothing can deadlock, and an
// input may come from anywhere because it is a pure function of the log.
//
// A Graph does no I/O. Its caller adds the group's entries in log order, and
// after each call takes Ready, Needs, Urged and Unmatched. It calls Begin for each ready task, runs it on any core,
// and calls Finish. It has other nodes run each unmatched task, and calls Agree.
// It meets each need with Learn or, if nobody answers, with
// Recompute, and calls Abandon, and later Retry, if it can do neither. Now and then it stores Prefix and calls Stored, Shed and Forget.
// It bounds its memory by leaving ready tasks until they are Runnable.
//
// Only one host has to Start an entry and collect its inputs: the one in the lead
// group that the gateway asks. The others hold it until the log brings those inputs to Settle.
//
// Only one replica of a group has to run an entry. The others Defer it, Tell the graph that replica's
// outcome, and call NextRound now and then to run the entries that are left.
package schedule

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Task is an entry on its way to an outcome. From Ready until Finish, its inputs do not change.
type Task struct {
	entry.Work
	Position entry.Position
	Depth    int // 0 for the group's own entries; else how far recomputation has gone
	Data     any // the caller's
	// RecordSum is the caller's too. It is 0 unless a relay has given one.
	RecordSum entry.RecordSum

	Outcome *entry.Outcome // nil until it is agreed: see agree.go
	// Result is what the group stores of the outcome. The caller sets it.
	Result *protocol.Result
	// Shortcut is set by Begin. The caller clears it if that has not stood for the run.
	Shortcut Shortcut
	// StopAsking, which the caller may set for a task that is Unmatched, is called if its settlement matches first.
	StopAsking func()

	outline
	slot    *slot
	missing int
	stage   stage
	bytes   int // what it takes beyond the ordinary, once it has been run
	since   int // the generation in which it came

	wasWatched bool           // it is a recomputation that a caller has asked for, and may ask for again
	isAdopted  bool           // its Shortcut has stood for its run
	hurried    bool           // somebody waits for it
	run        *entry.Outcome // this host's, from Finish until there is an Outcome

	heldBytes int               // what it takes beyond the ordinary from the start
	ahead     uint64            // the replicas that are to run it sooner, as a set of the caller's
	dueRound  int               // in which it no longer waits for those
	told      entry.RunOutcome  // by another replica
	note      *entry.Settlement // its settlement, until there is an Outcome
	noted     bool              // that has been looked at for inputs, and has decided Doomed
}

// Waiters is how many inputs of other tasks wait for this one.
func (t *Task) Waiters() int { return len(t.slot.waiters) }

// A Need is an outcome that this host will not produce by itself.
type Need struct {
	Position entry.Position
	Group    entry.Group // a participant that keeps the wanted part
	Lead     entry.Group // the participant that is likeliest to have it first, if it still has all
}

// A slot is all that is known or wanted about one position.
type slot struct {
	position entry.Position
	task     *Task            // if this host runs it
	parts    []*entry.Outcome // what others have told
	waiters  []waiter
	used     int // the generation in which it was last of use
}

// A waiter is a task's claim, or its previous attempt, that lacks an input.
type waiter struct {
	task  *Task
	claim int
}

const previousAttempt = -1

// A Graph is one host's unfinished and recent work. It is not safe for concurrent use.
//
// Invariants:
//   - own has exactly the group's entries after the store's end and up to the watermark, in log order. The watermark never falls.
//   - A task waits only for earlier positions, so the first unfinished task can always be finished.
//   - A task's missing is the number of its waiters in all slots. It is ready only at 0, and its inputs then stay fixed until Finish.
//   - own[:executed] all have outcomes, and only they are stored.
//   - A task's Outcome rests on two runs on different machines, and never changes. Nothing else is read, told, stored or taken as an input.
type Graph struct {
	// IsApart reports whether a node is on another machine than this host. If it is nil, none is.
	IsApart func(entry.NodeID) bool
	Counts  Counts

	group     entry.Group
	watermark entry.Position

	slots      map[entry.Position]*slot
	own        []*Task  // not yet stored, in log order
	unsettled  []*Task  // those of them that may lack their settlements
	givenUp    []*Task  // those that urgeOld has last urged
	executed   int      // how many of them, from the first, are known to be finished
	indexed    int      // how many of them, from the first, are in writes
	writes     writeLog // which of them may write each of the group's keys
	creations  int      // how many of their claims to write those keys are of code
	published  map[entry.Key][]entry.Witness
	generation int
	recomputed int // the last generation in which anything was

	sharing sharing
	memory  memory

	ready     []*Task
	urged     []*Task
	finished  []*Task
	unmatched []*Task
	needs     []Need
}

// New returns the graph of a host that has stored everything up to a position.
func New(group entry.Group, stored entry.Position) *Graph {
	return &Graph{
		group: group, watermark: stored,
		sharing:   sharing{early: map[entry.Position]entry.RunOutcome{}},
		slots:     map[entry.Position]*slot{},
		published: map[entry.Key][]entry.Witness{},
	}
}

// Watermark is the position up to which all the group's entries have been added.
func (g *Graph) Watermark() entry.Position { return g.watermark }

// Advance notes that the group has no further entry up to watermark.
func (g *Graph) Advance(watermark entry.Position) { g.watermark = max(g.watermark, watermark) }

// Recompute takes an entry of other groups that is to be run here, from the log, and its settlement if it has one.
func (g *Graph) Recompute(e *entry.Entry, note *entry.Settlement, data any) {
	s := g.slot(e.Position)
	if s.task != nil {
		return
	}
	t := NewTask(e, g.group, data)
	t.Depth, t.slot, t.stage, t.hurried, s.task = 1, s, urged, true, t
	for _, w := range s.waiters {
		t.Depth = max(t.Depth, w.task.Depth+1)
		if w.task.Depth == 0 {
			g.publish(w.task.Entry)
		}
	}
	g.publish(e)
	g.recomputed = g.generation
	if note != nil {
		g.Settle(note)
	}
	g.Start(t)
}

// publish remembers an entry's witnesses. Recomputation stops at the first settlement with
// inputs, but some have none. Then only these keep it from following a busy key's writers back for ever.
func (g *Graph) publish(e *entry.Entry) {
	for i := range e.Claims {
		c := &e.Claims[i]
		known := g.published[c.Key]
		if c.Writer != 0 && (len(known) == 0 || known[len(known)-1].AsOf != c.AsOf) {
			g.published[c.Key] = append(known, c.Witness)
		}
	}
}

func (g *Graph) slot(p entry.Position) *slot {
	s := g.slots[p]
	if s == nil {
		s = &slot{position: p}
		g.slots[p] = s
	}
	s.used = g.generation
	return s
}

// Start looks for each input of a task that has none yet, and waits for those not at hand.
// It reports whether the task was such.
func (g *Graph) Start(t *Task) bool {
	if t.stage >= started {
		return false
	}
	e := t.Entry
	t.stage = started
	for _, i := range t.stamped {
		if c := &e.Claims[i]; t.Depth == 0 || !g.fromPublished(t, i) {
			g.await(waiter{t, i}, Need{c.Writer, c.Group, c.Lead})
		}
	}
	if e.Previous != 0 && !t.noted {
		g.await(waiter{t, previousAttempt}, Need{e.Previous, e.PreviousGroup, e.PreviousGroup})
	}
	g.release(t)
	return true
}

// fromPublished uses any witness taken between the claim's writer and its entry.
func (g *Graph) fromPublished(t *Task, claim int) bool {
	c := &t.Entry.Claims[claim]
	for _, w := range g.published[c.Key] {
		if c.Writer <= w.AsOf && w.AsOf < t.Entry.Position {
			t.Inputs[claim] = w.Value
			return true
		}
	}
	return false
}

func (g *Graph) await(w waiter, need Need) {
	s := g.slot(need.Position)
	if s.task != nil && s.task.Outcome != nil && w.take(s.task.Outcome) {
		return
	}
	for _, part := range s.parts {
		if w.take(part) {
			return
		}
	}
	if s.task == nil && !s.awaits(need.Group) {
		g.needs = append(g.needs, need)
	}
	w.task.missing++
	s.waiters = append(s.waiters, w)
	if s.task != nil {
		g.Urge(s.task)
	}
}

// awaits reports whether anyone waits for the part that a group keeps.
func (s *slot) awaits(group entry.Group) bool {
	return slices.ContainsFunc(s.waiters, func(w waiter) bool { return w.need().Group == group })
}

func (w waiter) need() Need {
	e := w.task.Entry
	if w.claim == previousAttempt {
		return Need{e.Previous, e.PreviousGroup, e.PreviousGroup}
	}
	c := &e.Claims[w.claim]
	return Need{c.Writer, c.Group, c.Lead}
}

// take gives the waiter its input, if the outcome has it.
func (w waiter) take(o *entry.Outcome) bool {
	if w.claim == previousAttempt {
		w.task.Doomed = o.Verdict == entry.Void
		return true
	}
	key := &w.task.Entry.Claims[w.claim].Key
	change := o.Find(key)
	if change == nil {
		return false
	}
	w.task.Inputs[w.claim] = change.After
	if key.Kind == entry.Code {
		w.task.Code = append(w.task.Code, o.Code...)
	}
	return true
}

// Learn takes an outcome, or a part of one, that another host has told.
func (g *Graph) Learn(o *entry.Outcome) {
	s := g.slot(o.Position)
	s.parts = append(s.parts, o)
	g.offer(s, o)
}

func (g *Graph) offer(s *slot, o *entry.Outcome) {
	var still []waiter
	for _, w := range s.waiters {
		if !w.take(o) {
			still = append(still, w)
		} else {
			w.task.missing--
			g.release(w.task)
		}
	}
	s.waiters = still
}

// Ready appends the tasks that have got their last input since the previous call.
func (g *Graph) Ready(tasks []*Task) []*Task {
	tasks = append(tasks, g.ready...)
	clear(g.ready)
	g.ready = g.ready[:0]
	return tasks
}

// Needs returns what has become needed since the previous call.
func (g *Graph) Needs() []Need {
	needs := g.needs
	g.needs = nil
	return needs
}

// Lacks reports whether a need is still unmet, with no run here that will meet it.
func (g *Graph) Lacks(need Need) bool {
	s := g.slots[need.Position]
	return s != nil && s.task == nil && s.awaits(need.Group)
}

// Blocked returns the tasks that wait for a position, directly or through others, in log order.
func (g *Graph) Blocked(p entry.Position) []*Task {
	var tasks []*Task
	seen := map[*Task]bool{}
	add := func(s *slot) {
		for _, w := range s.waiters {
			if !seen[w.task] {
				tasks, seen[w.task] = append(tasks, w.task), true
			}
		}
	}
	if s := g.slots[p]; s != nil {
		add(s)
	}
	for i := 0; i < len(tasks); i++ {
		add(tasks[i].slot)
	}
	slices.SortFunc(tasks, func(a, b *Task) int { return cmp.Compare(a.Entry.Position, b.Entry.Position) })
	return tasks
}

// Abandon drops the recomputations that wait for a position whose outcome is not to be had, and returns theirs.
// The group's own entries can't be given up. If any of those waits for it, Abandon drops nothing, and returns the first as stuck.
func (g *Graph) Abandon(p entry.Position) (dropped []entry.Position, stuck entry.Position) {
	blocked := g.Blocked(p)
	if i := slices.IndexFunc(blocked, func(t *Task) bool { return t.Depth == 0 }); i >= 0 {
		return nil, blocked[i].Entry.Position
	}
	return g.drop(blocked), 0
}

// Retry drops the recomputations that wait for a position, and has the group's own entries need anew what they lack.
// A relay that prunes an entry writes its outputs into those that it spares, so they may need less when they are fetched again.
func (g *Graph) Retry(p entry.Position) {
	recomputations := slices.DeleteFunc(g.Blocked(p), func(t *Task) bool { return t.Depth == 0 })
	for _, lacking := range append(g.drop(recomputations), p) {
		s := g.slots[lacking]
		if s == nil || s.task != nil {
			continue
		}
		first := len(g.needs)
		for _, w := range s.waiters {
			if need := w.need(); !slices.ContainsFunc(g.needs[first:], func(n Need) bool { return n.Group == need.Group }) {
				g.needs = append(g.needs, need)
			}
		}
	}
}

// drop ends recomputations, and returns their positions.
func (g *Graph) drop(tasks []*Task) (dropped []entry.Position) {
	for _, t := range tasks {
		if g.withdraw(t); t.slot.task == t {
			t.slot.task, dropped = nil, append(dropped, t.Entry.Position)
		}
	}
	return dropped
}

// Task returns this host's run of a position, or nil if it has none in memory.
func (g *Graph) Task(p entry.Position) *Task {
	if s := g.slots[p]; s != nil {
		return s.task
	}
	return nil
}
