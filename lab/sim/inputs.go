package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	standbyAfter              = 100 * ms
	shortestRest, longestRest = 40 * ms, 200 * ms
	// maxUnsettled is small, so that some settlements have to wait for their turn.
	maxUnsettled = 16
)

func (h *host) follow() {
	for ; ; h.rest() {
		h.takeEntries()
	}
}

// takeEntries takes the group's entries, and the settlements of those that it holds.
func (h *host) takeEntries() {
	after, wanted := h.graph.Watermark(), h.graph.Unsettled(maxUnsettled)
	head, s := ask(h.node, h.w.sequencers, relay(after, func(head protocol.Head) protocol.Head { return head }))
	if s != answered {
		return
	}
	h.placement, h.currentUntil = h.w.log.placements[head.Placements], h.w.now+currentFor
	h.listReplicas()
	for _, p := range wanted {
		h.settle(h.w.log.settlement(p, head))
	}
	// A real host asks for all at once, so here it does not rest between pages.
	h.paging = len(wanted) == maxUnsettled && !slices.Equal(wanted, h.graph.Unsettled(maxUnsettled))
	last := max(head.Position, after)
	for _, e := range h.w.log.entries[after:last] {
		if !e.Involves(h.group) {
			continue
		}
		t := h.graph.Defer(schedule.NewTask(e, h.group, nil), h.rota.Deal(&e.Place, cmp.Or(e.GasClaim, sliceGas)))
		h.rounds.Count(1)
		h.settle(h.w.log.settlement(e.Position, head))
		h.watchers.Start(h.graph, t)
	}
	h.graph.Advance(last)
	h.takeOver()
	h.work()
	h.announce()
}

func (h *host) standingBy() bool { return !h.first && h.w.now >= h.wantedUntil }

// rest waits until it is time to ask a relay again.
func (h *host) rest() {
	least, most := h.w.followEvery/2, h.w.followEvery*3/2
	if h.paging {
		least, most = 0, ms
	} else if h.standingBy() && h.current() {
		h.w.report.Marks["host stands by"]++ // too often for the trace
		least, most = shortestRest, longestRest
	} else if !h.w.hostsLag && h.expected > h.graph.Watermark() {
		least, most = 0, ms
	}
	h.w.wait(func(wake func()) {
		h.rouse = wake
		h.after(h.w.between(least, most), wake)
	})
	h.rouse = nil
}

// called notes that somebody is waiting for this host.
func (h *host) called() {
	if h.standingBy() && h.rouse != nil {
		h.w.mark("host that stands by is called", h)
		h.hurry()
	}
	h.wantedUntil = h.w.now + standbyAfter
}

// expect notes that somebody is waiting for a position to arrive.
func (h *host) expect(p entry.Position) {
	if h.expected = max(h.expected, p); !h.w.hostsLag && p > h.graph.Watermark() {
		h.hurry()
	}
}

func (h *host) hurry() {
	if h.rouse != nil {
		h.after(0, h.rouse)
		h.rouse = nil
	}
}

// settle takes a settlement from the log, if there is one.
func (h *host) settle(note *entry.Settlement) {
	if note == nil {
		return
	}
	t, isHeld := h.graph.Task(note.Position), h.graph.LacksSettlement(note.Position)
	switch {
	case t == nil:
	case h.w.chance(h.w.weather.notes.late):
		h.w.mark("settlement is late", h, note.Position)
	case h.graph.Settle(h.w.noteFor(note)):
		h.w.mark("host has inputs from the log", h, note.Position)
		h.work()
	case len(note.Inputs) == 0 && isHeld && !t.Entry.Exact(): // so it had no other way to them yet
		h.w.mark("host has a settlement without inputs", h, note.Position)
	}
}

func (h *host) forget() {
	h.watchers.DropUnwanted(h.graph)
	h.graph.Forget()
	h.takeOver()
	maps.DeleteFunc(h.watchers, func(_ entry.Position, all []schedule.Watcher) bool {
		return h.w.now-all[0].Since.Sub(time.Time{}) > time.Second
	})
	if urged := h.work(); len(urged) > 0 {
		h.w.mark("host gives up on the log", h, urged[0].Entry.Position)
	}
}

// work starts whatever a change to the graph has uncovered.
func (h *host) work() (urged []*schedule.Task) {
	h.graph.Prefix()
	for _, answer := range h.watchers.Answered(h.graph) {
		answer.Tell(answer.Outcome)
	}
	ready, urged := h.graph.Ready(nil), h.graph.Urged()
	for _, t := range urged {
		h.spawn(func() { h.askLead(t) })
	}
	for _, need := range h.graph.Needs() {
		h.spawn(func() { h.meet(need) })
	}
	for _, t := range h.graph.Unmatched() {
		h.referee.refer(t)
	}
	for _, t := range ready {
		h.spawn(func() { h.execute(t) })
	}
	return urged
}

func (h *host) askOutcome(g entry.Group, p entry.Position) (*entry.Outcome, bool) {
	return askUnlessDown(h.node, g, &protocol.AwaitRequest{Position: p})
}

func (h *host) askLead(t *schedule.Task) {
	e := t.Entry
	if o, ok := h.askOutcome(e.Groups[0], e.Position); ok {
		part := protocol.InputsPart.Of(o)
		if part.Answerer = o.Answerer; h.graph.SettleByLead(part) {
			h.w.mark("host has inputs from the lead", h, e.Position)
		}
	}
	if h.graph.Start(t) {
		h.w.mark("host does without the lead", h, e.Position)
	}
	h.work()
}

// meet gets an input from its writer's lead, or else its group, or else another participant, or else the log.
func (h *host) meet(need schedule.Need) {
	learn := func(g entry.Group) (met bool) {
		if o, ok := h.askOutcome(g, need.Position); ok {
			h.graph.Learn(protocol.StatePart.Of(o))
			h.work()
		}
		return !h.graph.Lacks(need)
	}
	if learn(need.Lead) || need.Group != need.Lead && learn(need.Group) {
		return
	}
	e, note := h.fetchSettled(need.Position)
	others := slices.DeleteFunc(slices.Clone(e.Groups), func(g entry.Group) bool { return g == need.Group || g == h.group })
	if len(others) > 0 && note == nil && !e.Exact() && learn(pick(h.w, others)) {
		h.w.mark("host has an input from another participant", h, need.Position)
	} else if h.graph.Lacks(need) {
		h.rerun(e, note)
	}
}

// fetchSettled returns an entry, and its settlement if the relay has that.
func (h *host) fetchSettled(p entry.Position) (*entry.Entry, *entry.Settlement) {
	note := insist(h.node, h.w.sequencers, relay(p, func(head protocol.Head) *entry.Settlement { return h.w.log.settlement(p, head) }))
	return h.w.log.entries[p-1], note
}

// rerun has an entry recomputed here.
func (h *host) rerun(e *entry.Entry, note *entry.Settlement) {
	if note != nil && len(note.Inputs) > 0 && h.graph.Task(e.Position) == nil {
		h.w.mark("host recomputes an entry from its settlement", h, e.Position)
	}
	h.graph.Recompute(e, note, nil)
	h.work()
}
