// Package fair is a queue that shares a resource equally between clients, and
// within a client between its flows, by what their items cost.
//
// It is start-time fair queueing on two levels. Each client and flow has a virtual
// time: the cost that it has been served. The one that is furthest behind goes next.
// A newcomer starts level with that one, so idleness earns no credit.
package fair

import "container/heap"

// A Queue's zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	root     Item[T]
	branches map[path]*Item[T]
	spare    []*Item[T]
	len      int
}

// A path names a client, or one of its flows.
type path struct {
	client, flow uint64
	isFlow       bool
}

// An Item is a place in a queue, which its owner usually embeds. It is in one queue at most.
type Item[T any] struct {
	Value T

	order  int64 // an item's rank, or the virtual time of a client or flow
	cost   int64
	parent *Item[T]
	index  int

	// Clients and flows are items too.
	path     path
	children children[T]
}

const keptSpares = 64

// Len returns how many items wait.
func (q *Queue[T]) Len() int { return q.len }

// Push adds an item. Within its flow, lower ranks go first.
func (q *Queue[T]) Push(item *Item[T], client, flow uint64, rank, cost int64) {
	item.order, item.cost = rank, cost
	item.parent = q.branch(q.branch(&q.root, path{client: client}), path{client, flow, true})
	heap.Push(&item.parent.children, item)
	q.len++
}

func (q *Queue[T]) branch(parent *Item[T], p path) *Item[T] {
	if b := q.branches[p]; b != nil {
		return b
	}
	var b *Item[T]
	if n := len(q.spare); n > 0 {
		b, q.spare = q.spare[n-1], q.spare[:n-1]
	} else {
		b = new(Item[T])
	}
	if q.branches == nil {
		q.branches = map[path]*Item[T]{}
	}
	b.path, q.branches[p] = p, b
	b.join(parent)
	return b
}

func (b *Item[T]) join(parent *Item[T]) {
	if b.parent, b.order = parent, 0; len(parent.children) > 0 {
		b.order = parent.children[0].order - 1
	}
	heap.Push(&parent.children, b)
}

// Pause has a client's items passed over, until Resume or until it has none left.
func (q *Queue[T]) Pause(client uint64) {
	if b := q.branches[path{client: client}]; b != nil && b.parent != nil {
		heap.Remove(&q.root.children, b.index)
		b.parent = nil
	}
}

// Resume ends a client's pause. It starts again as a newcomer.
func (q *Queue[T]) Resume(client uint64) {
	if b := q.branches[path{client: client}]; b != nil && b.parent == nil {
		b.join(&q.root)
	}
}

// Ready reports whether a client that is not paused has an item.
func (q *Queue[T]) Ready() bool { return len(q.root.children) > 0 }

// Peek returns what Pop would.
func (q *Queue[T]) Peek() T { return q.next().Value }

func (q *Queue[T]) next() *Item[T] { return q.root.children[0].children[0].children[0] }

// Pop removes the item that is next, and charges its cost. The queue must be ready.
func (q *Queue[T]) Pop() T {
	item := q.next()
	charge(item.parent, item.cost)
	charge(item.parent.parent, item.cost)
	q.Remove(item)
	return item.Value
}

// Charge corrects a client's account, once an item's real cost is known.
func (q *Queue[T]) Charge(client uint64, extra int64) {
	if b := q.branches[path{client: client}]; b != nil && b.parent != nil {
		charge(b, extra)
	}
}

func charge[T any](b *Item[T], cost int64) {
	b.order += cost
	heap.Fix(&b.parent.children, b.index)
}

// Remove takes out an item that is in this queue.
func (q *Queue[T]) Remove(item *Item[T]) {
	q.len--
	for item.parent != nil { // a paused client has none
		parent := item.parent
		heap.Remove(&parent.children, item.index)
		if item.parent = nil; parent == &q.root || len(parent.children) > 0 {
			return
		}
		if delete(q.branches, parent.path); len(q.spare) < keptSpares {
			q.spare = append(q.spare, parent)
		}
		item = parent
	}
}

type children[T any] []*Item[T]

func (c children[T]) Len() int           { return len(c) }
func (c children[T]) Less(i, j int) bool { return c[i].order < c[j].order }

func (c children[T]) Swap(i, j int) {
	c[i], c[j] = c[j], c[i]
	c[i].index, c[j].index = i, j
}

func (c *children[T]) Push(x any) {
	item := x.(*Item[T])
	item.index, *c = len(*c), append(*c, item)
}

func (c *children[T]) Pop() any {
	last := len(*c) - 1
	(*c)[last], *c = nil, (*c)[:last]
	return nil
}
