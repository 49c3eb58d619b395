package submit

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	codeAtOnce   = 64
	retryPause   = 100 * time.Millisecond
	recomputeFor = 5 * time.Second
	slotsWithin  = 250 * time.Millisecond

	// updatesEvery lets updates gather where a round trip takes less.
	updatesEvery = time.Millisecond

	orphanAge  = 600 * time.Millisecond
	adoptEvery = 200 * time.Millisecond
)

// world is the network as the pool sees it. Only the loop calls its methods.
type world struct {
	*Pipeline
	fetchingCode chan struct{}
}

// reply returns a callback that hands its arguments to the pool, unless the gateway has stopped.
func reply[T any](p *Pipeline, done func(T, error)) func(T, error) {
	return func(value T, err error) {
		if p.ctx.Err() == nil {
			p.post(func() { done(value, err) })
		}
	}
}

// background makes a call that blocks.
func background[T any](p *Pipeline, call func() (T, error), done func(T, error)) {
	p.later(func() { workers.Go(func() { reply(p, done)(call()) }) })
}

func (w *world) GroupOf(address common.Address) entry.Group {
	return w.env.Network.Placement().GroupOf(address)
}

func (w *world) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	w.submits = append(w.submits, func() {
		w.env.Network.GoSubmit(w.ctx, request, func(answer *protocol.SubmitReply, ambiguous bool, err error) {
			switch {
			case w.ctx.Err() != nil:
				return
			case err != nil:
				w.env.Log.Error("the sequencer rejects this gateway's request", "code", rpc.CodeOf(err), "err", err)
				time.Sleep(retryPause)
			default:
				w.env.Network.NoteHead(&answer.Head)
			}
			w.post(func() { done(answer, ambiguous, err) })
		})
	})
}

func (w *world) SendCode(missing []txpool.Code, done func([][]byte)) {
	background(w.Pipeline, func() ([][]byte, error) {
		hashes, owners := make([]common.Hash, len(missing)), map[common.Hash]common.Address{}
		for i, code := range missing {
			hashes[i], owners[code.Hash] = code.Hash, code.Address
		}
		rest, err := w.env.Network.SendCode(w.ctx, hashes, func(hash common.Hash) ([]byte, error) { return w.runner.Code(w.ctx, owners[hash], hash) })
		if err != nil { // the sequencer will find it missing again
			time.Sleep(retryPause)
		}
		return rest, nil
	}, func(rest [][]byte, _ error) { done(rest) })
}

func (w *world) Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error)) {
	method := protocol.PeekNonces
	if confirmed {
		method = protocol.Nonces
	}
	background(w.Pipeline, func() (*protocol.NoncesReply, error) {
		answer, _, err := peers.AskLeader(w.ctx, w.env.Network, method, &protocol.NoncesRequest{Senders: senders})
		return answer, err
	}, done)
}

func (w *world) Find(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	background(w.Pipeline, func() (*entry.Place, error) {
		attempts, err := w.env.Network.Find(w.ctx, seq, hash)
		if len(attempts) == 0 {
			return nil, err
		}
		return &attempts[len(attempts)-1].Place, nil
	}, done)
}

func (w *world) Witness(group entry.Group, wants []protocol.Want, done func(*protocol.WitnessReply, error)) {
	w.later(func() {
		network, answer := w.env.Network, reply(w.Pipeline, done)
		request := &protocol.WitnessRequest{Wants: wants}
		if placed := network.Placement(); len(placed.Placements()) > 0 { // a host that has not yet heard of a move is to wait for it
			request.Wants = make([]protocol.Want, len(wants))
			for i, want := range wants {
				_, since := placed.At(want.Key.Address, entry.Forever)
				request.Wants[i] = protocol.Want{Key: want.Key, After: max(want.After, since)}
			}
		}
		peers.Go(w.ctx, network.Hosts(group), protocol.Witness, request, peers.Patience, func(got *protocol.WitnessReply, err error) {
			switch {
			case err == nil && len(got.Witnesses) == len(wants):
				answer(got, nil)
			case err == nil:
				answer(nil, errors.New("a host gave the wrong number of witnesses"))
			default:
				go func() {
					_, _ = network.Latest(w.ctx) // which brings the placement up to date
					answer(nil, err)
				}()
			}
		})
	})
}

