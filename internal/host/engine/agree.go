package engine

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// This file gets each run the match that the schedule demands: from its settlement, or else from other nodes.

// overdueTicks of forgetEvery pass between two looks for settlements that the relay's replies have not brought.
const overdueTicks = 4

// ErrContradicted ends an engine, so that the next reads the log again.
var ErrContradicted = errors.New("its copy of an entry gives another result than the entry's settlement, or another record than the relay's")

// checkRecord reports whether a task's Result has the record and the payer that the relay has found. Otherwise it ends the engine.
func (e *Engine) checkRecord(t *schedule.Task) bool {
	if t.RecordSum == 0 || t.RecordSum == entry.RecordSumOf(protocol.SumOf(&t.Result.Record, t.Result.Payer, 0)) {
		return true
	}
	e.env.Log.Error("an entry's record differs from the relay's", "position", t.Position)
	e.doubts.note(t.Position, e.rereading, e.env.Network.Relays()) // the fault may be that relay's
	e.stop(ErrContradicted)
	return false
}

// refer has other nodes run the tasks that no settlement has matched. The lock is held.
func (e *Engine) refer(tasks []*schedule.Task) {
	for _, t := range tasks {
		e.metrics.referred.Inc()
		own := remote.Run{Work: t.Work, Outcome: t.Run(), Code: e.library}
		t.StopAsking = e.referee.Refer(own, func(ruling remote.Ruling) { e.takeRuling(t, own, ruling) })
	}
}

// takeRuling gives a task the outcome that two runs agree on.
func (e *Engine) takeRuling(t *schedule.Task, own remote.Run, ruling remote.Ruling) {
	o := ruling.Outcome
	isOutvoted := o != own.Outcome
	if isOutvoted {
		e.metrics.outvoted.Inc()
		e.addCode(o)
	}
	e.mu.Lock()
	defer e.unlockAndStart()
	if note := t.Settlement(); t.Outcome != nil || note != nil && note.Contradicts(o) && !e.mayOverrule(note, own.Work.Entry, ruling) {
		return
	}
	if isOutvoted && t.Depth == 0 {
		if prepare(new([]byte), t, o, e.env.Self.Group); !e.checkRecord(t) {
			return
		}
	}
	e.graph.Agree(t, o)
}

// mayOverrule takes a settlement that a ruling contradicts. The lock is held.
//
// One run loses against the ruling's two. But an agreed settlement has two as well, and the ruling's may both have had
// this host's copy of the entry, gone bad. So the engine ends, and only further readings of the log can overrule it: see doubts.
// Two processes of one machine never can.
func (e *Engine) mayOverrule(note *entry.Settlement, en *entry.Entry, ruling remote.Ruling) bool {
	if note.IsAgreed() && (e.doubts.note(en.Position, e.rereading, e.env.Network.Relays()) || !ruling.IsOfTwoMachines) {
		e.stop(ErrContradicted)
		return false
	}
	e.env.Log.Error("a settlement differs from two other runs", "position", en.Position, "agreed", ruling.By)
	o := ruling.Outcome
	hadSameInputs := bytes.Equal(note.Inputs, o.Inputs) && (len(o.Inputs) > 0 || en.Exact())
	// Whether the sender's previous attempt was void is an input too, and a settlement does not state it.
	previousExplains := en.Previous != 0 && (note.Verdict == entry.Void) != (o.Verdict == entry.Void)
	if hadSameInputs && !previousExplains {
		e.referee.ObjectTo(note, ruling)
	}
	return true
}

// lookUpOverdue fetches the settlements that are missing of the entries up to a position. Replies to Follow
// bring only those that the relay still has in its memory. If the relays do not answer, the next look tries again.
func (e *Engine) lookUpOverdue(through entry.Position) {
	ctx, cancel := context.WithTimeout(e.ctx, maxWait)
	defer cancel()
	for last := entry.Position(0); ; {
		e.mu.Lock()
		overdue := slices.DeleteFunc(e.graph.Unsettled(maxUnsettled), func(p entry.Position) bool { return p <= last || p > through })
		e.mu.Unlock()
		if len(overdue) == 0 || e.lookUp(ctx, overdue) != nil {
			return
		}
		last = overdue[len(overdue)-1]
	}
}

func (e *Engine) lookUp(ctx context.Context, positions []entry.Position) error {
	reply, err := peers.Ask(ctx, e.relays(), protocol.Settlements, &protocol.SettlementsRequest{Positions: positions}, maxWait/4)
	if err == nil {
		e.change(func() {
			for i := range reply.Settled {
				e.graph.Settle(&reply.Settled[i])
			}
		})
	}
	return err
}

// Contradicted raises the alarm. If the fault is in this host's store, the replicas' next comparison says so.
func (h *Series) Contradicted(c store.Contradiction) {
	h.metrics.contradictions.Inc()
	h.env.Log.Error("an entry ran on another value than the store has",
		"address", c.Key.Address, "kind", c.Key.Kind, "slot", c.Key.Slot, "found", c.Found, "stored", c.Stored)
}
