// Package fair is a queue that shares a resource equally between clients, and
// within a client between its flows, by what their items cost. Each flow is served in order of rank.
//
// It is start-time fair queueing on two levels. Each client and flow has a virtual time: the cost that it has been
// served. The one that is furthest behind goes next. A newcomer starts level with that one, so idleness earns no credit.
// Nor does it cancel a debt: a client that is ahead is remembered until the others have caught up.
//
// All clients have the same weight. A client's virtual time grows in two places: in Pop, by an item's estimated cost, and in Charge.
package fair

import (
	"container/heap"

	"github.com/cespare/xxhash/v2"
)

// ClientID returns what stands for a client in a Queue.
func ClientID(name string) uint64 { return xxhash.Sum64String(name) }

// A Queue's zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	ready    Item[T] // its children are the clients that have items and are not paused
	idle     Item[T] // and these have none, but are in debt
	served   int64   // the virtual time of the client that was last served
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
	// Surcharge is added to its cost for its flow, but not for its client. So that flow yields to the client's others.
	Surcharge int64

	order  int64 // an item's rank, or the virtual time of a client or flow
	cost   int64
	parent *Item[T] // nil for a client that is paused
	index  int

	// Clients and flows are items too.
	path     path
	children children[T]
}

const (
	keptSpares  = 64
	keptDebtors = 4096
)

// Len returns how many items wait.
func (q *Queue[T]) Len() int { return q.len }

// LenOf returns how many of them are in one flow.
func (q *Queue[T]) LenOf(client, flow uint64) int {
	if f := q.branches[path{client, flow, true}]; f != nil {
		return len(f.children)
	}
	return 0
}

// Push adds an item. Within its flow, lower ranks go first.
func (q *Queue[T]) Push(item *Item[T], client, flow uint64, rank, cost int64) {
	c, flowPath := q.client(client), path{client, flow, true}
	f := q.branches[flowPath]
	if f == nil {
		f = q.newBranch(flowPath)
		if len(c.children) > 0 {
			f.order = c.children[0].order - 1
		}
		f.moveTo(c)
	}
	item.order, item.cost = rank, cost
	item.moveTo(f)
	q.len++
	if c.parent == &q.idle {
		q.file(c)
	}
}

func (q *Queue[T]) client(id uint64) *Item[T] {
	c := q.branches[path{client: id}]
	if c == nil {
		c = q.newBranch(path{client: id})
		c.order = q.served
		c.moveTo(&q.idle)
	}
	return c
}

func (q *Queue[T]) newBranch(p path) (b *Item[T]) {
	if n := len(q.spare); n > 0 {
		b, q.spare = q.spare[n-1], q.spare[:n-1]
	} else {
		b = new(Item[T])
	}
	if q.branches == nil {
		q.branches = map[path]*Item[T]{}
	}
	b.path, b.order, q.branches[p] = p, 0, b
	return b
}

func (q *Queue[T]) dropBranch(b *Item[T]) {
	b.moveTo(nil)
	delete(q.branches, b.path)
	if len(q.spare) < keptSpares {
		q.spare = append(q.spare, b)
	}
}

// moveTo gives an item another parent, or none.
func (b *Item[T]) moveTo(parent *Item[T]) {
	if b.parent != nil {
		heap.Remove(&b.parent.children, b.index)
	}
	b.parent = parent
	if parent != nil {
		heap.Push(&parent.children, b)
	}
}

// file puts a client that is not paused where it belongs.
func (q *Queue[T]) file(c *Item[T]) {
	if len(c.children) > 0 {
		c.moveTo(nil)
		c.order = max(c.order, q.served)
		c.moveTo(&q.ready)
		return
	}
	c.moveTo(&q.idle)
	q.forgetDebts()
}

// forgetDebts drops the idle clients that the others have caught up with and, if there are still too many, those who owe least.
func (q *Queue[T]) forgetDebts() {
	for len(q.idle.children) > keptDebtors || len(q.idle.children) > 0 && q.idle.children[0].order <= q.served {
		q.dropBranch(q.idle.children[0].item)
	}
}

// Pause has a client's items passed over, until Resume.
func (q *Queue[T]) Pause(client uint64) { q.client(client).moveTo(nil) }

// Resume ends a client's pause, if it has one.
func (q *Queue[T]) Resume(client uint64) {
	if c := q.branches[path{client: client}]; c != nil && c.parent == nil {
		q.file(c)
	}
}

// Ready reports whether a client that is not paused has an item.
func (q *Queue[T]) Ready() bool { return len(q.ready.children) > 0 }

// Peek returns what Pop would.
func (q *Queue[T]) Peek() T { return q.next().Value }

func (q *Queue[T]) next() *Item[T] { return q.ready.children[0].item.children[0].item.children[0].item }

// Pop removes the item that is next, and charges its cost. The queue must be ready.
func (q *Queue[T]) Pop() T {
	q.served = max(q.served, q.ready.children[0].order)
	return q.PopAhead()
}

// PopAhead is Pop for an item that may yet be put back, after its cost has been refunded. Its client then stands where it stood.
func (q *Queue[T]) PopAhead() T {
	item := q.next()
	flow, client := item.parent, item.parent.parent
	flow.charge(item.cost + item.Surcharge)
	client.charge(item.cost)
	q.Remove(item)
	return item.Value
}

// Charge corrects a client's account, once an item's real cost is known.
func (q *Queue[T]) Charge(client uint64, extra int64) {
	q.client(client).charge(extra)
	q.forgetDebts()
}

// TimeOf returns a client's virtual time, or 0 and false if the queue has forgotten that.
func (q *Queue[T]) TimeOf(client uint64) (_ int64, isKnown bool) {
	if c := q.branches[path{client: client}]; c != nil {
		return c.order, true
	}
	return 0, false
}

// SetTime gives a client a virtual time, even one that the others have passed.
func (q *Queue[T]) SetTime(client uint64, to int64) { q.Charge(client, to-q.client(client).order) }

func (b *Item[T]) charge(cost int64) {
	b.order += cost
	if b.parent != nil {
		b.parent.children[b.index].order = b.order
		heap.Fix(&b.parent.children, b.index)
	}
}

// Remove takes out an item that is in this queue.
func (q *Queue[T]) Remove(item *Item[T]) {
	q.len--
	flow, client := item.parent, item.parent.parent
	item.moveTo(nil)
	if len(flow.children) == 0 {
		q.dropBranch(flow)
	}
	if len(client.children) == 0 && client.parent != nil {
		q.file(client)
	}
}

// children are a heap. It has a copy of each one's order, since items lie far apart in memory.
type children[T any] []child[T]

type child[T any] struct {
	order int64
	item  *Item[T]
}

func (c children[T]) Len() int           { return len(c) }
func (c children[T]) Less(i, j int) bool { return c[i].order < c[j].order }

func (c children[T]) Swap(i, j int) {
	c[i], c[j] = c[j], c[i]
	c[i].item.index, c[j].item.index = i, j
}

func (c *children[T]) Push(x any) {
	item := x.(*Item[T])
	item.index, *c = len(*c), append(*c, child[T]{item.order, item})
}

func (c *children[T]) Pop() any {
	last := len(*c) - 1
	(*c)[last], *c = child[T]{}, (*c)[:last]
	return nil
}
