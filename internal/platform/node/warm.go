package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A node that does not answer keeps this one from being ready for connectWithin at most.
	connectWithin = time.Second
	// Later pings are spread out, and come often enough to keep an unused connection open.
	pingsApart  = 2 * time.Millisecond
	longestRest = 30 * time.Second
)

// KeepWarm has a gateway or lane stay connected to the nodes that transactions need, until the context ends. It is not
// ready before it has tried them all, so its first traffic does not wait for hundreds of handshakes. KeepWarm returns at once.
func (e *Env) KeepWarm(ctx context.Context) {
	var untried atomic.Int32
	began := time.Now()
	for _, m := range e.usualPeers() {
		untried.Add(1)
		m.Peer.Ping(func(error) { untried.Add(-1) })
	}
	e.ReadyUnless(func() string {
		if untried.Load() > 0 && time.Since(began) < connectWithin {
			return "connecting to the other nodes"
		}
		return ""
	})
	go func() {
		for rest := time.Second; wait.For(ctx, rest); rest = min(2*rest, longestRest) {
			for _, m := range e.usualPeers() {
				m.Peer.Ping(func(error) {})
				wait.For(ctx, pingsApart)
			}
		}
	}()
}

// usualPeers leaves out history, and all hosts of a group but the one that is asked first.
func (e *Env) usualPeers() []*peers.Member {
	return slices.DeleteFunc(e.Network.Others(e.Network.Members()), func(m *peers.Member) bool {
		return m.Role == cluster.History || m.Role == cluster.Host && slices.Index(e.Network.Hosts(m.Group), m) != 0
	})
}
