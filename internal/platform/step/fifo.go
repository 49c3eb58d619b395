package step

// A FIFO is a queue. Its zero value is empty.
type FIFO[T any] struct {
	items []T
	first int
}

// Len returns how many items it holds.
func (q *FIFO[T]) Len() int { return len(q.items) - q.first }

// All returns the items, oldest first. The slice is good until the next Push.
func (q *FIFO[T]) All() []T { return q.items[q.first:] }

// Peek returns the oldest item. There must be one.
func (q *FIFO[T]) Peek() T { return q.items[q.first] }

// Push adds an item.
func (q *FIFO[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.first > len(q.items)/2 {
		n := copy(q.items, q.items[q.first:])
		clear(q.items[n:])
		q.items, q.first = q.items[:n], 0
	}
	q.items = append(q.items, item)
}

// Pop removes the oldest item. There must be one.
func (q *FIFO[T]) Pop() T {
	item := q.items[q.first]
	q.items[q.first] = *new(T)
	q.first++
	if q.first == len(q.items) {
		q.items, q.first = q.items[:0], 0
	}
	return item
}
