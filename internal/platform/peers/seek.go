package peers

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A cluster file may be so old that all its sequencers have been replaced. Any node that is left knows the new ones.

// seekPatience is how long a tool waits for one such node, and seekPause how long it rests before the next.
const (
	seekPatience = time.Second
	seekPause    = 50 * time.Millisecond
)

// CallApart makes one call on a connection of its own. The node need not be on the list, so its certificate must show its role.
func CallApart[Request, Reply any](ctx context.Context, n *Network, node cluster.Node, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	config := n.tls.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !slices.Equal(state.PeerCertificates[0].Subject.OrganizationalUnit, []string{string(node.Role)}) {
			return fmt.Errorf("%s is no %s", node.Name, node.Role)
		}
		return nil
	}
	peer := n.newPeer(node, config)
	defer peer.Close()
	return method.Call(ctx, peer, request)
}

// RosterKnownTo asks any node for its roster, which has nodes only if it is newer than a version.
// Those that clients reach have no say in who is a member. They only show the way to a sequencer, whose roster it then is.
func (n *Network) RosterKnownTo(ctx context.Context, node cluster.Node, version uint64) (*protocol.Roster, error) {
	r, err := CallApart(ctx, n, node, protocol.WatchRoster, &protocol.Roster{Version: version}) // without a Log, so that the answer comes at once
	if err != nil || node.Role != cluster.Gateway && node.Role != cluster.Lane {
		return r, err
	}
	sequencers := (&cluster.File{Nodes: r.Nodes}).WithRole(cluster.Sequencer)
	if sequencers == nil {
		return nil, rpc.Errorf(rpc.NotReady, "%s knows no newer list of nodes", node.Name)
	}
	return n.RosterKnownTo(ctx, sequencers[rand.IntN(len(sequencers))], version)
}

// A listSearch is a tool's search for newer sequencers than its file's. A node has Env.SeekRoster.
type listSearch struct {
	over atomic.Bool // a leader has answered, and knows best

	mu      wait.Mutex // is held while a node is asked
	version uint64     // of the newest list so far
	turn    int
}

// seekSequencers has a tool that has never heard a leader ask one more node for a newer list. It does not wait.
func (n *Network) seekSequencers() {
	s := &n.search
	if n.self != string(cluster.Operator) || s.over.Load() || !s.mu.TryLock() {
		return
	}
	go func() {
		defer s.mu.Unlock()
		if time.Sleep(seekPause); s.over.Load() {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), seekPatience)
		defer cancel()
		members := n.Members()
		if len(members) == 0 { // the network has been closed meanwhile
			return
		}
		r, err := n.RosterKnownTo(ctx, members[len(members)-1-s.turn%len(members)].Node, s.version) // from the end: the sequencers come first
		if s.turn++; err == nil && r.Version > s.version && !s.over.Load() {
			s.version = r.Version
			n.SetNodes(r.Nodes)
		}
	}()
}
