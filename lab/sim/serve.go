package sim

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file has a host's answers to other nodes.

func (h *host) current() bool { return h.w.now < h.currentUntil }

// progress goes by the entries that have been run, since a simulated host has no queue of them.
func (h *host) progress() entry.Position {
	if h.graph == nil {
		return 0
	}
	if _, executed := h.graph.Prefix(); executed < h.graph.Watermark() || !h.current() {
		return executed
	}
	return entry.Forever
}

func askOutcome(from *node, g entry.Group, request *protocol.AwaitRequest) (*entry.Outcome, bool) {
	return askGroup(from, g, func(h *host, reply func(*entry.Outcome, status)) {
		h.await(request, func(o *entry.Outcome, s status) {
			if o != nil {
				o = new(*o)
				o.Answerer = entry.NodeIDOf(h.name)
			}
			reply(o, s)
		})
	})
}

// await gives an outcome that is whole while it is in memory, and then only the group's part.
func (h *host) await(request *protocol.AwaitRequest, reply func(*entry.Outcome, status)) {
	if !h.current() {
		reply(nil, silent)
		return
	}
	h.called()
	p := request.Position
	t := h.graph.Task(p)
	if t != nil && t.Depth == 0 && p <= h.stored() && h.w.chance(h.w.amnesia) {
		t = nil
	}
	switch {
	case t != nil && t.Outcome != nil:
		reply(t.Outcome, answered)
	case t == nil && !request.Recompute && p <= h.graph.Watermark():
		reply(h.storedOutcome(p))
	default:
		reply(nil, holding)
		h.watch(p, func(o *entry.Outcome) { reply(o, answered) })
		if t == nil && request.Recompute {
			h.spawn(func() { h.rerun(h.fetchSettled(p)) })
		}
	}
}

func (h *host) storedOutcome(p entry.Position) (*entry.Outcome, status) {
	if p > h.stored() {
		return nil, silent // the group has no part in it
	}
	result, err := h.store.Result(p)
	if must(err); result == nil {
		return nil, silent
	}
	h.w.mark("host tells an outcome from its disk", h, p)
	return result.Outcome, answered
}

func (h *host) watch(p entry.Position, tell func(*entry.Outcome)) {
	h.watchers[p] = append(h.watchers[p], schedule.Watcher{Tell: tell, Since: time.Time{}.Add(h.w.now)})
	if t := h.graph.Task(p); t != nil {
		h.watchers.Start(h.graph, t)
		h.work()
	} else {
		h.expect(p)
	}
}

// versions replies nil if a key has moved.
func (h *host) versions(wants []protocol.Want, newest bool, reply func(*protocol.WitnessReply, status)) {
	if !h.current() {
		reply(nil, silent)
		return
	}
	h.called()
	deadline := h.w.now + holdFor
	var try func() bool
	again := func() {
		if h.w.now < deadline {
			try()
		}
	}
	try = func() bool {
		answer, missing := h.witnesses(wants, newest)
		switch t := h.graph.Task(missing); {
		case missing == 0:
			reply(answer, answered)
		case missing > h.graph.Watermark():
			h.advancing = append(h.advancing, again)
			h.expect(missing)
		case t != nil && t.Outcome == nil:
			h.watch(missing, func(*entry.Outcome) { again() })
		default:
			h.advancing = append(h.advancing, again)
			h.graph.UrgeThrough(missing)
			h.work()
		}
		return missing == 0
	}
	if !try() {
		reply(nil, holding)
	}
}

// announce is called when the watermark or the store has moved.
func (h *host) announce() {
	waiting := h.advancing
	h.advancing = nil
	for _, again := range waiting {
		again()
	}
}

func (h *host) witnesses(wants []protocol.Want, newest bool) (_ *protocol.WitnessReply, missing entry.Position) {
	reply := &protocol.WitnessReply{Watermark: h.graph.Watermark()}
	for _, want := range wants {
		v, missing := h.graph.Answer(h.placement, want.Key, want.After, newest)
		if missing != 0 {
			return nil, missing
		}
		if g, _ := h.placement.At(want.Key.Address, v.AsOf); g != h.group {
			h.w.mark("host is asked for a key that has moved", h)
			return nil, 0
		}
		if v.Stored {
			var err error
			v.Value, err = h.store.Get(want.Key, v.AsOf)
			must(err)
		}
		reply.Witnesses = append(reply.Witnesses, entry.Witness{Value: v.Value, AsOf: v.AsOf})
		h.w.history.told = append(h.w.history.told, fact{"P3, P7: " + h.name, want.Key, v.AsOf, v.Value})
	}
	return reply, 0
}

// slots answers from the store alone, so its pages are often out of date.
func (h *host) slots(request *protocol.SlotsRequest) (*protocol.SlotsReply, status) {
	if !h.current() {
		return nil, silent
	}
	page, err := h.store.Slots(request, nil)
	if err != nil {
		return nil, silent
	}
	page.CodeHash, _ = h.store.Get(entry.Key{Address: request.Address, Kind: entry.Code}, entry.Forever)
	return page, answered
}

func (h *host) ownCode(hash common.Hash) ([]byte, status) {
	if code, ok := h.code[hash]; ok {
		return code, answered
	}
	if code, err := h.store.Code(hash); err == nil {
		return code, answered
	}
	return nil, silent
}
