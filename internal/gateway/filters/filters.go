// Package filters keeps the filters that clients install, so that any gateway can answer a poll.
//
// A filter is a query and a cursor; its events stay with the hosts. Up to three gateways, its
// keepers, have the query in memory. They are chosen by rendezvous hashing of its ID, so every gateway
// knows them. A gateway takes its copies from the others when it starts, and before one is removed. A filter therefore
// lasts as long as one of its keepers is running at any time. The cursor is in the sequencers'
// replicated state, so gateways that can't reach each other still agree on it.
//
// To answer a poll:
//
//  1. Find gives the filter, with its cursor.
//  2. Read what follows that cursor. If that is nothing, Pass it.
//  3. Otherwise take a Lease, which says how much of it concurrent polls have given.
//  4. Finish the lease just before the reply's last bytes are written, and then Settle it.
//
// No copy of a cursor passes an event until a reply with it has been written, so no failure of a node makes a filter skip one.
// Once a lease is finishing, other polls wait for its holder's word. So events come twice only if that gateway dies, or is removed,
// between its write and the first news of it.
package filters

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
	// stragglerTime is how often a poll looks whether it can do without the answers that are missing.
	stragglerTime = 50 * time.Millisecond
	// redialTime is how long the others may go on taking a gateway for dead once it has started.
	// It would miss the filters that they install in that time, if it had made its copies already.
	redialTime = 100 * time.Millisecond
	// restorePause is the time between two tries to take copies from a gateway that does not answer.
	restorePause = time.Second
	// touchBlocks is how often polls that give nothing tell the log how far they have got, and that the filter is in use.
	touchBlocks = 50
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
	// leases has this gateway's, by their numbers, from before one is finishing until the log has saved its end.
	leases sync.Map
	// first is set once, before any lease is asked for: see firstBlock.
	first atomic.Pointer[uint64]
}

// New returns the registry of the gateway named self, which keeps at most limit filters.
func New(self string, network *peers.Network, limit int) *Registry {
	return &Registry{self: self, network: network, own: newTable(limit)}
}

// Serve answers the other gateways.
func (r *Registry) Serve(server *rpc.Server) {
	protocol.KeepFilter.HandleInline(server, func(_ context.Context, request *protocol.KeepFilterRequest, reply func(*protocol.KeepFilterReply, error)) {
		reply(r.answer(request), nil)
	})
	protocol.ListFilters.Handle(server, func(_ context.Context, request *protocol.ListFiltersRequest) (*protocol.ListFiltersReply, error) {
		return &protocol.ListFiltersReply{Filters: r.own.pageAfter(request.After)}, nil
	})
	protocol.CopyFilters.Handle(server, r.copyFilters)
}

func (r *Registry) answer(request *protocol.KeepFilterRequest) *protocol.KeepFilterReply {
	if request.Lease == 0 {
		return r.own.apply(request)
	}
	if l, ok := r.leases.Load(request.Lease); ok {
		return l.(*Lease).state()
	}
	return &protocol.KeepFilterReply{}
}

// Restore takes this gateway's copies from those of the others that answer. A gateway that has
// just started must not say that it is ready before that, or a rolling restart could lose every copy.
// It goes on asking the rest in the background, until the context ends.
func (r *Registry) Restore(ctx context.Context) {
	others := r.network.Others(r.network.WithRole(cluster.Gateway))
	if len(others) == 0 || !wait.For(ctx, redialTime) {
		return
	}
	var copying sync.WaitGroup
	for _, other := range others {
		copying.Go(func() {
			if r.restoreFrom(ctx, other, r.keepersOf) != nil {
				go r.restoreLater(ctx, other.Name)
			}
		})
	}
	copying.Wait()
}

func (r *Registry) restoreLater(ctx context.Context, name string) {
	for wait.For(ctx, restorePause) {
		if other := r.network.Member(name); other == nil || r.restoreFrom(ctx, other, r.keepersOf) == nil {
			return
		}
	}
}

// copyFilters answers protocol.CopyFilters.
func (r *Registry) copyFilters(ctx context.Context, request *protocol.CopyFiltersRequest) (*protocol.CopyFiltersReply, error) {
	if len(request.From) > 0 {
		if _, err := r.network.Latest(ctx); err != nil { // which brings the list of nodes up to date
			return nil, err
		}
	}
	among := slices.DeleteFunc(slices.Clone(r.network.WithRole(cluster.Gateway)), func(m *peers.Member) bool { return !slices.Contains(request.Among, m.Name) })
	for _, other := range r.network.Others(r.network.WithRole(cluster.Gateway)) {
		if !slices.Contains(request.From, other.Name) {
			continue
		}
		if err := r.restoreFrom(ctx, other, func(id string) []*peers.Member { return keepersAmong(among, id) }); err != nil {
			return nil, fmt.Errorf("copying from %s: %w", other.Name, err)
		}
	}
	return &protocol.CopyFiltersReply{Kept: r.own.size()}, nil
}

