package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A search asks every node whether it is of an earlier release. If each node made its own, a large network's start would take millions of
// connections, among which an older node's answer could be late. So the sequencers search for the others.

const (
	// olderPatience is how long a node has to answer, and the pause between two searches.
	olderPatience = time.Second
	// A search has so many nodes' answers open at once, so that none is late for the searcher's own handshakes.
	askedAtOnce = 128
	// A node that has no word from the sequencers makes its own search once in ownSearchPerNode for each node on its list.
	// So together such nodes ask each other node eight times a second, however many they are.
	ownSearchPerNode = time.Second / 8
)

// awaitOlderNodes comes before anything is written to a folder of an earlier release, since there is no way back from that.
// So an operator who has restarted just some nodes on this binary can still restart them on the old one.
//
// It returns nil only after a search of the folder's whole list, begun since the node started, in which no older node has answered.
func (e *Env) awaitOlderNodes(ctx context.Context, r *protocol.Roster) error {
	if !e.folder().IsOfEarlierRelease() {
		return nil
	}
	sequencers := e.Network.Apart(slices.DeleteFunc(slices.Clone(r.Nodes), func(n cluster.Node) bool { return n.Role != cluster.Sequencer }), 0)
	defer sequencers.Close()
	searchEvery := time.Duration(len(r.Nodes)) * ownSearchPerNode
	searchAt := time.Now().Add(rand.N(searchEvery + 1))
	awaited := "the sequencers' word that no node of an earlier release runs"
	for said := ""; ; wait.For(ctx, olderPatience) {
		var older *protocol.OlderNodes
		if e.Self.Role != cluster.Sequencer {
			older = askSequencers(ctx, sequencers.Members(), r.Nodes)
		}
		if older == nil && (e.Self.Role == cluster.Sequencer || time.Now().After(searchAt)) {
			older, searchAt = search(ctx, e.Network, r.Nodes), time.Now().Add(searchEvery)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case older != nil && older.Count == 0:
			return nil
		case older != nil:
			awaited = fmt.Sprintf("the nodes of an earlier release to stop, such as %s", older.First)
		}
		why := "waiting for " + awaited + ". This upgrade needs every node stopped once: see docs/upgrades.md. This node's folder is still as that release left it"
		if e.SetNotReady(why); why != said {
			e.Log.Warn(why)
			said = why
		}
	}
}

// askSequencers returns those of them that are older, or else what one has found among all nodes. It returns nil if none says.
//
// A sequencer that is cut off from the older nodes finds none. So its word counts only once most sequencers run this release:
// until then the way back is open, and from then on it is not.
func askSequencers(ctx context.Context, sequencers []*peers.Member, all []cluster.Node) *protocol.OlderNodes {
	older, current := sortByRelease(ctx, sequencers)
	if len(older) > 0 {
		return &protocol.OlderNodes{Count: len(older), First: older[0].Name}
	}
	if len(current) <= len(sequencers)/2 {
		return nil
	}
	longestSearch := olderPatience * time.Duration(2+len(all)/askedAtOnce)
	for _, m := range current {
		call, cancel := context.WithTimeout(ctx, 2*longestSearch) // one may be under way
		found, err := protocol.FindOlder.Call(call, m.Peer, new(protocol.None))
		if cancel(); err == nil && (found.Count > 0 || found.Asked == ownership.HashNames(all)) {
			return found
		}
	}
	return nil
}

// serveSearches has a sequencer answer protocol.FindOlder until the context ends.
func (e *Env) serveSearches(ctx context.Context) {
	var (
		begun atomic.Uint64 // counts the searches
		mu    wait.Mutex    // held during one
		last  *protocol.OlderNodes
		next  time.Time
	)
	protocol.FindOlder.Handle(e.Server, func(context.Context, *protocol.None) (*protocol.OlderNodes, error) {
		before := begun.Load()
		mu.Lock()
		defer mu.Unlock()
		if begun.Load() == before {
			wait.For(ctx, time.Until(next))
			begun.Add(1)
			r, _ := e.Roster()
			next = time.Now().Add(olderPatience)
			last = search(ctx, e.Network, r.Nodes) // not in the caller's context, since others share it
		}
		if ctx.Err() != nil { // the search may have been cut short
			return nil, rpc.Errorf(rpc.NotReady, "this sequencer is stopping")
		}
		return last, nil
	})
}

func search(ctx context.Context, network *peers.Network, nodes []cluster.Node) *protocol.OlderNodes {
	names := FindOlder(ctx, network, nodes)
	found := &protocol.OlderNodes{Asked: ownership.HashNames(nodes), Count: len(names)}
	if len(names) > 0 {
		found.First = names[0]
	}
	return found
}

// FindOlder returns, in order, the names of those among some nodes that speak only an earlier wire protocol. It may miss some if the context ends.
func FindOlder(ctx context.Context, network *peers.Network, nodes []cluster.Node) (names []string) {
	listed := network.Apart(nodes, 0)
	defer listed.Close()
	older, _ := sortByRelease(ctx, listed.Others(listed.Members()))
	for _, m := range older {
		names = append(names, m.Name)
	}
	slices.Sort(names)
	return names
}

// sortByRelease leaves out those who do not answer.
func sortByRelease(ctx context.Context, members []*peers.Member) (older, current []*peers.Member) {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	for _, m := range members {
		calls.Go(func() error {
			answer := make(chan error, 1)
			m.Peer.Ping(func(err error) { answer <- err })
			select {
			case err := <-answer:
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					current = append(current, m)
				} else if rpc.CodeOf(err) == rpc.Incompatible {
					older = append(older, m)
				}
			case <-time.After(olderPatience):
			case <-ctx.Done():
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return older, current
}
