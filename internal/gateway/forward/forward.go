// Package forward has a gateway that is short of cores pass new transactions to others that are not.
//
// Reading a request and writing its receipt is a tenth of a gateway's work, and that is all that the first one then does. The other takes
// the send as if its client had made it there: under the same name and key, with the same deadline, and with the same queues and quotas.
// It never passes it on. See journal/a-starved-gateway.md.
//
// A send is taken back if the other gateway fails, falls silent or gives no proper answer. That one may still run it, so the caller must not refuse it then.
package forward

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// Only small transactions are forwarded, and only so many are open at once, of which each client has its share. The rest stay.
// One whose client has left counts until it is answered, since the other gateway keeps its request until then.
const largestBytes, mostOpen = 4096, 1 << 15

// A Forwarder is one gateway's. It is safe for concurrent use.
type Forwarder struct {
	// Forwarded and TakenBack count sends.
	Forwarded, TakenBack atomic.Uint64

	network *peers.Network
	open    *share.Pool
	plan    atomic.Pointer[plan]

	checks, checksWaited atomic.Int64 // since the last tick

	mu      sync.Mutex
	balance balance
	peers   []*peer
}

// A peer is another gateway. The Forwarder's lock guards it.
type peer struct {
	*peers.Member
	standing
	isAsked bool           // it has yet to say how it stands
	sends   map[*send]bool // that it has, and that have not been taken back
}

type send struct {
	done func(*protocol.ForwardReply)
}

// New returns a forwarder that forwards nothing until it is Run.
func New(network *peers.Network) *Forwarder {
	f := &Forwarder{network: network, open: share.NewPool(mostOpen)}
	f.plan.Store(new(plan))
	return f
}

// Serve tells other gateways how this one stands. They get no answer but an error while isWell is false.
func (f *Forwarder) Serve(server *rpc.Server, isWell func() bool) {
	protocol.CoreWait.HandleInline(server, func(_ context.Context, _ *protocol.None, reply func(*protocol.CoreWaitReply, error)) {
		if isWell() {
			reply(&protocol.CoreWaitReply{Wait: f.Wait()}, nil)
		} else {
			reply(nil, rpc.Errorf(rpc.NotReady, "this gateway takes no others' transactions now"))
		}
	})
}

// Checked takes how long a new transaction has waited for a core.
func (f *Forwarder) Checked(waited time.Duration) {
	f.checksWaited.Add(int64(min(waited, longestWait)))
	f.checks.Add(1)
}

// Wait returns how long new transactions have lately waited for a core here, up to a bound.
func (f *Forwarder) Wait() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.balance.wait
}

// Run keeps the plan up to date until the context ends.
//
// How late it wakes is added to the wait. That is how long a request lies in its socket, and shows a starved gateway that has no work.
func (f *Forwarder) Run(ctx context.Context) {
	for {
		sleep, began := tickEvery/2+rand.N(tickEvery), time.Now() // not in step with a machine's stops
		if !wait.For(ctx, sleep) {
			return
		}
		late := time.Since(began) - sleep
		asked, lost := f.tick(late + time.Duration(f.checksWaited.Swap(0)/max(f.checks.Swap(0), 1)))
		for _, p := range asked {
			f.ask(p)
		}
		for _, s := range lost {
			f.end(s, nil)
		}
	}
}

// tick returns the peers to ask how they stand, and the sends to take back.
func (f *Forwarder) tick(waited time.Duration) (asked []*peer, lost []*send) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.balance.needsPeers() {
		f.followList()
	}
	for _, p := range f.peers {
		if !f.balance.needsPeers() && len(p.sends) == 0 {
			p.standing = standing{}
			continue
		}
		if p.quiet++; p.quiet >= lostTicks {
			for s := range p.sends {
				lost = append(lost, s)
			}
			clear(p.sends)
		}
		if !p.isAsked {
			p.isAsked, asked = true, append(asked, p)
		}
	}
	f.plan.Store(new(f.balance.tick(waited, f.peers)))
	return asked, lost
}

// followList drops a gateway that has left the list of nodes. Its connection is closed, and that takes its sends back.
func (f *Forwarder) followList() {
	known := map[*peers.Member]*peer{}
	for _, p := range f.peers {
		known[p.Member] = p
	}
	f.peers = nil
	for _, m := range f.network.Others(f.network.WithRole(cluster.Gateway)) {
		if known[m] == nil {
			known[m] = &peer{Member: m, sends: map[*send]bool{}}
		}
		f.peers = append(f.peers, known[m])
	}
}

func (f *Forwarder) ask(p *peer) {
	protocol.CoreWait.Go(p.Peer, new(protocol.None), func(reply *protocol.CoreWaitReply, err error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if p.isAsked = false; err == nil {
			p.hear(reply.Wait)
		}
	})
}

// Wants reports whether Try might forward a transaction. It takes no lock.
func (f *Forwarder) Wants(hash common.Hash) bool { return f.plan.Load().peerFor(hash) != nil }

// Try forwards a send, or reports false. If it does, it calls done once, perhaps before it returns: with the
// other gateway's answer, or with nil if the send is taken back. done must not block.
func (f *Forwarder) Try(hash common.Hash, request *protocol.ForwardRequest, done func(*protocol.ForwardReply)) bool {
	p, client := f.plan.Load().peerFor(hash), request.Client
	if p == nil || len(request.Raw) > largestBytes || !f.open.Take(client, 1) {
		return false
	}
	s := &send{done}
	f.mu.Lock()
	p.sends[s] = true
	f.mu.Unlock()
	f.Forwarded.Add(1)
	protocol.Forward.Go(p.Peer, request, func(reply *protocol.ForwardReply, _ error) {
		f.open.Return(client, 1)
		f.mu.Lock()
		isOpen := p.sends[s]
		delete(p.sends, s)
		f.mu.Unlock()
		if isOpen {
			f.end(s, reply)
		}
	})
	return true
}

func (f *Forwarder) end(s *send, reply *protocol.ForwardReply) {
	if reply == nil {
		f.TakenBack.Add(1)
	}
	s.done(reply)
}
