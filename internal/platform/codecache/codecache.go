// Package codecache holds contracts' code by its hash, for all the cores of a process.
package codecache

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	// So many pieces of code may be held beyond the cache's size.
	recentCodes = 512
	// Of the uses of recent code, one in countEvery counts toward the order of eviction.
	countEvery = 64
)

// A Cache evicts about the least recently used code. Nearly every run wants one of a few contracts, so those are found without a lock.
type Cache struct {
	all    *lru.SizeConstrainedCache[common.Hash, []byte]
	recent [recentCodes]atomic.Pointer[piece]
}

type piece struct {
	hash common.Hash
	code []byte
}

// New returns an empty cache.
func New(sizeBytes uint64) *Cache {
	return &Cache{all: lru.NewSizeConstrainedCache[common.Hash, []byte](sizeBytes)}
}

// Add keeps the code, which must not change.
func (c *Cache) Add(hash common.Hash, code []byte) (evicted bool) { return c.all.Add(hash, code) }

// Get returns code that the caller must not change.
func (c *Cache) Get(hash common.Hash) ([]byte, bool) {
	place := &c.recent[binary.LittleEndian.Uint16(hash[:])%recentCodes]
	if p := place.Load(); p != nil && p.hash == hash {
		if rand.N(countEvery) == 0 {
			c.all.Add(hash, p.code)
		}
		return p.code, true
	}
	code, ok := c.all.Get(hash)
	if ok {
		place.Store(&piece{hash, code})
	}
	return code, ok
}
