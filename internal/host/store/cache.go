package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"weft.dev/weft/internal/model/entry"
)

const (
	// A cache grows by one of its shards at a time, since readers wait meanwhile.
	cacheShards = 64
	// A key may be in any of the places of one set.
	setPlaces = 8
	// A machine may have a hundred quiet hosts. So beyond quietPlaces, a cache grows only to placesPerAdded for each key that it has got since the last spill.
	quietPlaces    = 1 << 15
	placesPerAdded = 16
	// cachedKeyBytes is what a place takes.
	cachedKeyBytes = int64(unsafe.Sizeof(cachedKey{})) + 2
)

// A keyCache has the newest versions of some keys, since a look-up in Pebble takes 10 to 30 µs even from memory.
// It grows with its contents, and then drops keys at random. It has no pointers for the collector to follow.
// A Go map would have to be emptied when it is full, or be kept twice.
// Its find and add may be called side by side, but not beside remove.
type keyCache struct {
	mostKeys int
	added    atomic.Int64 // since the last spill
	shards   [cacheShards]cacheShard
}

// A cacheShard has no sets, or a power of two.
type cacheShard struct {
	sync.Mutex
	tags [][setPlaces]uint16 // 0 for a free place
	sets [][setPlaces]cachedKey
	keys int
}

type cachedKey struct {
	key entry.Key
	version
}

// place returns where a key belongs, and its tag. The set is -1 if the shard has none.
func (c *keyCache) place(hash uint64) (s *cacheShard, set int, tag uint16) {
	if s, set = &c.shards[hash%cacheShards], -1; len(s.sets) > 0 {
		set = int(hash/cacheShards) & (len(s.sets) - 1)
	}
	return s, set, uint16(hash>>48) | 1
}

// locate returns -1 as i if the cache lacks the key.
func (c *keyCache) locate(key *entry.Key, hash uint64) (s *cacheShard, set, i int) {
	s, set, tag := c.place(hash)
	for i = 0; set >= 0 && i < setPlaces; i++ {
		if s.tags[set][i] == tag && s.sets[set][i].key == *key {
			return s, set, i
		}
	}
	return s, set, -1
}

func (c *keyCache) find(key *entry.Key, hash uint64) (version, bool) {
	c.shards[hash%cacheShards].Lock()
	defer c.shards[hash%cacheShards].Unlock()
	if s, set, i := c.locate(key, hash); i >= 0 {
		return s.sets[set][i].version, true
	}
	return version{}, false
}

func (c *keyCache) remove(key *entry.Key, hash uint64) {
	if s, set, i := c.locate(key, hash); i >= 0 {
		s.tags[set][i], s.keys = 0, s.keys-1
	}
}

func (c *keyCache) add(key *entry.Key, hash uint64, v version) {
	s := &c.shards[hash%cacheShards]
	s.Lock()
	defer s.Unlock()
	c.remove(key, hash)
	places := setPlaces * len(s.sets)
	allowed := min(max(placesPerAdded*int(c.added.Add(1)), quietPlaces), c.mostKeys)
	if isCrowded := 4*s.keys >= 3*places; isCrowded && 2*places*cacheShards <= allowed {
		c.grow(s)
	}
	c.put(&cachedKey{*key, v}, hash)
}

// put is for a key that the cache lacks.
func (c *keyCache) put(k *cachedKey, hash uint64) {
	s, set, tag := c.place(hash)
	i := slices.Index(s.tags[set][:], 0)
	if i >= 0 {
		s.keys++
	} else {
		i = rand.N(setPlaces)
	}
	s.tags[set][i], s.sets[set][i] = tag, *k
}

func (c *keyCache) grow(s *cacheShard) {
	tags, sets := s.tags, s.sets
	s.tags, s.sets, s.keys = make([][setPlaces]uint16, max(2*len(sets), 1)), make([][setPlaces]cachedKey, max(2*len(sets), 1)), 0
	for set := range sets {
		for i, tag := range tags[set] {
			if k := &sets[set][i]; tag != 0 {
				c.put(k, hashOf(&k.key))
			}
		}
	}
}
