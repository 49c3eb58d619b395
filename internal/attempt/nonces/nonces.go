// Package nonces keeps a sender's transactions in the order of their nonces.
package nonces

import "slices"

// A List may have several items with one nonce, in the order in which they came. Its zero value is empty.
// The slices that it returns are good until it is changed.
type List[T comparable] struct {
	items  []T
	nonces []uint64 // apart from the items, so that a search reads little memory

	// Memory for those, as long as there is only one item. So a list must not be copied.
	firstItem  [1]T
	firstNonce [1]uint64
}

// All returns the items, the lowest nonce first.
func (l *List[T]) All() []T { return l.items }

// Len returns the number of items.
func (l *List[T]) Len() int { return len(l.items) }

// index returns that of the first item whose nonce is not lower.
func (l *List[T]) index(nonce uint64) int {
	i, _ := slices.BinarySearch(l.nonces, nonce)
	return i
}

// endOf returns the index after the items from i on that have a nonce.
func (l *List[T]) endOf(i int, nonce uint64) int {
	for i < len(l.nonces) && l.nonces[i] == nonce {
		i++
	}
	return i
}

// Add adds an item, after any others with its nonce.
func (l *List[T]) Add(nonce uint64, item T) {
	if l.items == nil {
		l.items, l.nonces = l.firstItem[:0], l.firstNonce[:0]
	}
	i := l.endOf(l.index(nonce), nonce)
	l.items, l.nonces = slices.Insert(l.items, i, item), slices.Insert(l.nonces, i, nonce)
}

// Remove takes out an item that was added with this nonce. That is quickest for the first.
func (l *List[T]) Remove(nonce uint64, item T) {
	i := l.index(nonce)
	i += slices.Index(l.items[i:], item)
	if i == 0 {
		clear(l.items[:1])
		l.items, l.nonces = l.items[1:], l.nonces[1:]
	} else {
		l.items, l.nonces = slices.Delete(l.items, i, i+1), slices.Delete(l.nonces, i, i+1)
	}
}

// At returns the items with a nonce.
func (l *List[T]) At(nonce uint64) []T {
	i := l.index(nonce)
	return l.items[i:l.endOf(i, nonce)]
}

// Between returns the items from one nonce up to another, but without that.
func (l *List[T]) Between(from, to uint64) []T { return l.items[l.index(from):l.index(max(from, to))] }

// From returns the items whose nonce is not lower.
func (l *List[T]) From(nonce uint64) []T { return l.items[l.index(nonce):] }

// First returns the items with the first nonce that is not lower than from.
func (l *List[T]) First(from uint64) []T {
	if i := l.index(from); i < len(l.nonces) {
		return l.items[i:l.endOf(i, l.nonces[i])]
	}
	return nil
}

// Last returns those of Between that have the highest nonce.
func (l *List[T]) Last(from, to uint64) []T {
	if i := l.index(to); i > 0 && l.nonces[i-1] >= from {
		return l.At(l.nonces[i-1])
	}
	return nil
}
