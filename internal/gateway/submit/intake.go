package submit

import (
	"sync"

	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/loop"
)

// arrivalsPerStep takes the loop about a millisecond.
const arrivalsPerStep = 512

// An intake holds the events that clients cause, until the loop takes them. Clients take turns, and each
// one's events keep their order. So a burst delays neither another client's requests nor other nodes' replies.
//
// The limit on sends in flight bounds it.
type intake struct {
	loop *loop.Loop

	mu       sync.Mutex
	queue    fair.Queue[func()]
	added    int64
	isPosted bool // the loop is about to serve it. That is so whenever the queue is not empty

	taken []func() // spare memory, for the loop alone
}

func (in *intake) add(client string, event func()) {
	item, id := &fair.Item[func()]{Value: event}, fair.ClientID(client)
	in.mu.Lock()
	in.added++
	in.queue.Push(item, id, 0, in.added, 1)
	wasPosted := in.isPosted
	in.isPosted = true
	in.mu.Unlock()
	if !wasPosted {
		in.post()
	}
}

func (in *intake) post() { in.loop.Post(in.serve) }

func (in *intake) serve() {
	in.mu.Lock()
	events := in.taken[:0]
	for len(events) < arrivalsPerStep && in.queue.Ready() {
		events = append(events, in.queue.Pop())
	}
	if in.isPosted = in.queue.Ready(); in.isPosted {
		in.loop.Later(in.post)
	}
	in.mu.Unlock()

	for _, event := range events {
		event()
	}
	clear(events)
	in.taken = events
}
