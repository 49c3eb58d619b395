package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/brake"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// A remote is the network as one of a node's loops sees it: a fetch.Hosts and a finish.World.
type remote struct {
	*predictor
	loop *loop
}

var errPlanted = errors.New("a call has failed")

// background does work that waits, once the step is over, and then has the loop call done.
func (o remote) background(work, done func()) {
	o.loop.later(func() {
		o.spawn(func() {
			work()
			o.loop.post(done)
		})
	})
}

// fallible is background for a call that the weather can fail, after it has had its effect.
func fallible[T any](o remote, call func() (T, error), done func(T, error)) {
	var value T
	var err error
	o.background(func() {
		value, err = call()
		if o.w.chance(o.w.weather.errors) {
			value, err = *new(T), errPlanted
		}
	}, func() { done(value, err) })
}

func (o remote) Overdue(g entry.Group) (answered func()) {
	o.w.mark("group is reported as hung", o, g)
	return func() {}
}

// IsDown notices at once that no host of a group is within reach. Now and then it is wrong.
func (o remote) IsDown(g entry.Group) bool {
	answers := func(h *host) bool { return h.up && !h.paused && h.side == o.side }
	return slices.ContainsFunc(o.w.groups[g], answers) == o.w.chance(o.w.weather.errors)
}

// Execute has as many cores as it needs.
func (o remote) Execute(w *finish.Worker) {
	o.loop.charge(eventTime)
	o.loop.later(func() {
		o.spawn(func() {
			for w.Next(func() { o.loop.post(func() {}) }) {
				began, gas := o.w.now, uint64(0)
				if o.withOwnExecutor(func(x *execute.Executor) { gas = w.Run(x) }); gas > 0 {
					o.spend(o.w.timeOf(gas))
				}
				w.Charge(o.w.now - began)
			}
		})
	})
}

func (o remote) Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error)) {
	fallible(o, func() (*protocol.OutputsReply, error) {
		reply, _ := askLeader(o.node, func(s *sequencer, reply func(*protocol.OutputsReply, status)) {
			reply(s.feed.Outputs(request), answered)
		})
		for i, output := range reply.Outputs {
			if output.Verdict != 0 {
				o.w.mark("finisher has an input from the leader", o, request.Sources[i].Position)
			}
		}
		return reply, nil
	}, done)
}

// Entries gives short pages, so that a chain takes several.
func (o remote) Entries(request *protocol.EntriesRequest, done func(*protocol.EntriesReply, error)) {
	fallible(o, func() (*protocol.EntriesReply, error) {
		return insist(o.node, o.w.sequencers, relay(slices.Max(request.Positions), func(head protocol.Head) *protocol.EntriesReply {
			return logtest.WithSources(request.Positions, 16, func(p entry.Position) (*entry.Entry, *entry.Settlement) {
				return o.w.log.entries[p-1], o.w.log.settlement(p, head)
			})
		})), nil
	}, func(reply *protocol.EntriesReply, err error) {
		if err != nil && o.w.prunes {
			o.w.mark("fault: relays say that they have pruned an entry", o, request.Positions)
			err = rpc.Errorf(rpc.Pruned, "%v", err)
		}
		done(reply, err)
	})
}

func (o remote) GroupOf(address common.Address) entry.Group { return o.placement().GroupOf(address) }

func (o remote) Samples() []common.Address { return o.placement().Samples() }

var statusMarks = map[protocol.Status]string{
	protocol.Duplicate: "is a duplicate", protocol.NonceUsed: "has a used nonce", protocol.NonceGap: "follows a gap",
	protocol.Stale: "has a stale witness", protocol.UnknownCode: "needs its code",
	protocol.OtherBlock: "is for another block", protocol.Spoiled: "follows one that has no position",
	protocol.Inexact: "must be exact", protocol.Full: "finds the log full",
	protocol.OtherDelegations: "has assumed other delegations", protocol.NonceHeld: "waits for a nonce that is held",
	protocol.TooLate: "is too late", protocol.NotExpired: "expires by a deadline that does not bind",
}

