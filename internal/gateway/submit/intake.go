package submit

import (
	"sync"
	"time"

	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/loop"
)

const (
	// eachArrival is about how long the loop takes for one.
	eachArrival = 2 * time.Microsecond
	// While arrivals wait, they get as much of the loop's time as all else has had since their last turn, within these bounds.
	// A fixed number in each step would fall behind when steps are long, until every request was taken after its client had left.
	shortestTurn = time.Millisecond
	longestTurn  = 16 * time.Millisecond
)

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

	// For the loop alone:
	leftAt time.Duration // when it last left some waiting, or 0
	taken  []func()      // spare memory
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
	turn := shortestTurn
	if in.leftAt != 0 {
		turn = min(max(loop.Now()-in.leftAt, shortestTurn), longestTurn)
	}
	in.mu.Lock()
	events := in.taken[:0]
	for len(events) < int(turn/eachArrival) && in.queue.Ready() {
		events = append(events, in.queue.Pop())
	}
	hasMore := in.queue.Ready()
	if in.isPosted = hasMore; hasMore {
		in.loop.Later(in.post)
	}
	in.mu.Unlock()

	for _, event := range events {
		event()
	}
	clear(events)
	in.taken, in.leftAt = events, 0
	if hasMore {
		in.leftAt = loop.Now()
	}
}
