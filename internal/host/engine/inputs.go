package engine

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// suspectAfter is how long an input may take before its group's health is checked.
	suspectAfter = 25 * time.Millisecond
	// askAgainAfter is when history is asked anew after a failure.
	askAgainAfter = 10 * time.Second
)

// askLead gets the inputs of a task that cannot wait for its settlement. If they
// are not to be had, the task looks for them itself: nothing depends on the lead but speed.
func (e *Engine) askLead(t *schedule.Task) {
	e.awaitGroup(t.Entry.Groups[0], &protocol.AwaitRequest{Position: t.Entry.Position, Part: protocol.InputsPart}, func(outcome *entry.Outcome) {
		e.change(func() {
			if outcome != nil && e.graph.SettleByLead(outcome) {
				e.metrics.fromLead.Inc()
			}
			if e.graph.Start(t) {
				e.metrics.withoutLead.Inc()
			}
		})
	})
}

// ask gets inputs from one position of a group. The request leaves when the entry
// arrives, so the answer is usually sent the moment that it exists.
//
// The first to be asked is the writer's lead: the key's own group may be waiting
// for that one itself, and two hops on a hot chain are one too many.
func (e *Engine) ask(g entry.Group, needs []schedule.Need) {
	request := &protocol.AwaitRequest{Position: needs[0].Position, Part: protocol.StatePart}
	e.awaitGroup(g, request, func(outcome *entry.Outcome) {
		if outcome != nil {
			e.change(func() { e.graph.Learn(outcome) })
		}
		for i, need := range needs {
			switch {
			case !e.lacking(need):
			case need.Group == g:
				e.fetch(need.Position, need)
			default:
				e.ask(need.Group, needs[i:i+1])
			}
		}
	})
}

// awaitGroup asks a group for an outcome. It calls then once:
// with nil if they do not have it or may not be asked, as soon as the group is down, or once the answer is overdue.
func (e *Engine) awaitGroup(g entry.Group, request *protocol.AwaitRequest, then func(*entry.Outcome)) {
	if e.env.Network.IsDown(g) {
		then(nil)
		return
	}
	if !e.thrift.beginAsk(g) {
		then(nil)
		return
	}
	e.metrics.asked.Inc()
	var over atomic.Bool
	ctx, cancel := context.WithCancel(e.ctx)
	end := func(outcome *entry.Outcome) {
		if !over.Swap(true) {
			cancel()
			e.thrift.endAsk()
			then(outcome)
		}
	}
	overdue := time.AfterFunc(suspectAfter, func() {
		inTime, stop := context.WithTimeout(ctx, peers.OutcomeOverdue)
		defer stop()
		if !e.thrift.awaitDown(inTime, e.env.Network, g) {
			if ctx.Err() != nil {
				return
			}
			e.passOver(g, request)
		}
		end(nil)
	})
	peers.Go(ctx, e.env.Network.Hosts(g), protocol.Await, request, peers.Patience, func(outcome *entry.Outcome, _ error) {
		overdue.Stop()
		end(outcome)
	})
}

// passOver has a group count as down until it has answered a request that is overdue. "Pruned" is an answer too.
func (e *Engine) passOver(g entry.Group, request *protocol.AwaitRequest) {
	if n := e.env.Network; !n.IsDown(g) { // one open request is enough
		answered := n.Overdue(g)
		peers.Go(e.ctx, n.Hosts(g), protocol.Await, request, maxWait, func(*entry.Outcome, error) { answered() })
	}
}

func (e *Engine) lacking(need schedule.Need) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.graph.Lacks(need)
}

// rescue does without a group. It runs the entry itself if the log has its inputs,
// or if the other participants do not answer either.
func (e *Engine) rescue(need schedule.Need, en *fetched) {
	others := slices.DeleteFunc(slices.Clone(en.Groups), func(g entry.Group) bool {
		return !en.isUnsettled() || g == need.Group || g == e.env.Self.Group || e.env.Network.IsDown(g) || !e.thrift.mayReach(g)
	})
	if len(others) > 0 {
		ctx, cancel := context.WithTimeout(e.ctx, 2*suspectAfter)
		defer cancel()
		request := &protocol.AwaitRequest{Position: need.Position, Part: protocol.StatePart}
		if outcome, err := peers.Ask(ctx, e.env.Network.Participants(others), protocol.Await, request, peers.Patience); err == nil {
			e.change(func() { e.graph.Learn(outcome) })
		}
	}
	if e.lacking(need) && en.mayEndLongChain() {
		e.askHistory(need.Position)
	}
	if e.lacking(need) {
		e.recompute(en)
	}
}

// isUnsettled reports whether an entry's inputs are still for its finisher to find.
func (en *fetched) isUnsettled() bool { return en.note == nil && !en.Exact() }

// mayEndLongChain reports whether an entry takes inputs from others that the log does not state, and is so old that the relays have only spared it.
// To follow such a chain to its start takes two round trips for each link. Age alone is not enough: of a block that is not pruned, history may have a fork's wrong side.
func (en *fetched) mayEndLongChain() bool {
	stated := en.Exact() || en.note != nil && len(en.note.Inputs) > 0
	return !stated && en.spared
}

// askHistory learns an outcome from history, if that gives it soon. After a failure it does nothing for a while, so that a chain does not wait at every link.
func (e *Engine) askHistory(p entry.Position) {
	f := &e.fetcher
	if failed := f.historyFailedAt.Load(); failed != nil && time.Since(*failed) < askAgainAfter {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, maxWait)
	defer cancel()
	if !wait.Send(ctx, f.old, struct{}{}) {
		return
	}
	defer func() { <-f.old }()
	outcome, err := peers.AskHistory(ctx, e.env.Network, protocol.Await, &protocol.AwaitRequest{Position: p, Part: protocol.StatePart})
	if err != nil {
		f.historyFailedAt.Store(new(time.Now()))
		return
	}
	e.change(func() { e.graph.Learn(outcome) })
}

func (e *Engine) recompute(en *fetched) {
	msg := message(en.Entry)
	e.change(func() { e.graph.Recompute(en.Entry, en.note, msg) })
}
