package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// outside is the txpool.World of a gateway.
type outside struct{ *gateway }

var errPlanted = errors.New("a call has failed")

// background makes a call that waits, and hands its result to the pool.
func background[T any](g *gateway, call func() (T, error), done func(T, error)) {
	g.spawn(func() {
		value, err := call()
		if g.w.chance(g.w.weather.errors) {
			value, err = *new(T), errPlanted
		}
		g.post(func() { done(value, err) })
	})
}

func (o outside) GroupOf(address common.Address) entry.Group { return o.placement().GroupOf(address) }

var statusMarks = map[protocol.Status]string{
	protocol.Duplicate: "is a duplicate", protocol.NonceUsed: "has a used nonce", protocol.NonceGap: "follows a gap",
	protocol.Stale: "has a stale witness", protocol.UnknownCode: "needs its code", protocol.Leased: "meets a lease",
	protocol.OtherBlock: "is for another block", protocol.Spoiled: "follows one that has no position",
	protocol.Inexact: "must be exact", protocol.Full: "finds the log full",
}

func (o outside) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	w := o.w
	for i := range request.Settled {
		if w.chance(w.weather.notes.bare) {
			request.Settled[i].Inputs, request.Settled[i].Outputs = nil, nil
		}
	}
	o.spawn(func() {
		reply, ambiguous := askLeader(o.node, func(s *sequencer, reply func(*protocol.SubmitReply, status)) { s.submit(request, reply) })
		o.hear(reply.Head)
		for i, a := range reply.Admissions {
			s := &request.Submissions[i]
			if a.Status != protocol.Placed {
				w.mark("submission "+statusMarks[a.Status], o, s.Attempt.Hash)
			} else if s.Outside {
				w.mark("submission passes the lease of an unreachable gateway", o, s.Attempt.Hash)
			}
			if ambiguous {
				w.mark("submission went unanswered", o, s.Attempt.Hash)
			}
		}
		for i, lease := range reply.Leases {
			if i >= len(request.Leases) && lease.Holder == o.name {
				w.mark("leases merge", o)
			} else if i < len(request.Leases) && request.Leases[i].To != "" && lease.Holder == request.Leases[i].To {
				w.mark("lease is given to an idle gateway", o, "to", lease.Holder)
			}
		}
		if w.chance(w.weather.errors) { // as when the last piece of a large request is rejected
			o.post(func() { done(nil, true, errPlanted) })
		} else {
			o.post(func() { done(reply, ambiguous, nil) })
		}
	})
}

func (o outside) SendCode(missing []txpool.Code, done func([][]byte)) {
	background(o.gateway, func() (all [][]byte, _ error) {
		for _, c := range missing {
			code, err := o.code(c)
			if err != nil {
				o.sleep(100 * ms)
				return nil, nil
			}
			all = append(all, code)
		}
		return all, nil
	}, func(all [][]byte, _ error) { done(all) })
}

func (o outside) Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error)) {
	nonces := func(m *order.Machine) *protocol.NoncesReply {
		return m.Nonces(&protocol.NoncesRequest{Senders: senders})
	}
	background(o.gateway, func() (*protocol.NoncesReply, error) {
		if confirmed {
			return readLeader(o.node, nonces), nil
		}
		reply, _ := askLeader(o.node, func(s *sequencer, reply func(*protocol.NoncesReply, status)) { reply(nonces(s.order), answered) })
		return reply, nil
	}, done)
}

func (o outside) Find(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	background(o.gateway, func() (*entry.Place, error) {
		return insist(o.node, o.w.sequencers, func(s *sequencer) (*entry.Place, status) {
			if s.order == nil || s.order.Head().Seq < seq {
				return nil, silent
			}
			if e := o.w.log.attempt(hash, s.order.Head().Position); e != nil {
				return &e.Place, answered
			}
			return nil, answered
		}), nil
	}, done)
}

var errMoved = errors.New("a key has moved")

func (o outside) Witness(group entry.Group, wants []protocol.Want, done func(*protocol.WitnessReply, error)) {
	wants = slices.Clone(wants)
	for i := range wants { // a host that has not yet heard of a move is to wait for it
		_, since := o.placement().At(wants[i].Key.Address, entry.Forever)
		wants[i].After = max(wants[i].After, since)
	}
	o.fetches++
	background(o.gateway, func() (*protocol.WitnessReply, error) {
		reply, err := o.versions(group, wants, true)
		o.after(patience, func() { o.fetches-- }) // the pool takes a moment over an error
		return reply, err
	}, done)
}

func (g *gateway) code(c txpool.Code) (code []byte, err error) {
	if code = g.codes[c.Hash]; code == nil {
		if code, err = (source{g}).Code(context.Background(), c.Address, c.Hash); err == nil {
			g.codes[c.Hash] = code
		}
	}
	return code, err
}

func (o outside) Code(code txpool.Code, done func(error)) {
	background(o.gateway, func() ([]byte, error) {
		return o.code(code)
	}, func(_ []byte, err error) { done(err) })
}

var errNoPage = errors.New("no host gave the page")

func (o outside) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	background(o.gateway, func() (*protocol.SlotsReply, error) {
		page, ok := askGroup(o.node, group, func(h *host, reply func(*protocol.SlotsReply, status)) { reply(h.slots(request)) })
		if !ok {
			return nil, errNoPage
		}
		return page, nil
	}, done)
}

func (o outside) Balance(address common.Address, done func(common.Hash, error)) {
	background(o.gateway, func() (common.Hash, error) {
		return o.runner.At(o.latest()).Get(context.Background(), entry.Key{Address: address, Kind: entry.Balance})
	}, done)
}

func (o outside) Outcome(at *entry.Place, assumed entry.Assumptions, done func(*entry.Outcome, error)) {
	place := *at
	background(o.gateway, func() (*entry.Outcome, error) { return protocol.ReceiptPart.Of(o.outcome(&place, assumed)), nil }, done)
}

// outcome asks the lead, then the other participants or, if all are silent, has a bystander recompute the entry.
func (g *gateway) outcome(at *entry.Place, assumed entry.Assumptions) *entry.Outcome {
	request := &protocol.AwaitRequest{Position: at.Position, Assumed: assumed}
	for ; ; g.sleep(4 * pollEvery) {
		for i, group := range at.Groups {
			if o, ok := askOutcome(g.node, group, request); ok {
				if i > 0 {
					g.w.mark("gateway has an outcome from another participant than the lead", g, at.Position)
				}
				return o
			}
		}
		for i := range g.w.groups {
			bystander := entry.Group((int(at.Groups[0]) + i) % len(g.w.groups))
			if at.Involves(bystander) {
				continue
			}
			if o, ok := askOutcome(g.node, bystander, &protocol.AwaitRequest{Position: at.Position, Recompute: true}); ok {
				g.w.mark("gateway has an outcome from a bystander", g, at.Position)
				return o
			}
		}
	}
}
