package submit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/network"
	"weft.dev/weft/internal/order"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/wire"
)

const (
	watchEvery = 50 * time.Millisecond
	goneAfter  = 500 * time.Millisecond
	// handOverFor bounds one call; the caller asks again if its client still waits.
	// It outlasts the wait for a nonce gap, whose refusal a second call could not give.
	handOverFor = 6 * time.Second
)

// homes sends each transaction to one gateway for its sender, so that nonces
// which arrive through several meet in one queue.
type homes struct {
	*Pipeline
	live atomic.Pointer[neighbours]
}

// neighbours are the gateways that both the sequencer and this one can hear.
type neighbours struct {
	names []string
	peers map[string]*neighbour
}

type neighbour struct {
	peer   *wire.Peer
	ctx    context.Context // ends when it is no longer heard
	cancel context.CancelFunc
}

func newHomes(p *Pipeline) *homes {
	h := &homes{Pipeline: p}
	h.live.Store(&neighbours{})
	return h
}

func (h *homes) watch() {
	for ; h.ctx.Err() == nil; time.Sleep(watchEvery) {
		names, old := h.log.gateways(), h.live.Load()
		heard := make(chan *network.Member, len(names))
		for _, name := range names {
			go func() {
				m := h.env.Network.Member(name)
				// Giving up on a gateway that is only busy would send its senders to two homes at once.
				if m != nil && name != h.env.Self.Name && network.Silent([]*network.Member{m}) && !m.Peer.HeardWithin(goneAfter) {
					m = nil
				}
				heard <- m
			}()
		}
		next := &neighbours{peers: map[string]*neighbour{}}
		for range names {
			m := <-heard
			if m == nil {
				continue
			}
			n := old.peers[m.Name]
			if n == nil || n.peer != m.Peer {
				n = &neighbour{peer: m.Peer}
				n.ctx, n.cancel = context.WithCancel(h.ctx)
			}
			next.names, next.peers[m.Name] = append(next.names, m.Name), n
		}
		h.live.Store(next)
		for name, n := range old.peers {
			if next.peers[name] != n {
				n.cancel()
			}
		}
	}
}

// neighbour returns another gateway that is alive, or nil.
func (h *homes) neighbour(name string) *neighbour {
	if name == h.env.Self.Name {
		return nil
	}
	return h.live.Load().peers[name]
}

// call is a call to a neighbour that ends when the neighbour does.
func call[Request, Reply any](ctx context.Context, n *neighbour, method *wire.Method[Request, Reply], request *Request) (*Reply, error) {
	var reply *Reply
	done := make(chan error, 1)
	method.Go(n.peer, request, func(r *Reply, err error) { reply = r; done <- err })
	select {
	case err := <-done:
		return reply, err
	case <-n.ctx.Done():
		return nil, wire.Errorf(wire.Unreachable, "%s has gone quiet", n.peer.Name)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// handOver returns neither an outcome nor an error if the transaction is to be
// handled here. doubt then says whether another gateway may have it too.
func (h *homes) handOver(ctx context.Context, tx *evm.Tx) (result Result, doubt bool, err error) {
	for {
		n := h.neighbour(order.Home(tx.From, h.live.Load().names))
		if n == nil {
			return result, doubt, nil
		}
		reply, err := call(ctx, n, protocol.HandOver, &protocol.Transaction{Hash: tx.Hash, Sender: tx.From, Raw: tx.Raw})
		switch {
		case ctx.Err() != nil:
			return result, true, ctx.Err()
		case err != nil:
			return result, true, nil
		case reply.Outcome != nil:
			return Result{reply.Place, reply.Outcome, true}, false, nil
		case reply.Refusal != nil:
			// Asking again may have started anew what an earlier call left in doubt.
			return result, false, verdictOn(reply.Refusal, doubt)
		}
		result.Saved, doubt = result.Saved || reply.Saved, true
	}
}

func (h *homes) takeOver(ctx context.Context, t *protocol.Transaction) (*protocol.HandOverReply, error) {
	tx, err := decode(t)
	if err != nil {
		return nil, err
	}
	var result Result
	j, err := h.enqueue(tx, false, nil)
	if err == nil {
		timer := time.NewTimer(handOverFor)
		defer timer.Stop()
		select {
		case <-j.done:
			result, err = j.result, j.err
		case <-timer.C:
			result.Saved = j.saved.Load()
		}
	}
	reply := &protocol.HandOverReply{Saved: result.Saved, Place: result.Place, Outcome: result.Outcome}
	if err != nil && !errors.As(err, &reply.Refusal) {
		return nil, err
	}
	return reply, nil
}
