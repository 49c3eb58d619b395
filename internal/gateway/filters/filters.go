// Package filters keeps the filters that clients install, so that any gateway can answer a poll.
//
// A filter is a query and a cursor; its events stay with the hosts. Up to three gateways, its
// keepers, have a copy in memory. They are chosen by rendezvous hashing of its ID, so every gateway
// knows them. A gateway that starts takes its copies from the others, and a filter therefore
// lasts as long as one of its keepers is running at any time.
//
// To answer a poll:
//
//  1. Find gives the filter, with the furthest cursor that any keeper has.
//  2. Read what follows that cursor, and make sure that the reply can be sent.
//  3. Advance moves the cursor, and says how much of that a concurrent poll has taken.
//
// A cursor never passes an event that no poll has been given, so no failure makes a filter skip one.
// Events can come twice, but only if all the keepers that knew of the last poll are lost or silent,
// or if concurrent polls reach different keepers.
package filters

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// Copies is how many gateways keep each filter.
	Copies = 3
	// keeperTimeout is how long a keeper may take before it is suspected.
	keeperTimeout = 2 * time.Second
	// redialTime is how long the others may go on taking a gateway for dead once it has started.
	// It would miss the cursors that they move in that time, if it had made its copies already.
	redialTime = 100 * time.Millisecond
)

var (
	// ErrNotFound has go-ethereum's words, on which clients install a new filter.
	ErrNotFound = errors.New("filter not found")
	// ErrNoRoom means that the client has its share of the filters.
	ErrNoRoom = errors.New("filter limit exceeded: uninstall one first")
	// ErrUnreachable means that the filter may well exist.
	ErrUnreachable = errors.New("no gateway that keeps this filter answers: try again")
)

// A Registry is one gateway's access to the network's filters. It is safe for concurrent use.
type Registry struct {
	self    string
	network *peers.Network
	own     *table
	// suspected has the names of keepers that have not answered since they timed out.
	// They are still sent every request, but nobody waits for them.
	suspected sync.Map
}

// New returns the registry of the gateway named self, which keeps at most limit filters.
func New(self string, network *peers.Network, limit int) *Registry {
	return &Registry{self: self, network: network, own: newTable(limit)}
}

// Serve answers the other gateways.
func (r *Registry) Serve(server *rpc.Server) {
	protocol.KeepFilter.HandleInline(server, func(_ context.Context, request *protocol.KeepFilterRequest, reply func(*protocol.KeepFilterReply, error)) {
		reply(r.own.apply(request), nil)
	})
	protocol.ListFilters.Handle(server, func(_ context.Context, request *protocol.ListFiltersRequest) (*protocol.ListFiltersReply, error) {
		return &protocol.ListFiltersReply{Filters: r.own.pageAfter(request.After)}, nil
	})
}

// Restore takes this gateway's copies from those of the others that answer. A gateway that has
// just started must not say that it is ready before that, or a rolling restart could lose every copy.
func (r *Registry) Restore(ctx context.Context) {
	others := r.network.Others(r.network.WithRole(cluster.Gateway))
	if len(others) == 0 || !wait.For(ctx, redialTime) {
		return
	}
	var copying sync.WaitGroup
	for _, other := range others {
		copying.Go(func() { r.restoreFrom(ctx, other) })
	}
	copying.Wait()
}

func (r *Registry) restoreFrom(ctx context.Context, other *peers.Member) {
	isSelf := func(m *peers.Member) bool { return m.Name == r.self }
	for after := ""; ; {
		call, cancel := context.WithTimeout(ctx, keeperTimeout)
		page, err := protocol.ListFilters.Call(call, other.Peer, &protocol.ListFiltersRequest{After: after})
		cancel()
		if err != nil || len(page.Filters) == 0 {
			return
		}
		for _, f := range page.Filters {
			if slices.ContainsFunc(r.keepersOf(f.ID), isSelf) {
				r.own.apply(&protocol.KeepFilterRequest{ID: f.ID, Install: &f})
			}
			after = f.ID
		}
	}
}

// Install gives a new filter to its keepers.
func (r *Registry) Install(f *protocol.InstalledFilter) error {
	replies := r.ask(r.keepersOf(f.ID), &protocol.KeepFilterRequest{ID: f.ID, Install: f})
	return failure(replies, ErrNoRoom)
}

