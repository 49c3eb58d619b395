package submit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	watchEvery = 50 * time.Millisecond
	// Giving up on a holder that is only busy would have its transactions predicted in two places.
	goneAfter = 400 * time.Millisecond
)

// holders has a *holder for each gateway that this one has forwarded to, by its name.
type holders struct{ sync.Map }

type holder struct {
	open    atomic.Int64 // calls
	failing atomic.Bool  // it has not answered a ping since it was last found unreachable
}

func (h *holders) get(name string) *holder {
	known, ok := h.Load(name)
	if !ok {
		known, _ = h.LoadOrStore(name, new(holder))
	}
	return known.(*holder)
}

func (w *world) Forward(gateway string, request *protocol.ForwardRequest, done func(*protocol.ForwardReply, error)) {
	w.later(func() {
		m, h, answer := w.env.Network.Member(gateway), w.holders.get(gateway), reply(w.Pipeline, done)
		if m == nil {
			answer(nil, rpc.Errorf(rpc.Unreachable, "%s is not on the list of nodes", gateway))
			return
		}
		h.open.Add(1)
		protocol.Forward.Go(m.Peer, request, func(got *protocol.ForwardReply, err error) {
			if h.open.Add(-1); err != nil {
				h.failing.Store(true)
			}
			answer(got, err)
		})
	})
}

// watchHolders tells the pool of gateways that the sequencer may still hear, but this one does not.
func (p *Pipeline) watchHolders() {
	for ; p.ctx.Err() == nil; time.Sleep(watchEvery) {
		for name, known := range p.holders.Range {
			m, h := p.env.Network.Member(name.(string)), known.(*holder)
			if m == nil || h.open.Load() == 0 && !h.failing.Load() {
				continue
			}
			failing := peers.Suspected([]*peers.Member{m}) && (h.failing.Load() || !m.Peer.HeardWithin(goneAfter))
			if h.failing.Store(failing); failing {
				p.post(func() { p.pool.Unreachable(m.Name) })
			}
		}
	}
}

func (p *Pipeline) takeForward(_ context.Context, request *protocol.ForwardRequest, done func(*protocol.ForwardReply, error)) {
	tx, err := evm.Decode(request.Raw, request.Sender)
	if err != nil {
		done(nil, rpc.Errorf(rpc.Invalid, "%v", err))
		return
	}
	tx.Hash = request.Hash
	r := &txpool.Request{Tx: tx, Checked: true, Client: request.Client, Forward: request}
	r.Done = func(result txpool.Result, err error) {
		p.later(func() { done(txpool.ForwardReply(result, err), nil) })
	}
	p.pool.Prepare(r)
	p.postFor(r.Client, func() { p.pool.Receive(r) })
}