func (o remote) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	w := o.w
	for i := range request.Settled {
		if w.chance(w.weather.notes.bare) {
			request.Settled[i].Inputs, request.Settled[i].Outputs = nil, nil
		}
	}
	var reply *protocol.SubmitReply
	var ambiguous bool
	fails := w.chance(w.weather.errors) // as when the last piece of a large request is rejected
	copied := w.weather.lateCopies > 0 && len(request.Submissions) > 0
	if copied {
		o.sendCopy(request)
	}
	o.background(func() {
		reply, ambiguous = askLeader(o.node, func(s *sequencer, reply func(*protocol.SubmitReply, status)) { s.submit(request, reply) })
		ambiguous = ambiguous || copied
		o.hear(reply.Head)
		for i, a := range reply.Admissions {
			hash := request.Submissions[i].Attempt.Hash
			if a.Status != protocol.Placed {
				w.mark("submission "+statusMarks[a.Status], o, hash)
			} else {
				w.note("submission is placed", o, hash, "at", a.Place.Position)
			}
			if len(a.Inputs) > 0 {
				w.mark("finisher has an input with its admission", o, hash)
			}
			if ambiguous {
				w.mark("submission went unanswered", o, hash)
			}
		}
	}, func() {
		if fails {
			done(nil, true, errPlanted)
		} else {
			done(reply, ambiguous, nil)
		}
	})
}

// sendCopy stands for a try that has timed out, and is still on its way. It arrives even if its node has died.
func (o remote) sendCopy(request *protocol.SubmitRequest) {
	w := o.w
	w.schedule(w.weather.lateCopies, func() {
		for _, s := range w.sequencers {
			if s.up && !s.paused && s.leads != 0 {
				w.mark("fault: an unanswered submission arrives late", o, "at", s)
				s.submit(request, func(*protocol.SubmitReply, status) {})
			}
		}
	})
}