// Remove deletes a filter, or returns ErrNotFound.
func (r *Registry) Remove(id string) error {
	replies := r.ask(r.keepersOf(id), &protocol.KeepFilterRequest{ID: id, Remove: true})
	return failure(replies, ErrNotFound)
}

// Find returns a filter, and gives a copy to any keeper that lacks one.
func (r *Registry) Find(id string) (*protocol.InstalledFilter, error) {
	keepers := r.keepersOf(id)
	replies := r.ask(keepers, &protocol.KeepFilterRequest{ID: id})
	if err := failure(replies, ErrNotFound); err != nil {
		return nil, err
	}
	var furthest *protocol.InstalledFilter
	var lacking []*peers.Member
	for i, reply := range replies {
		switch {
		case reply == nil:
		case !reply.Found:
			lacking = append(lacking, keepers[i])
		case furthest == nil || reply.Cursor > furthest.Cursor:
			furthest = reply.Filter
		}
	}
	r.ask(lacking, &protocol.KeepFilterRequest{ID: id, Install: furthest})
	return furthest, nil
}

// Advance moves the cursor of a filter that Find returned. The caller must give its client
// whatever lies after the cursor that Advance returns, up to the new one, and nothing else.
//
// The first keeper that has the filter decides between concurrent polls. The others hear only
// afterwards, or one poll could start from another's cursor and then reach that keeper before it.
func (r *Registry) Advance(f *protocol.InstalledFilter, to uint64) (from uint64) {
	if to <= f.Cursor {
		return f.Cursor
	}
	keepers := r.keepersOf(f.ID)
	request := &protocol.KeepFilterRequest{ID: f.ID, AdvanceTo: to}
	for i := range keepers {
		if reply := r.ask(keepers[i:i+1], request)[0]; reply != nil && reply.Found {
			r.ask(keepers[i+1:], request)
			return max(reply.Cursor, f.Cursor)
		}
	}
	return f.Cursor // a keeper may have moved it without answering, so the poll must not fail now
}

// keepersOf returns a filter's keepers, in the same order at every gateway.
func (r *Registry) keepersOf(id string) []*peers.Member {
	gateways := slices.Clone(r.network.WithRole(cluster.Gateway))
	slices.SortFunc(gateways, func(a, b *peers.Member) int {
		return cmp.Compare(xxhash.Sum64String(id+a.Name), xxhash.Sum64String(id+b.Name))
	})
	return gateways[:min(len(gateways), Copies)]
}

// ask sends a request to all the keepers at once. It returns a reply for each, which is nil if none came.
func (r *Registry) ask(keepers []*peers.Member, request *protocol.KeepFilterRequest) []*protocol.KeepFilterReply {
	replies := make([]*protocol.KeepFilterReply, len(keepers))
	var asking sync.WaitGroup
	for i, keeper := range keepers {
		if keeper.Name == r.self {
			replies[i] = r.own.apply(request)
		} else {
			asking.Go(func() { replies[i] = r.askOther(keeper, request) })
		}
	}
	asking.Wait()
	return replies
}

func (r *Registry) askOther(keeper *peers.Member, request *protocol.KeepFilterRequest) *protocol.KeepFilterReply {
	_, suspected := r.suspected.Load(keeper.Name)
	answer := make(chan *protocol.KeepFilterReply, 1)
	protocol.KeepFilter.Go(keeper.Peer, request, func(reply *protocol.KeepFilterReply, err error) {
		if err == nil {
			r.suspected.Delete(keeper.Name)
		}
		answer <- reply
	})
	if suspected {
		return nil
	}
	select {
	case reply := <-answer:
		return reply
	case <-time.After(keeperTimeout):
		r.suspected.Store(keeper.Name, true)
		return nil
	}
}

// failure returns nil if some keeper has the filter, and ifNone if those that answered do not.
func failure(replies []*protocol.KeepFilterReply, ifNone error) error {
	err := ErrUnreachable
	for _, reply := range replies {
		if reply != nil && reply.Found {
			return nil
		}
		if reply != nil {
			err = ifNone
		}
	}
	return err
}
