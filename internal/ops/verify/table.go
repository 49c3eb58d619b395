package verify

import (
	"hash/maphash"
	"iter"
	"sync"
)

// table is a map that one goroutine writes while any number read it.
type table[K comparable, V any] struct {
	shards [256]shard[K, V]
	// opening, if set, gives get and own the value of a key that was never set.
	opening func(K) V
}

type shard[K comparable, V any] struct {
	mu     sync.Mutex
	values map[K]V
	_      [48]byte // fills the cache line
}

var shardSeed = maphash.MakeSeed()

func (t *table[K, V]) shardOf(key K) *shard[K, V] {
	return &t.shards[uint8(maphash.Comparable(shardSeed, key))]
}

func (t *table[K, V]) lock(key K) *shard[K, V] {
	s := t.shardOf(key)
	s.mu.Lock()
	return s
}

func (t *table[K, V]) get(key K) V {
	value, found := t.find(key)
	return t.orOpening(key, value, found)
}

func (t *table[K, V]) orOpening(key K, value V, found bool) V {
	if found || t.opening == nil {
		return value
	}
	return t.opening(key)
}

func (t *table[K, V]) find(key K) (V, bool) {
	s := t.lock(key)
	defer s.mu.Unlock()
	value, found := s.values[key]
	return value, found
}

func (t *table[K, V]) set(key K, value V) {
	s := t.lock(key)
	defer s.mu.Unlock()
	if s.values == nil {
		s.values = map[K]V{}
	}
	s.values[key] = value
}

func (t *table[K, V]) delete(key K) {
	s := t.lock(key)
	defer s.mu.Unlock()
	delete(s.values, key)
}

// own, all and len are for the goroutine that writes, which needs no lock to read.
func (t *table[K, V]) own(key K) V {
	value, found := t.shardOf(key).values[key]
	return t.orOpening(key, value, found)
}

func (t *table[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := range t.shards {
			for key, value := range t.shards[i].values {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

func (t *table[K, V]) len() (n int) {
	for i := range t.shards {
		n += len(t.shards[i].values)
	}
	return n
}
