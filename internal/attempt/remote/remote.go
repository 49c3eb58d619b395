// Package remote is the real network, as packages fetch and finish want it: with sockets and cores, and with callbacks on a loop.
package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	codeAtOnce   = 64
	retryPause   = 100 * time.Millisecond
	recomputeFor = 5 * time.Second
	slotsWithin  = 250 * time.Millisecond
)

// A World is a fetch.Hosts and a finish.World. Only its loop may call those methods.
type World struct {
	*loop.Loop
	ctx          context.Context
	env          *node.Env
	network      *peers.Network
	codes        cache.Codes
	fetchingCode chan struct{}
	executors    sync.Pool
	rosters      rosters
}

// New returns a world with a loop of its own, which has yet to Run. It calls nothing back once the context has ended.
func New(ctx context.Context, env *node.Env, codes cache.Codes) *World {
	w := &World{Loop: loop.New(), ctx: ctx, env: env, network: env.Network, codes: codes, rosters: rosters{env: env}, fetchingCode: make(chan struct{}, codeAtOnce)}
	chainID := env.Cluster.ChainID
	w.executors.New = func() any { return execute.New(chainID) }
	return w
}

// Reply returns a callback that hands its arguments to the loop.
func Reply[T any](w *World, done func(T, error)) func(T, error) {
	return func(value T, err error) {
		if w.ctx.Err() == nil {
			w.Post(func() { done(value, err) })
		}
	}
}

// Background makes a call that blocks.
func Background[T any](w *World, call func() (T, error), done func(T, error)) {
	workers.Go(func() { Reply(w, done)(call()) })
}

// AskLeader is peers.AskLeader in the background.
func AskLeader[Request, Answer any](w *World, method *rpc.Method[Request, Answer], request *Request, done func(*Answer, error)) {
	Background(w, func() (*Answer, error) {
		answer, _, err := peers.AskLeader(w.ctx, w.network, method, request)
		return answer, err
	}, done)
}

func (w *World) GroupOf(address common.Address) entry.Group {
	return w.network.Placement().GroupOf(address)
}

func (w *World) Samples() []common.Address { return w.network.Placement().Samples() }

func (w *World) Overdue(g entry.Group) (answered func()) { return w.network.Overdue(g) }

func (w *World) IsDown(g entry.Group) bool {
	down, _ := w.network.Watch(g)
	return down
}

func (w *World) Witness(group entry.Group, wants []protocol.Want, prompt bool, done func(*protocol.WitnessReply, error)) {
	w.network.Witness(w.ctx, group, wants, prompt, Reply(w, done))
}

func (w *World) Code(code protocol.CodeRef, done func(error)) {
	Background(w, func() ([]byte, error) {
		w.fetchingCode <- struct{}{}
		defer func() { <-w.fetchingCode }()
		return w.CodeOf(code)
	}, func(_ []byte, err error) { done(err) })
}

// CodeOf returns code from the cache, or else fetches it. Any goroutine may call it.
func (w *World) CodeOf(ref protocol.CodeRef) ([]byte, error) {
	if code, ok := w.codes.Get(ref.Hash); ok {
		return code, nil
	}
	code, err := w.network.Code(w.ctx, ref.Address, ref.Hash)
	if err == nil {
		w.codes.Add(ref.Hash, code)
	}
	return code, err
}

// Slots asks one host, so that a host which has no time for it is not taken for a failing one.
func (w *World) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	Background(w, func() (*protocol.SlotsReply, error) {
		ctx, cancel := context.WithTimeout(w.ctx, slotsWithin)
		defer cancel()
		for _, host := range w.network.Hosts(group) {
			if host.State() == detector.Healthy {
				return protocol.Slots.Call(ctx, host.Peer, request)
			}
		}
		return nil, errors.New("no host of the group is healthy")
	}, done)
}

func (w *World) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	w.network.GoSubmit(w.ctx, request, func(answer *protocol.SubmitReply, ambiguous bool, err error) {
		switch {
		case w.ctx.Err() != nil:
			return
		case err != nil:
			w.env.Log.Error("the sequencer rejects this node's request", "code", rpc.CodeOf(err), "err", err)
			time.Sleep(retryPause)
		default:
			w.network.NoteHead(&answer.Head)
		}
		w.Post(func() { done(answer, ambiguous, err) })
	})
}

func (w *World) Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error)) {
	AskLeader(w, protocol.Outputs, request, done)
}

func (w *World) Entries(request *protocol.EntriesRequest, done func(*protocol.EntriesReply, error)) {
	Background(w, func() (*protocol.EntriesReply, error) {
		return peers.Ask(w.ctx, w.network.Relays(), protocol.Entries, request, 4*peers.Patience)
	}, done)
}

func (w *World) Execute(worker *finish.Worker) { Drive(worker, &w.executors, w.Loop) }

// Drive starts a worker of the finisher on a loop. The pool holds *execute.Executor.
func Drive(w *finish.Worker, executors *sync.Pool, l *loop.Loop) {
	workers.Go(func() {
		x := executors.Get().(*execute.Executor)
		for last := loop.Now(); w.Next(l.Wake); {
			w.Run(x)
			now := loop.Now()
			w.Charge(now - last)
			last = now
		}
		executors.Put(x)
	})
}

func (w *World) Outcome(place *entry.Place, done func(*entry.Outcome, error)) {
	w.Later(func() { w.awaitOutcome(place, Reply(w, done)) })
}

func (w *World) awaitOutcome(place *entry.Place, done func(*entry.Outcome, error)) {
	w.network.GoOutcome(w.ctx, place, func(outcome *entry.Outcome, err error) {
		switch code := rpc.CodeOf(err); {
		case code == rpc.Pruned: // no gateway ran for a long time, or it is the original of a late duplicate
			go func() { done(w.recompute(place, err)) }()
		case err != nil && code != rpc.Denied && w.ctx.Err() == nil:
			time.AfterFunc(retryPause, func() { w.awaitOutcome(place, done) })
		default:
			done(outcome, err)
		}
	})
}

// recompute has an attempt run again. Relays keep what that takes for as long as it is unsettled.
func (w *World) recompute(place *entry.Place, otherwise error) (*entry.Outcome, error) {
	ctx, cancel := context.WithTimeout(w.ctx, recomputeFor)
	defer cancel()
	request := &protocol.AwaitRequest{Position: place.Position, Recompute: true}
	outcome, err := peers.Ask(ctx, w.network.Participants(place.Groups), protocol.Await, request, time.Second)
	if err != nil {
		return nil, otherwise
	}
	return outcome, nil
}
