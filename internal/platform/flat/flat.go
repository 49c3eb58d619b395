// Package flat is a hash table for a serial loop that looks up more keys than a processor's cache holds.
//
// Unlike a Go map it takes each key's hash from the caller. So another goroutine can do the hashing, and Touch can have
// the cache misses of many look-ups under way at once. It compares whole keys, so a hash decides only where a key lies.
// Keys can't be deleted.
package flat

import (
	"iter"
	"math/bits"
)

// Slots are allocated a page at a time, so growing never copies them.
const pageSlots = 512

// A Table is not safe for concurrent use while it is added to. Its zero value is empty, and can only be read.
type Table[K comparable, V any] struct {
	pages []*[pageSlots]slot[K, V] // the slots, in the order in which their keys were added
	count int
	// index is at most half full, and its length is a power of two. An element is 0, or else
	// the top half of a key's hash, and one more than the number of its slot.
	index   []uint64
	touched V // keeps the compiler from dropping Touch's loads
}

type slot[K comparable, V any] struct {
	key   K
	value V
}

// New returns a table with room for so many keys. It grows if need be.
func New[K comparable, V any](keys int) Table[K, V] {
	return Table[K, V]{pages: []*[pageSlots]slot[K, V]{{}}, index: make([]uint64, 32<<bits.Len(uint(keys/16)))}
}

// Len counts the keys.
func (t *Table[K, V]) Len() int { return t.count }

func (t *Table[K, V]) slot(n uint32) *slot[K, V] { return &t.pages[n/pageSlots][n%pageSlots] }

// Find returns the key's value, or nil.
func (t *Table[K, V]) Find(hash uint64, key *K) *V {
	if t.count == 0 {
		return nil
	}
	mask := uint64(len(t.index) - 1)
	for i := hash >> 32 & mask; t.index[i] != 0; i = (i + 1) & mask {
		if word := t.index[i]; word>>32 == hash>>32 {
			if s := t.slot(uint32(word) - 1); s.key == *key {
				return &s.value
			}
		}
	}
	return nil
}

// Add returns the key's value, which is zero if the key is new. The pointer stays good.
func (t *Table[K, V]) Add(hash uint64, key *K) *V {
	if value := t.Find(hash, key); value != nil {
		return value
	}
	if 2*t.count >= len(t.index) {
		t.grow()
	}
	if t.count == pageSlots*len(t.pages) {
		t.pages = append(t.pages, new([pageSlots]slot[K, V]))
	}
	s := t.slot(uint32(t.count))
	s.key, t.count = *key, t.count+1
	t.link(hash>>32<<32 | uint64(t.count))
	return &s.value
}

func (t *Table[K, V]) grow() {
	words := t.index
	t.index = make([]uint64, 2*len(words))
	for _, word := range words {
		if word != 0 {
			t.link(word)
		}
	}
}

func (t *Table[K, V]) link(word uint64) {
	mask := uint64(len(t.index) - 1)
	i := word >> 32 & mask
	for t.index[i] != 0 {
		i = (i + 1) & mask
	}
	t.index[i] = word
}

// All yields the keys in the order in which they were added.
func (t *Table[K, V]) All() iter.Seq2[*K, *V] {
	return func(yield func(*K, *V) bool) {
		for n := range uint32(t.count) {
			if s := t.slot(n); !yield(&s.key, &s.value) {
				return
			}
		}
	}
}

// Touch brings the lines that the hashes lead to into this core's cache. It counts as a change of this copy of the table.
// Go has no instruction to prefetch. But no branch here depends on memory, so the processor runs far ahead.
func (t *Table[K, V]) Touch(hashes []uint64) {
	const step = 64
	var words [step]uint64
	var values [step]V
	mask := uint64(len(t.index) - 1)
	for t.count > 0 && len(hashes) > 0 {
		some := hashes[:min(step, len(hashes))]
		for i, hash := range some {
			words[i] = t.index[hash>>32&mask]
		}
		for i, hash := range some {
			n := uint32(words[i])
			values[i] = t.slot((n - 1) * OneIf(n != 0) * OneIf(words[i]>>32 == hash>>32)).value
		}
		t.touched, hashes = values[len(some)-1], hashes[len(some):]
	}
}

// OneIf compiles to no branch. An if that chooses an address does.
func OneIf(condition bool) uint32 {
	if condition {
		return 1
	}
	return 0
}
