// Package filters keeps the filters that clients install, so that any gateway can answer a poll.
//
// A filter is a query and a cursor; its events stay with the hosts. Both are in the sequencers' replicated state.
// So a filter outlives every gateway, and gateways that can't reach each other still agree on it.
//
// To answer a poll:
//
//  1. Find gives the filter, with its cursor.
//  2. Read what follows that cursor. If that is nothing, Pass it.
//  3. Otherwise take a Lease, which says how much of it concurrent polls have given, and tell the lease where the reply begins.
//  4. Finish the lease just before the reply's last bytes are written, and then Settle it.
//
// No cursor passes an event until a reply with it has been written, so no failure of a node makes a filter skip one.
// Once a lease is finishing, other polls wait for its holder's word. So events come twice only if that gateway dies, or is removed,
// between its write and the first news of it.
package filters

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

const (
	// touchBlocks is how often polls that give nothing tell the log how far they have got, and that the filter is in use.
	touchBlocks = 50
	// The network has room for the limit on filters once for every gatewaysPerLimit gateways, and at least once.
	gatewaysPerLimit = 3
)

var (
	// ErrNotFound has go-ethereum's words, on which clients install a new filter.
	ErrNotFound = errors.New("filter not found")
	// ErrNoRoom means that the client has its share of the filters, or of the bytes for their queries.
	ErrNoRoom = errors.New("filter limit exceeded: uninstall one first")
)

// A Filter is one poll's view of an installed filter.
type Filter struct {
	ID     string
	Query  *protocol.FilterQuery
	Cursor protocol.Watermark // it may be behind, but is never too far

	savedBlock uint64 // of the cursor that the log has
}

// A Registry is one gateway's access to the network's filters. It is safe for concurrent use.
type Registry struct {
	self    string
	network *peers.Network
	limit   int
	news    *news
	// suspected has the names of gateways that have not answered since they timed out.
	// They are still sent every request, but nobody waits for them.
	suspected sync.Map
	// leases has this gateway's, by their numbers, from before one is finishing until the log has saved its end.
	leases sync.Map
	// start is set once, and saved before any lease is asked for: see startNumber.
	start        atomic.Uint64
	isStartSaved atomic.Bool
}

// New returns the registry of the gateway named self. limit is the cluster file's, on filters.
func New(self string, network *peers.Network, limit int) *Registry {
	return &Registry{self: self, network: network, limit: limit, news: newNews()}
}

// Install saves a new filter in the log.
func (r *Registry) Install(ctx context.Context, f *Filter) error {
	room := r.limit * max(len(r.network.WithRole(cluster.Gateway)), gatewaysPerLimit) / gatewaysPerLimit
	cursor, _, err := peers.AskLeader(ctx, r.network, protocol.InstallFilter, &protocol.CursorChange{ID: f.ID, Install: f.Query, Room: room, Given: f.Cursor})
	if err == nil && !cursor.Found {
		return ErrNoRoom
	}
	return err
}

// Remove deletes a filter, or returns ErrNotFound.
func (r *Registry) Remove(ctx context.Context, id string) error {
	_, err := r.readFilter(ctx, id) // so that a made-up ID costs no write
	if err == nil {
		_, err = r.change(ctx, protocol.CursorChange{ID: id, Remove: true})
	}
	return err
}

// Find returns a filter, or ErrNotFound.
func (r *Registry) Find(ctx context.Context, id string) (*Filter, error) {
	saved, err := r.readFilter(ctx, id)
	if err != nil {
		return nil, err
	}
	f := &Filter{ID: id, Query: saved.Query, Cursor: r.news.note(id, saved.Cursor.Given), savedBlock: saved.Cursor.Given.Block}
	if saved.Cursor.Now >= saved.Cursor.UsedAt+touchBlocks {
		_, err = r.change(ctx, protocol.CursorChange{ID: id, Given: f.Cursor})
	}
	return f, err
}

// Pass notes that a filter has nothing left to give up to a watermark. If polls come often, the log hears of that with a later one.
// Otherwise it hears now, since the next may go to another gateway.
func (r *Registry) Pass(ctx context.Context, f *Filter, to protocol.Watermark) {
	if to = r.news.note(f.ID, to); to.Block >= f.savedBlock+2*touchBlocks {
		f.savedBlock = to.Block
		_, _ = r.change(ctx, protocol.CursorChange{ID: f.ID, Given: to}) // the poll's answer is true in any case
	}
}

func (r *Registry) readFilter(ctx context.Context, id string) (*protocol.InstalledFilter, error) {
	f, _, err := peers.AskLeader(ctx, r.network, protocol.ReadFilter, &protocol.CursorRequest{ID: id})
	if err == nil && f.Query == nil {
		return nil, ErrNotFound
	}
	return f, err
}