func (r *Registry) restoreFrom(ctx context.Context, other *peers.Member, keepersOf func(id string) []*peers.Member) error {
	isSelf := func(m *peers.Member) bool { return m.Name == r.self }
	for after := ""; ; {
		call, cancel := context.WithTimeout(ctx, keeperTimeout)
		page, err := protocol.ListFilters.Call(call, other.Peer, &protocol.ListFiltersRequest{After: after})
		cancel()
		if err != nil || len(page.Filters) == 0 {
			return err
		}
		for _, f := range page.Filters {
			if slices.ContainsFunc(keepersOf(f.ID), isSelf) {
				r.own.apply(&protocol.KeepFilterRequest{ID: f.ID, Install: &f, Granted: true})
			}
			after = f.ID
		}
	}
}

// Install gives a new filter to its keepers, and then its cursor to the log. Every keeper that answers must have room.
func (r *Registry) Install(ctx context.Context, f *protocol.InstalledFilter) error {
	keepers := r.keepersOf(f.ID)
	replies := r.ask(keepers, &protocol.KeepFilterRequest{ID: f.ID, Install: f})
	var err error
	switch {
	case slices.ContainsFunc(replies, func(reply *protocol.KeepFilterReply) bool { return reply != nil && !reply.Found }):
		err = ErrNoRoom
	case !slices.ContainsFunc(replies, isFound):
		err = ErrUnreachable
	default:
		_, err = r.change(ctx, protocol.CursorChange{ID: f.ID, Open: true, Given: f.Cursor})
	}
	if err != nil {
		r.tell(keepers, &protocol.KeepFilterRequest{ID: f.ID, Remove: true})
	}
	return err
}

// Remove deletes a filter, or returns ErrNotFound.
func (r *Registry) Remove(ctx context.Context, id string) error {
	if isStart(id) {
		return ErrNotFound
	}
	cursor, err := r.read(ctx, id) // so that a made-up ID costs no write
	if err == nil && cursor.Found {
		_, err = r.change(ctx, protocol.CursorChange{ID: id, Remove: true})
	}
	if err != nil {
		return err
	}
	request := &protocol.KeepFilterRequest{ID: id, Remove: true}
	r.ask(r.keepersOf(id), request)
	if !cursor.Found {
		return ErrNotFound
	}
	r.tell(r.network.WithRole(cluster.Gateway), request) // any may have been a keeper before others were added
	return nil
}

// Find returns a filter, and gives a copy to any keeper that lacks one. It says
// ErrNotFound only if the log has no cursor for it, or no gateway has a copy.
func (r *Registry) Find(ctx context.Context, id string) (*protocol.InstalledFilter, error) {
	cursor, err := r.read(ctx, id)
	if err != nil {
		return nil, err
	} else if !cursor.Found || isStart(id) {
		return nil, ErrNotFound
	}
	// A keeper knows of a written reply that the log does not only while that reply's lease is finishing.
	// At any other time the log's cursor repeats nothing, and one copy is enough.
	keepers := r.keepersOf(id)
	replies, late := r.askUntil(keepers, &protocol.KeepFilterRequest{ID: id}, func(replies []*protocol.KeepFilterReply) bool {
		f := furthest(replies)
		if f == nil || !cursor.Finishing || f.Cursor >= cursor.LeaseTo {
			return f != nil
		}
		now := r.after(ctx, id, cursor)
		if now != nil {
			cursor = now
		}
		return now != nil
	})
	f := furthest(replies)
	if f == nil {
		if f, err = r.search(ctx, id); err != nil {
			return nil, err
		}
	}
	f.Cursor = max(f.Cursor, cursor.Given)
	var lacking []*peers.Member
	for i, reply := range replies {
		if reply != nil && !reply.Found {
			lacking = append(lacking, keepers[i])
		}
	}
	install := &protocol.KeepFilterRequest{ID: id, Install: new(*f), Granted: true}
	r.askUntil(lacking, install, func([]*protocol.KeepFilterReply) bool { return true })
	go r.heed(late, keepers, install)
	if cursor.Now >= cursor.UsedAt+touchBlocks {
		_, err = r.change(ctx, protocol.CursorChange{ID: id, Given: f.Cursor})
	}
	return f, err
}

