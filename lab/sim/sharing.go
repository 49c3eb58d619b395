package sim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/model/entry"
)

// This file has the replicas' shares of a group's runs, and the faults that are aimed at them.

// sliceGas is so small that the simulation's groups count as busy.
const sliceGas = 200_000

func (h *host) listReplicas() {
	var names []string
	for _, replica := range h.w.groups[h.group] {
		names = append(names, replica.name)
	}
	if turn := h.w.weather.sharesTurn; turn > 0 {
		first := int(h.w.now/turn) % len(names)
		names = slices.Concat(names[first:], names[:first])
	}
	h.rota.SetReplicas(names, nil)
}

// tell gives the other replicas an outcome, which may be wrong.
func (h *host) tell(o *entry.Outcome) {
	request := sharing.Pack(new([]byte), sharing.Append(nil, new([]byte), o))
	for _, to := range h.w.groups[h.group] {
		if to == h {
			continue
		}
		h.send(to.node, func() {
			told, err := sharing.Unpack(request)
			if must(err); to.graph != nil {
				if to.rounds.IsRecent(o.Position) {
					to.rota.Heard(h.name, o.Position)
				}
				to.graph.Tell(told[0])
				to.work()
			}
		})
	}
}

// adopt finishes a ready task with another replica's outcome, if it can.
func (h *host) adopt(t *schedule.Task) bool {
	var o *entry.Outcome
	t.Begin()
	h.w.withExecutor(func(x *execute.Executor) { o = x.Adopt(&t.Work, t.Shortcut.Outcome, t.Shortcut.Digest) })
	if o == nil {
		if t.Shortcut.Outcome != nil {
			h.w.mark("host refuses another replica's outcome", h, t.Position)
		}
		t.Shortcut = schedule.Shortcut{}
		return false
	}
	h.w.report.Marks["host adopts another replica's outcome"]++ // too often for the trace
	for _, code := range o.Code {
		h.code[crypto.Keccak256Hash(code)] = code
	}
	h.graph.Finish(t, o)
	h.work()
	return true
}

func (h *host) takeOver() {
	ran := h.graph.Watermark()
	if len(h.running) > 0 {
		ran = slices.Min(h.running) - 1
	}
	if !h.rounds.Next(h.w.now, ran, h.graph.Watermark()) {
		return
	}
	if late := h.graph.NextRound(); late != 0 {
		h.w.mark("host takes over another replica's share", h, late)
		h.rota.Missed(late)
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

// changeShares has the replicas of all groups disagree on their shares, as often as at every request of a host.
func (w *world) changeShares() {
	w.weather.sharesTurn = pick(w, []time.Duration{ms, 30 * ms, 300 * ms})
	w.mark("fault: shares keep changing", w.weather.sharesTurn)
	w.later(func() { w.weather.sharesTurn = 0 })
}
