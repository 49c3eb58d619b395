package submit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	watchEvery = 50 * time.Millisecond
	goneAfter  = 500 * time.Millisecond
	// handOverFor bounds one call; the caller asks again if its client still waits.
	// It outlasts the wait for a nonce gap, whose refusal a second call could not give.
	handOverFor  = 6 * time.Second
	scatteredFor = 300 * time.Millisecond
)

// errGoHome ends a guest's job that is to be handed over after all.
var errGoHome = errors.New("the transaction goes to its sender's home")

// homes gives each sender one gateway, so that nonces which arrive through several
// can meet in one queue. Most never have to: a transaction is attempted as a guest
// where it arrives, unless its sender is scattered over gateways or it may have to wait.
type homes struct {
	*Pipeline
	live    atomic.Pointer[neighbours]
	crowded atomic.Bool
	// scattered has when each sender was last seen to be. Senders share cells, which costs only a hop.
	scattered [1 << 16]atomic.Int64
}

// neighbours are the gateways that both the sequencer and this one can hear.
type neighbours struct {
	names []string
	peers map[string]*neighbour
}

type neighbour struct {
	peer   *rpc.Peer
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
		h.crowded.Store(h.troubled() || h.gate.backlog()+h.turns.backlog() > 0)
		names, old := h.log.gateways(), h.live.Load()
		heard := make(chan *peers.Member, len(names))
		for _, name := range names {
			go func() {
				m := h.env.Network.Member(name)
				// Giving up on a gateway that is only busy would send its senders to two homes at once.
				if m != nil && name != h.env.Self.Name && peers.Suspected([]*peers.Member{m}) && !m.Peer.HeardWithin(goneAfter) {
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

// of returns the sender's home, or nil if that is here.
func (h *homes) of(sender common.Address) *neighbour {
	return h.neighbour(placement.Home(sender, h.live.Load().names))
}

// mustGoHome is asked once for each transaction, so a scattered sender stays so while it keeps sending.
func (h *homes) mustGoHome(sender common.Address) bool {
	if time.Since(time.Unix(0, h.scattered[cellOf(sender)].Load())).Abs() < scatteredFor {
		h.noteScattered(sender)
		return true
	}
	return h.crowded.Load()
}

func (h *homes) noteScattered(sender common.Address) {
	h.scattered[cellOf(sender)].Store(time.Now().UnixNano())
}

// call is a call to a neighbour that ends when the neighbour does.
func call[Request, Reply any](n *neighbour, method *rpc.Method[Request, Reply], request *Request, done func(*Reply, error)) {
	stop := context.AfterFunc(n.ctx, func() { done(nil, rpc.Errorf(rpc.Unreachable, "%s has gone quiet", n.peer.Name)) })
	method.Go(n.peer, request, func(reply *Reply, err error) {
		if stop() {
			done(reply, err)
		}
	})
}

func (h *homes) takeOver(ctx context.Context, t *protocol.Transaction, reply func(*protocol.HandOverReply, error)) {
	tx, err := decode(t.Hash, t.Sender, t.Raw)
	if err != nil {
		reply(nil, err)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, handOverFor)
	s := h.newSend(ctx, tx, func(_ *evm.Tx, result Result, err error) {
		r := &protocol.HandOverReply{Saved: result.Saved, Place: result.Place, Outcome: result.Outcome}
		if errors.Is(err, context.DeadlineExceeded) || errors.As(err, &r.Refusal) {
			err = nil
		}
		cancel()
		reply(r, err)
	})
	s.arrived = true
	s.stay(false)
}
