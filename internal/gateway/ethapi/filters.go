package ethapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// filterLife is how long a filter outlives its last use.
	filterLife = 5 * time.Minute
	// maxBlockChanges is more blocks than a filter's life has.
	maxBlockChanges = 1 << 12
	// A filter moves only once its whole reply has room, or its client would miss what was in it.
	envelopeBytes = 256
	hashBytes     = len(`"0x",`) + 2*common.HashLength
)

var errNoFilter = errors.New("filter not found")

// A filter is only a cursor: the hosts keep its events. It moves once they have been read.
type filter struct {
	client   string
	criteria *criteria // nil for blocks
	used     time.Time // under the table's lock

	polling  sync.Mutex
	position entry.Position
	block    uint64
}

type filters struct {
	room *share.Pool
	mu   sync.Mutex
	byID map[string]*filter
}

func newFilters(limit int) *filters {
	return &filters{room: share.NewPool(limit), byID: map[string]*filter{}}
}

func (fs *filters) add(f *filter) (string, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if !fs.room.Take(f.client, 1) {
		for id, old := range fs.byID {
			if time.Since(old.used) > filterLife {
				fs.drop(id)
			}
		}
		if !fs.room.Take(f.client, 1) {
			return "", jsonrpc.Errorf(jsonrpc.LimitExceeded, "filter limit exceeded: uninstall one first")
		}
	}
	id := jsonrpc.NewID()
	fs.byID[id], f.used = f, time.Now()
	return id, nil
}

func (fs *filters) get(id string) *filter {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	if f != nil {
		f.used = time.Now()
	}
	return f
}

func (fs *filters) remove(id string) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.drop(id)
}

func (fs *filters) drop(id string) bool {
	f, found := fs.byID[id]
	if found {
		delete(fs.byID, id)
		fs.room.Return(f.client, 1)
	}
	return found
}

// newFilter returns a filter for what is saved from now on.
func (b *backend) newFilter(ctx context.Context, c *criteria) (*filter, error) {
	head, err := b.chain.Head(ctx)
	if err == nil && c != nil {
		err = b.resolveRange(ctx, head, c)
	}
	return &filter{client: identity.Of(ctx), criteria: c, position: head.Position, block: head.Number()}, err
}

func (b *backend) install(ctx context.Context, c *criteria) (string, error) {
	f, err := b.newFilter(ctx, c)
	if err != nil {
		return "", err
	}
	return b.filters.add(f)
}

func (e eth) NewFilter(ctx context.Context, c criteria) (string, error) { return e.install(ctx, &c) }

func (e eth) NewBlockFilter(ctx context.Context) (string, error) { return e.install(ctx, nil) }

func (e eth) UninstallFilter(id string) bool { return e.filters.remove(id) }

func (e eth) GetFilterLogs(ctx context.Context, id string) (events, error) {
	f := e.filters.get(id)
	if f == nil || f.criteria == nil {
		return nil, errNoFilter
	}
	return e.GetLogs(ctx, *f.criteria)
}

// GetFilterChanges gives logs or block hashes.
func (e eth) GetFilterChanges(ctx context.Context, id string) (any, error) {
	f := e.filters.get(id)
	if f == nil {
		return nil, errNoFilter
	}
	f.polling.Lock()
	defer f.polling.Unlock()
	if f.criteria != nil {
		return e.nextEvents(ctx, f)
	}
	return e.nextBlocks(ctx, f)
}

// nextBlocks moves a filter on, unless it fails.
func (b *backend) nextBlocks(ctx context.Context, f *filter) ([]common.Hash, error) {
	head, err := b.chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	hashes := []common.Hash{}
	wanted := int(min(max(head.Number(), f.block)-f.block, maxBlockChanges))
	if err := share.Reserve(ctx, envelopeBytes+wanted*hashBytes); err != nil {
		return nil, err
	}
	for len(hashes) < wanted {
		more, err := b.chain.Hashes(ctx, head, f.block+1+uint64(len(hashes)))
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, more...)
	}
	f.block += uint64(wanted)
	return hashes[:wanted], nil
}

// nextEvents moves a filter on, unless it fails.
func (b *backend) nextEvents(ctx context.Context, f *filter) (events, error) {
	head, err := b.chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	// The events' JSON is up to twice their size, and must fit in a reply with room to spare.
	found, through, err := b.chain.EventsAfter(ctx, f.criteria.filter, f.position, head.Position, min(limits.EventBytes, b.limits.ReplyBytes*3/8))
	if err == nil {
		err = share.Reserve(ctx, envelopeBytes)
	}
	if err == nil {
		err = ctx.Err() // nobody would get them
	}
	if err != nil {
		return nil, err
	}
	f.position = through
	return slices.DeleteFunc(found, func(e protocol.Event) bool {
		return f.criteria.from.compare(&e.Record) > 0 || f.criteria.to.compare(&e.Record) < 0
	}), nil
}
