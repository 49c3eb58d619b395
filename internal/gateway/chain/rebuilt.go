package chain

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// keptBytes bounds the stretches that a gateway keeps. One of over a quarter of that fills a poll by itself, and is not kept.
	keptBytes = 32 << 20
	// stretchBytes is about what one takes beside its events.
	stretchBytes = 256
	// A filter that has not been polled for abandonedAfter has no claim to its stretches.
	abandonedAfter = time.Minute
)

// A stretch has a group's matching events after some position, up to another. It is never changed.
type stretch struct {
	events  [][]protocol.Event // of each entry that has any
	through entry.Position
}

func (s stretch) size() int {
	size := stretchBytes
	for _, events := range s.events {
		for i := range events {
			size += events[i].Log.Size()
		}
	}
	return size
}

type stretchKey struct {
	filter        string // its ID. Nothing is kept for a read without one
	group         entry.Group
	after         entry.Position
	isWholeSearch bool // and not one page of a rebuild
}

type filterKey struct{}

// ForFilter returns the context for a poll of an installed filter. What it rebuilds, or is slow to find, is kept, so that if it is too late for its client, the next
// goes on from there. Every read with one ID must have the same criteria.
func ForFilter(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, filterKey{}, id)
}

// stretches are what polls have kept. Saved events are final, so none goes stale, and to lose one only costs time.
//
// When they have no room, the filter that has been stuck for longest keeps its own. If all lost some in turn, none would ever have enough for a reply.
type stretches struct {
	mu       sync.Mutex
	byFilter map[string]*keeper
	queue    list.List // of those keepers, by when they began to keep or their cursors last moved
	bytes    int
}

// A keeper has one filter's stretches, of which there is one at least.
type keeper struct {
	filter   string
	kept     lru.BasicLRU[stretchKey, stretch]
	place    *list.Element
	first    entry.Position // of its last poll, or 0 if that is not known
	polledAt time.Time
}

func newStretches() *stretches { return &stretches{byFilter: map[string]*keeper{}} }

// notePoll is called as a search begins at a position. What lies before that is of no more use.
func (ss *stretches) notePoll(ctx context.Context, first entry.Position) {
	id, _ := ctx.Value(filterKey{}).(string)
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if k := ss.byFilter[id]; k != nil {
		if k.first != 0 && first > k.first {
			ss.queue.MoveToBack(k.place)
		}
		k.first, k.polledAt = first, time.Now()
		for _, key := range k.kept.Keys() {
			if s, _ := k.kept.Peek(key); s.through < first {
				ss.drop(k, key)
			}
		}
	}
}

func (ss *stretches) get(key stretchKey) (stretch, bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if k := ss.byFilter[key.filter]; k != nil {
		return k.kept.Get(key)
	}
	return stretch{}, false
}

func (ss *stretches) keep(key stretchKey, s stretch) {
	size := s.size()
	if key.filter == "" || size > keptBytes/4 {
		return
	}
	own := stretch{through: s.through} // so that it holds on to no more of an outcome than it counts
	for _, events := range s.events {
		events = slices.Clone(events)
		for i := range events {
			log := &events[i].Log
			log.Topics, log.Data = slices.Clone(log.Topics), slices.Clone(log.Data)
		}
		own.events = append(own.events, events)
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	k := ss.byFilter[key.filter]
	if k == nil { // it never has so many that its LRU removes any
		k = &keeper{filter: key.filter, kept: lru.NewBasicLRU[stretchKey, stretch](keptBytes/stretchBytes + 1), polledAt: time.Now()}
		ss.byFilter[key.filter], k.place = k, ss.queue.PushBack(k)
	}
	if old, isKept := k.kept.Peek(key); isKept && old.through >= s.through {
		return
	} else if isKept {
		ss.bytes -= old.size()
	}
	k.kept.Add(key, own)
	for ss.bytes += size; ss.bytes > keptBytes; {
		ss.dropOne()
	}
}

func (ss *stretches) dropOne() {
	k := ss.queue.Front().Value.(*keeper)
	if time.Since(k.polledAt) < abandonedAfter {
		k = ss.queue.Back().Value.(*keeper)
	}
	oldest, _, _ := k.kept.GetOldest()
	ss.drop(k, oldest)
}

func (ss *stretches) drop(k *keeper, key stretchKey) {
	s, _ := k.kept.Peek(key)
	k.kept.Remove(key)
	if ss.bytes -= s.size(); k.kept.Len() == 0 {
		ss.queue.Remove(k.place)
		delete(ss.byFilter, k.filter)
	}
}
