package sim

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/host/compare"
	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file has a group's runner, the replicas that take its results, and the faults that are aimed at them.

// chooseRunner returns the host's group's runner, which may be the host.
func (h *host) chooseRunner() *host {
	w, replicas := h.w, h.w.groups[h.group]
	var preferred []string
	for _, replica := range replicas {
		preferred = append(preferred, replica.name)
	}
	named := func(name string) *host {
		return replicas[slices.IndexFunc(replicas, func(r *host) bool { return r.name == name })]
	}
	if turn := w.weather.runnersTurn; turn > 0 {
		first := int(w.now/turn) % len(preferred)
		preferred = slices.Concat(preferred[first:], preferred[:first])
	}
	name, probes := h.rota.Choose(w.now, preferred)
	for _, name := range probes {
		h.spawn(func() { h.askRunner(named(name), entry.Forever) })
	}
	if chosen := named(name); chosen != h.runner {
		w.mark("host has another runner", h, chosen)
		if h.runner = chosen; chosen == h {
			h.graph.RunThrough(entry.Forever)
		} else {
			h.graph.Defer()
		}
		h.work()
	}
	return h.runner
}

func (h *host) askRunner(from *host, after entry.Position) *protocol.ConfirmedReply {
	page, s := call(h.node, from.node, patience, func(reply func(*protocol.ConfirmedReply, status)) {
		if from.runner != from || !from.hearsLog() {
			reply(nil, silent)
			return
		}
		page := new(protocol.ConfirmedReply)
		page.Stretches, page.Through = from.outbox.Page(h.w.now, after)
		reply(page, answered)
	})
	if s != answered {
		h.rota.Failed(h.w.now, from.name)
		return nil
	}
	h.rota.Served(from.name)
	return page
}

func (h *host) takeResults(from *host) {
	_, after := h.graph.Prefix()
	if page := h.askRunner(from, after); page != nil && page.Through > after {
		told, err := runner.Unpack(page.Stretches, after, h.group, h.placement)
		must(err)
		h.source = from
		h.takeEntries(told, page.Through)
	}
}

// checkAccepted fails unless a second computation has confirmed a result that the host has not run.
func (h *host) checkAccepted(t *schedule.Task) {
	w := h.w
	w.report.Marks["host stores its runner's result"]++ // too often for the trace
	if t.Entry != nil {
		w.mark("host stores its runner's result for an entry that it holds", h, t.Position)
	}
	n, settled := w.log.notes[t.Position]
	if !settled || n.Answerer != 0 || n.Writes == 0 || n.Digest != t.Outcome.Digest || w.wrongNotes[t.Position] {
		failf("P2: %v stores a result of %d that only one computation has produced", h, t.Position)
	}
}

// leaveRunner starts the host again from its store, as a real host starts another engine.
func (h *host) leaveRunner() {
	wasWrong := func(replica *host) bool { return replica.firstWrong != 0 && replica.firstWrong < h.graph.Diverged() }
	if h.w.mark("host finds that its runner is wrong", h, h.graph.Diverged()); !slices.ContainsFunc(h.w.groups[h.group], wasWrong) {
		failf("P1: %v differs from its runner before %d", h, h.graph.Diverged())
	}
	wrong := h.source
	must(h.store.Sync())
	h.after(0, func() {
		h.crash()
		h.start()
		h.rota.Distrust(h.w.now, wrong.name)
	})
}

// noteFor returns a settlement as hosts see it. A wrong finisher's is spoiled only for them, so that the rest of the run can be checked.
func (w *world) noteFor(note *entry.Settlement) *entry.Settlement {
	wrong, decided := w.wrongNotes[note.Position]
	if !decided {
		wrong = !note.IsBare() && w.chance(w.weather.wrongNotes)
		w.wrongNotes[note.Position] = wrong
	}
	if !wrong {
		return note
	}
	spoiled := *note
	spoiled.Receipt, spoiled.Digest = note.Receipt+1, note.Digest+uint64(note.Position%2)
	return &spoiled
}

func (w *world) wrongFinisher() {
	w.weather.wrongNotes = pick(w, []float64{0.05, 0.5})
	w.mark("fault: a finisher settles wrongly", w.weather.wrongNotes)
	w.later(func() { w.weather.wrongNotes = 0 })
}

// changeRunners moves the role in all groups, as often as at every request of a host.
func (w *world) changeRunners() {
	w.weather.runnersTurn = pick(w, []time.Duration{ms, 30 * ms, 300 * ms})
	w.mark("fault: runners keep changing", w.weather.runnersTurn)
	w.later(func() { w.weather.runnersTurn = 0 })
}

// wrongRunner has a runner compute an entry wrongly. Only its replicas hear from it, until it is rebuilt on an empty disk.
func (w *world) wrongRunner() {
	replicas := pick(w, w.groups)
	if h := replicas[0]; len(replicas) > 1 && h.up {
		w.mark("fault: a runner computes wrongly", h)
		h.faulty = true
		h.watchers, h.advancing = schedule.Watchers{}, nil
		w.schedule(w.between(0, 2*time.Second), h.rebuildIfFaulty)
	}
}

func (h *host) rebuildIfFaulty() {
	if h.faulty {
		h.crash()
		h.start()
	}
}

// spoil may make a faulty host's outcome wrong. It reports whether the outcome is wrong, or may have been built on one that is.
func (h *host) spoil(t *schedule.Task, o *entry.Outcome) bool {
	i := slices.IndexFunc(o.Changes, func(c entry.Change) bool { return c.Group == h.group && c.Key.Kind == entry.Storage })
	if h.faulty && h.wrongAt == 0 && t.Depth == 0 && i >= 0 && o.Verdict != entry.Void {
		o.Changes[i].After[31]++
		o.Digest++
		h.wrongAt, h.firstWrong = t.Position, min(cmp.Or(h.firstWrong, t.Position), t.Position)
	}
	return h.isTainted(t.Position)
}

func (h *host) isTainted(p entry.Position) bool { return h.wrongAt != 0 && p >= h.wrongAt }

// compareResult is for a task that the host has run. A wrong runner sees the worst case: a finisher has taken its wrong
// outcome for an answer, and has built on that. So all later settlements confirm its results.
func (h *host) compareResult(t *schedule.Task) compare.Finding {
	if h.isTainted(t.Position) {
		if t.Position == h.wrongAt {
			return compare.Unconfirmed
		}
		return compare.Confirmed
	}
	return h.comparer.Ran(compare.Result{Outcome: t.Outcome})
}