func (w *world) Code(code txpool.Code, done func(error)) {
	background(w.Pipeline, func() ([]byte, error) {
		w.fetchingCode <- struct{}{}
		defer func() { <-w.fetchingCode }()
		return w.runner.Code(w.ctx, code.Address, code.Hash)
	}, func(_ []byte, err error) { done(err) })
}

// Slots asks one host, so that a host which has no time for it is not taken for a failing one.
func (w *world) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	background(w.Pipeline, func() (*protocol.SlotsReply, error) {
		ctx, cancel := context.WithTimeout(w.ctx, slotsWithin)
		defer cancel()
		for _, host := range w.env.Network.Hosts(group) {
			if !host.Demoted() {
				return protocol.Slots.Call(ctx, host.Peer, request)
			}
		}
		return nil, errors.New("no host of the group is healthy")
	}, done)
}

func (w *world) Balance(address common.Address, done func(common.Hash, error)) {
	background(w.Pipeline, func() (common.Hash, error) {
		head, err := w.env.Network.Latest(w.ctx)
		if err != nil {
			return common.Hash{}, err
		}
		return w.runner.At(head.Position).Get(w.ctx, entry.Key{Address: address, Kind: entry.Balance})
	}, done)
}

func (w *world) Outcome(at *entry.Place, assumed entry.Assumptions, done func(*entry.Outcome, error)) {
	place := *at
	w.later(func() { w.awaitOutcome(&place, assumed, reply(w.Pipeline, done)) })
}

func (p *Pipeline) awaitOutcome(place *entry.Place, assumed entry.Assumptions, done func(*entry.Outcome, error)) {
	p.env.Network.GoOutcome(p.ctx, place, assumed, func(outcome *entry.Outcome, err error) {
		switch code := rpc.CodeOf(err); {
		case code == rpc.Pruned: // no gateway ran for a long time, or it is the original of a late duplicate
			go func() { done(p.recompute(place, err)) }()
		case err != nil && code != rpc.Denied && p.ctx.Err() == nil:
			time.AfterFunc(retryPause, func() { p.awaitOutcome(place, assumed, done) })
		default:
			done(outcome, err)
		}
	})
}

// recompute has an attempt run again. Relays keep what that takes for as long as it is unsettled.
func (p *Pipeline) recompute(place *entry.Place, otherwise error) (*entry.Outcome, error) {
	ctx, cancel := context.WithTimeout(p.ctx, recomputeFor)
	defer cancel()
	request := &protocol.AwaitRequest{Position: place.Position, Recompute: true}
	outcome, err := peers.Ask(ctx, p.env.Network.Participants(place.Groups), protocol.Await, request, time.Second)
	if err != nil {
		return nil, otherwise
	}
	return outcome, nil
}

// followUpdates tells the pool what other gateways write.
func (p *Pipeline) followUpdates(seed uint64) {
	request := &protocol.UpdatesRequest{Gateway: p.env.Self.Name, Seed: seed}
	for p.ctx.Err() == nil {
		asked := time.Now()
		page, _, err := peers.AskLeader(p.ctx, p.env.Network, protocol.Updates, request)
		if err != nil {
			time.Sleep(retryPause)
			continue
		}
		request.After = page.Next
		if heard := p.pool.Sift(page); heard != nil {
			p.post(func() { p.pool.Hear(heard) })
		}
		time.Sleep(updatesEvery - time.Since(asked))
	}
}

// adoptOrphans finishes what other gateways, or this one before a restart, left in the log.
func (p *Pipeline) adoptOrphans() {
	request := &protocol.OrphansRequest{Gateway: p.env.Self.Name, AgeMs: uint32(orphanAge.Milliseconds())}
	for ; p.ctx.Err() == nil; time.Sleep(adoptEvery) {
		orphans, _, err := peers.AskLeader(p.ctx, p.env.Network, protocol.Orphans, request)
		if err != nil {
			continue
		}
		for _, e := range orphans.Entries {
			p.post(func() { p.pool.Adopt(e) })
		}
		// Under overload all are only slow: don't list them so often.
		time.Sleep(time.Duration(len(orphans.Entries)) * adoptEvery / 1000)
	}
}
