package chain

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// keptBytes bounds the stretches that a gateway keeps. One of over a quarter of that fills a poll by itself, and is not kept.
	keptBytes = 32 << 20
	// stretchBytes is about what one takes beside its events.
	stretchBytes = 256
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

// stretches are those that polls have used last. Saved events are final, so none goes stale, and to lose one only costs time.
type stretches struct {
	mu    sync.Mutex
	kept  lru.BasicLRU[stretchKey, stretch]
	bytes int
}

func newStretches() *stretches {
	// It never has that many, so only keep removes any.
	return &stretches{kept: lru.NewBasicLRU[stretchKey, stretch](keptBytes/stretchBytes + 1)}
}

func (ss *stretches) get(key stretchKey) (stretch, bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.kept.Get(key)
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
	if old, isKept := ss.kept.Peek(key); isKept && old.through >= s.through {
		return
	} else if isKept {
		ss.bytes -= old.size()
	}
	ss.kept.Add(key, own)
	for ss.bytes += size; ss.bytes > keptBytes; {
		_, oldest, _ := ss.kept.RemoveOldest()
		ss.bytes -= oldest.size()
	}
}
