package sim

import (
	"slices"
	"time"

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
		if from.runner != from || !from.current() {
			reply(nil, silent)
			return
		}
		page := new(protocol.ConfirmedReply)
		page.Stretches, page.Through = from.outbox.Page(after)
		page.Progress.Light = from.progress()
		reply(page, answered)
	})
	if s != answered {
		h.rota.Failed(h.w.now, from.name)
		return nil
	}
	h.rota.Served(from.name)
	h.runnerReached = page.Progress.Light
	return page
}

func (h *host) takeResults(from *host) {
	_, after := h.graph.Prefix()
	if page := h.askRunner(from, after); page != nil && page.Through > after {
		told, err := runner.Unpack(page.Stretches, after, h.group, h.placement)
		must(err)
		told = slices.DeleteFunc(told, func(t schedule.Told) bool { // as a relay does
			n, isSettled := h.w.log.notes[t.Position]
			return !isSettled || !h.w.noteFor(&n.Settlement).IsAgreed() || n.Digest != t.Result.Outcome.Digest
		})
		h.takeEntries(told, page.Through)
	}
}

// noteFor returns a settlement as hosts see it. One that rests on a single wrong run, as an earlier release's may, is spoiled only for them,
// so that the rest of the run can be checked.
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
	spoiled.Second = 0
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