// heed uses the answers that Find did not wait for. A distant keeper gets its copy too, and the next poll here its cursor.
func (r *Registry) heed(late <-chan keeperAnswer, keepers []*peers.Member, install *protocol.KeepFilterRequest) {
	for a := range late {
		if isFound(a.reply) && a.reply.Cursor > 0 {
			r.own.apply(&protocol.KeepFilterRequest{ID: install.ID, AdvanceTo: a.reply.Cursor})
		} else if a.reply != nil && !a.reply.Found {
			r.tell(keepers[a.index:a.index+1], install)
		}
	}
}

// search asks every gateway, since a filter's keepers change when gateways are added.
func (r *Registry) search(ctx context.Context, id string) (*protocol.InstalledFilter, error) {
	if _, err := r.network.Latest(ctx); err != nil { // which brings the list of nodes up to date
		return nil, err
	}
	replies := r.ask(r.network.WithRole(cluster.Gateway), &protocol.KeepFilterRequest{ID: id})
	if f := furthest(replies); f != nil {
		return f, nil
	} else if slices.Contains(replies, nil) {
		return nil, ErrUnreachable
	}
	return nil, ErrNotFound
}

// Pass tells a filter's keepers that nothing is left to give up to an event or block. It does not wait.
func (r *Registry) Pass(id string, to uint64) {
	r.tell(r.keepersOf(id), &protocol.KeepFilterRequest{ID: id, AdvanceTo: to})
}

func (r *Registry) tell(keepers []*peers.Member, request *protocol.KeepFilterRequest) {
	for _, keeper := range keepers {
		if keeper.Name == r.self {
			r.own.apply(request)
		} else {
			protocol.KeepFilter.Go(keeper.Peer, request, func(*protocol.KeepFilterReply, error) {})
		}
	}
}

// keepersOf returns a filter's keepers, in the same order at every gateway.
func (r *Registry) keepersOf(id string) []*peers.Member {
	return keepersAmong(r.network.WithRole(cluster.Gateway), id)
}

func keepersAmong(gateways []*peers.Member, id string) []*peers.Member {
	gateways = slices.Clone(gateways)
	slices.SortFunc(gateways, func(a, b *peers.Member) int {
		return cmp.Compare(xxhash.Sum64String(id+a.Name), xxhash.Sum64String(id+b.Name))
	})
	return gateways[:min(len(gateways), Copies)]
}

// ask sends a request to all the keepers at once. It returns a reply for each, which is nil if none came.
func (r *Registry) ask(keepers []*peers.Member, request *protocol.KeepFilterRequest) []*protocol.KeepFilterReply {
	replies, _ := r.askUntil(keepers, request, func([]*protocol.KeepFilterReply) bool { return false })
	return replies
}

type keeperAnswer struct {
	index int
	reply *protocol.KeepFilterReply
}

// askUntil is ask, but stops waiting if the replies so far are enough. The rest then come on late, which is closed after the last.
func (r *Registry) askUntil(keepers []*peers.Member, request *protocol.KeepFilterRequest, enough func([]*protocol.KeepFilterReply) bool) (replies []*protocol.KeepFilterReply, late <-chan keeperAnswer) {
	replies = make([]*protocol.KeepFilterReply, len(keepers))
	answers := make(chan keeperAnswer, len(keepers))
	var asking sync.WaitGroup
	for i, keeper := range keepers {
		if keeper.Name == r.self {
			replies[i] = r.answer(request)
		} else {
			asking.Go(func() { answers <- keeperAnswer{i, r.askOther(keeper, request)} })
		}
	}
	go func() {
		asking.Wait()
		close(answers)
	}()
	for {
		select {
		case a, more := <-answers:
			if !more {
				return replies, answers
			}
			replies[a.index] = a.reply
		case <-time.After(stragglerTime):
			if enough(replies) {
				return replies, answers
			}
		}
	}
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

func isFound(reply *protocol.KeepFilterReply) bool { return reply != nil && reply.Found }

// furthest returns the copy with the furthest cursor among the replies to a read, or nil.
func furthest(replies []*protocol.KeepFilterReply) (f *protocol.InstalledFilter) {
	for _, reply := range replies {
		if isFound(reply) && (f == nil || reply.Cursor > f.Cursor) {
			f = reply.Filter
		}
	}
	return f
}