func (o gatewayWorld) SendCode(missing []protocol.CodeRef, done func([][]byte)) {
	fallible(o.remote, func() (all [][]byte, _ error) {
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

func (o gatewayWorld) Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error)) {
	nonces := func(m *order.Machine) *protocol.NoncesReply {
		return m.Nonces(&protocol.NoncesRequest{Senders: senders})
	}
	fallible(o.remote, func() (*protocol.NoncesReply, error) {
		if confirmed {
			return readLeader(o.node, nonces), nil
		}
		reply, _ := askLeader(o.node, func(s *sequencer, reply func(*protocol.NoncesReply, status)) { reply(nonces(s.order), answered) })
		return reply, nil
	}, done)
}

// FindRecent is Find, since nothing is pruned here.
func (o gatewayWorld) FindRecent(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	o.Find(hash, seq, done)
}

func (o gatewayWorld) Find(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	fallible(o.remote, func() (*entry.Place, error) {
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

func (o remote) Witness(group entry.Group, wants []protocol.Want, _ bool, done func(*protocol.WitnessReply, error)) {
	wants = slices.Clone(wants)
	for i := range wants { // a host that has not yet heard of a move is to wait for it
		_, since := o.placement().At(wants[i].Key.Address, entry.Forever)
		wants[i].After = max(wants[i].After, since)
	}
	o.fetches++
	fallible(o, func() (*protocol.WitnessReply, error) {
		if weather := &o.w.weather; weather.witnessDelay > 0 && group == weather.slowGroup {
			o.sleep(weather.witnessDelay)
		}
		reply, err := o.versions(group, wants, true)
		o.after(patience, func() { o.fetches-- }) // the fetcher takes a moment over an error
		return reply, err
	}, done)
}

func (p *predictor) code(c protocol.CodeRef) (code []byte, err error) {
	if code = p.codes[c.Hash]; code == nil {
		if code, err = (source{p}).Code(context.Background(), c.Address, c.Hash); err == nil {
			p.codes[c.Hash] = code
		}
	}
	return code, err
}

func (o remote) Code(code protocol.CodeRef, done func(error)) {
	fallible(o, func() ([]byte, error) {
		return o.code(code)
	}, func(_ []byte, err error) { done(err) })
}

var errNoPage = errors.New("no host gave the page")

func (o remote) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	fallible(o, func() (*protocol.SlotsReply, error) {
		page, ok := askGroup(o.node, group, func(h *host, reply func(*protocol.SlotsReply, status)) { reply(h.slots(request)) })
		if !ok {
			return nil, errNoPage
		}
		return page, nil
	}, done)
}

// DryRun reads one key after another, since the real runner's cores go by the real clock.
func (o gatewayWorld) DryRun(_ string, tx *evm.Tx, done func(txpool.DryRun, error)) {
	fallible(o.remote, func() (txpool.DryRun, error) {
		head := readLeader(o.node, (*order.Machine).Head)
		o.hear(head)
		env := evm.Env{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry}
		result := predict.OnState(evm.NewMachine(chainID), env, tx, viewState{o.gateway.runner.At(head.Position)})
		if result.Aborted {
			return txpool.DryRun{}, errors.New("a key could not be read")
		}
		return txpool.DryRun{Result: result, After: head.Position}, nil
	}, done)
}

type viewState struct{ view *dryrun.View }

func (s viewState) Get(k entry.Key) (common.Hash, bool) {
	value, err := s.view.Get(context.Background(), k)
	return value, err == nil
}

func (s viewState) Code(address common.Address, _ common.Hash) ([]byte, bool) {
	code, err := s.view.Code(context.Background(), address)
	return code, err == nil
}

func (o gatewayWorld) Replicas(group entry.Group) int { return len(o.node.w.groups[group]) }

func (o gatewayWorld) Progress(group entry.Group, replica int, done func(*protocol.ProgressReply, error)) {
	fallible(o.remote, func() (*protocol.ProgressReply, error) {
		serve := func(h *host, reply func(entry.Position, status)) { reply(h.progress(), answered) }
		var reached entry.Position
		if hosts := o.node.w.groups[group]; replica == brake.AnyReplica || replica >= len(hosts) {
			reached, _ = askGroup(o.node, group, serve)
		} else if at, s := call(o.node, hosts[replica].node, patience, func(reply func(entry.Position, status)) { serve(hosts[replica], reply) }); s == answered {
			reached = at
		} else {
			return nil, errors.New("the host does not answer")
		}
		return &protocol.ProgressReply{Light: reached, Heavy: reached, Taken: entry.Forever}, nil
	}, done)
}

func (o remote) Outcome(at *entry.Place, done func(*entry.Outcome, error)) {
	place := *at
	fallible(o, func() (*entry.Outcome, error) {
		whole := o.outcome(&place)
		answer := protocol.ReceiptPart.Of(whole)
		answer.Answerer = whole.Answerer
		o.w.spoilAnswer(answer)
		return answer, nil
	}, done)
}

// outcome asks the lead, then the other participants or, if all are silent, has a bystander recompute the entry.
func (p *predictor) outcome(at *entry.Place) *entry.Outcome {
	request := &protocol.AwaitRequest{Position: at.Position}
	for ; ; p.sleep(4 * pollEvery) {
		for i, group := range at.Groups {
			if o, ok := askUnlessDown(p.node, group, request); ok {
				if i > 0 {
					p.w.mark("gateway has an outcome from another participant than the lead", p, at.Position)
				}
				return o
			}
		}
		for i := range p.w.groups {
			bystander := entry.Group((int(at.Groups[0]) + i) % len(p.w.groups))
			if at.Involves(bystander) {
				continue
			}
			if o, ok := askOutcome(p.node, bystander, &protocol.AwaitRequest{Position: at.Position, Recompute: true}); ok {
				p.w.mark("gateway has an outcome from a bystander", p, at.Position)
				return o
			}
		}
	}
}
