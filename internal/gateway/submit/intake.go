package submit

import (
	"slices"
	"sync"
	"sync/atomic"
)

// arrivalsPerStep is how many events of the intake go with each step of the loop. It is more than one so
// that the excess of an overload gets into the pool, which alone knows what to put off and what to refuse.
const arrivalsPerStep = 4

// An intake holds the events that clients cause, until the loop takes them. Clients take turns, and each
// one's events keep their order. So a burst delays neither another client's requests nor other nodes' replies.
//
// The limit on sends in flight bounds it.
type intake struct {
	filled atomic.Bool

	mu      sync.Mutex
	clients map[string]*arrivals // those that have events
	last    *arrivals            // of a ring of them; the one after it is next
	spare   *arrivals
	closed  bool
}

type arrivals struct {
	client string
	events []func()
	taken  int
	next   *arrivals
}

// add returns false once the intake is closed.
func (in *intake) add(client string, event func()) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed {
		return false
	}
	a := in.clients[client]
	if a == nil {
		if a, in.spare = in.spare, nil; a == nil {
			a = new(arrivals)
		}
		if a.client, a.next = client, a; in.last != nil {
			a.next, in.last.next = in.last.next, a
		}
		in.clients[client], in.last = a, a
		in.filled.Store(true)
	}
	if len(a.events) == cap(a.events) && a.taken > len(a.events)/2 {
		a.events, a.taken = slices.Delete(a.events, 0, a.taken), 0
	}
	a.events = append(a.events, event)
	return true
}

// take fills the buffer with the next events, as far as there are any, and returns those.
func (in *intake) take(buffer []func()) []func() {
	if !in.filled.Load() {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	n := 0
	for ; n < len(buffer) && in.last != nil; n++ {
		a := in.last.next
		buffer[n], a.events[a.taken] = a.events[a.taken], nil
		if a.taken++; a.taken < len(a.events) {
			in.last = a
			continue
		}
		if in.last.next = a.next; a == in.last {
			in.last = nil
			in.filled.Store(false)
		}
		delete(in.clients, a.client)
		a.events, a.taken, in.spare = a.events[:0], 0, a
	}
	return buffer[:n]
}

func (in *intake) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}
