package peers

import (
	"context"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// A furthest is the newest batch that this node has seen. Every call to a sequencer or a relay shows it.
type furthest struct {
	fromHeads atomic.Bool
	encoded   atomic.Pointer[[]byte]

	mu            sync.Mutex
	proof         protocol.Proof
	onNewPosition func(protocol.Proof)
}

// Reach notes that the node has seen a batch, and must be called before the node acts on it. A proof that names no log
// is of the present one. Reach returns it with that name, or nothing if it is of another log.
func (n *Network) Reach(p protocol.Proof) protocol.Proof {
	log := n.log.Load()
	if p.Log == 0 {
		p.Log, p.Roster = log, n.Revision()
	}
	if p.Seq == 0 || log == 0 || p.Log != log {
		return protocol.Proof{}
	}
	f := &n.furthest
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.Seq > f.proof.Seq {
		if p.Position > f.proof.Position && f.onNewPosition != nil {
			f.onNewPosition(p)
		}
		encoded, _ := p.MarshalMsg(nil) // numbers always encode
		f.proof = p
		f.encoded.Store(&encoded)
	}
	return p
}

// OnNewPosition has Reach pass on each proof that covers a further transaction. The function must not wait.
func (n *Network) OnNewPosition(note func(protocol.Proof)) {
	n.furthest.mu.Lock()
	defer n.furthest.mu.Unlock()
	n.furthest.onNewPosition = note
}

// Reached returns the newest proof that was given to Reach.
func (n *Network) Reached() protocol.Proof {
	n.furthest.mu.Lock()
	defer n.furthest.mu.Unlock()
	return n.furthest.proof
}

// ReachHeads has the node Reach every head that the leader gives it. That is for those which keep no part of the log.
func (n *Network) ReachHeads() { n.furthest.fromHeads.Store(true) }

func (n *Network) reachHead(head *protocol.Head) {
	if n.furthest.fromHeads.Load() {
		n.Reach(head.Proof())
	}
}

// CallerProof tells a handler how far its caller had seen the log, at least, when it called.
func CallerProof(ctx context.Context) (p protocol.Proof) {
	if encoded := rpc.CallerProof(ctx); len(encoded) > 0 {
		if _, err := p.UnmarshalMsg(encoded); err != nil {
			return protocol.Proof{}
		}
	}
	return p
}
