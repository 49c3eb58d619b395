package jsonrpc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/platform/workers"
)

const (
	// eventsAtOnce is how many events a subscription sends before the socket's others get a turn.
	eventsAtOnce = 64
	// maxThrottled is how long a socket's events may be held back by its client's rate, without once catching up.
	maxThrottled = 10 * time.Second
)

var errOverRate = errors.New("rate limit exceeded: each event counts as a call")

// A Feed gives a subscription's events, as JSON.
type Feed interface {
	// Take returns up to limit events, and does not wait. If it has neither an event nor an error, the feed
	// calls wake once, as soon as it has. After an error of the feed's own the connection is closed,
	// so that the client cannot miss events unawares.
	Take(limit int, wake func()) ([][]byte, error)
	Close()
}

// A PacedFeed waits for its BytePacer before it has an event. So its events don't count one by one, and its client's rate never ends it.
type PacedFeed interface {
	Feed
	PacesItself()
}

// A sharedFeed counts what waits for all the feeds of one connection together, to tell which is furthest behind.
type sharedFeed interface{ ReadOn(connection any) }

// A dispatcher sends the events of one socket's subscriptions, which take turns.
//
// It has a goroutine only while there is something to send, and keeps little for each subscription. Every
// garbage collection scans all stacks and objects, and the gateway's other work is slower while that lasts.
type dispatcher struct {
	server *Server
	socket *socket
	name   string // the client's
	from   *client

	mu      sync.Mutex // feeds take it when they wake, so none is called while it is held
	byID    map[string]*delivery
	due     []*delivery // those whose feeds may have something, in turn
	running bool
}

// A delivery is one subscription.
type delivery struct {
	id      string
	feed    Feed
	wake    func() // makes it due
	removed atomic.Bool
}

// subscription appends the result of eth_subscribe or eth_unsubscribe.
func (e *exchange) subscription(ctx context.Context, c *call, reply []byte) ([]byte, error) {
	k, params := e.socket, first(c.params, maxParams)
	switch {
	case k == nil:
		return nil, Errorf(NoSuchMethod, "notifications not supported: subscribe over WebSocket")
	case len(params) == 0:
		return nil, Errorf(InvalidParams, "missing value for required argument 0")
	case c.method == "eth_unsubscribe":
		return strconv.AppendBool(reply, k.events.remove(params[0].Str)), nil
	}
	feed, err := e.api.Subscribe(ctx, params)
	if err != nil {
		return nil, err
	}
	if !e.subscriptions.Take(e.name, 1) {
		feed.Close()
		return nil, e.exceeded("subscription")
	}
	if shared, ok := feed.(sharedFeed); ok {
		shared.ReadOn(k)
	}
	d := k.events.add(feed)
	if k.ctx.Err() != nil { // removeAll may have run already
		k.events.remove(d.id)
	}
	workers.Go(func() {
		<-e.answered // the client must learn the id before the first event
		d.wake()
	})
	return strconv.AppendQuote(reply, d.id), nil
}

// add takes over a feed that has been counted among its client's subscriptions. Nothing is sent until it is woken.
func (p *dispatcher) add(feed Feed) *delivery {
	d := &delivery{id: NewID(), feed: feed}
	d.wake = func() { p.enqueue(d) }
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byID[d.id] = d
	return d
}

// remove ends a subscription, and reports whether there was one.
func (p *dispatcher) remove(id string) bool {
	p.mu.Lock()
	d := p.byID[id]
	delete(p.byID, id)
	p.mu.Unlock()
	if d == nil {
		return false
	}
	d.removed.Store(true)
	d.feed.Close()
	p.server.subscriptions.Return(p.name, 1)
	return true
}

// removeAll is called once the socket's context has ended.
func (p *dispatcher) removeAll() {
	p.mu.Lock()
	ids := slices.Collect(maps.Keys(p.byID))
	p.mu.Unlock()
	for _, id := range ids {
		p.remove(id)
	}
}

func (p *dispatcher) enqueue(d *delivery) {
	if d.removed.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = append(p.due, d)
	if !p.running {
		p.running = true
		workers.Go(p.run)
	}
}

// dequeue returns the subscription whose turn it is. If none is due, it returns nil, and run must end.
func (p *dispatcher) dequeue() *delivery {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.due) == 0 {
		p.due, p.running = nil, false
		return nil
	}
	d := p.due[0]
	p.due = p.due[1:]
	return d
}

// run sends until it has caught up. After a failure it closes the socket, and never runs again.
func (p *dispatcher) run() {
	patience := maxThrottled
	for d := p.dequeue(); d != nil; d = p.dequeue() {
		throttled, err := p.send(d, patience)
		if p.socket.ctx.Err() != nil {
			return
		}
		if err != nil && !d.removed.Load() {
			p.server.endedFeeds.Inc()
			p.socket.closeWith(websocket.CloseInternalServerErr, fmt.Errorf("subscription ended: %w", err))
			return
		}
		patience -= throttled
	}
}

// send gives a subscription its turn. Events are held to the client's rate of calls. It returns
// how long it waited for the client's rate, and fails if that would be longer than patience.
func (p *dispatcher) send(d *delivery, patience time.Duration) (throttled time.Duration, _ error) {
	events, err := d.feed.Take(eventsAtOnce, d.wake)
	if err != nil || len(events) == 0 {
		return 0, err
	}
	_, isPaced := d.feed.(PacedFeed)
	for _, event := range events {
		if !isPaced {
			var waited time.Duration
			waited, err = p.from.await(p.socket.ctx, patience-throttled)
			throttled += waited
		}
		if err != nil || d.removed.Load() {
			return throttled, err
		}
		withBuffer(func(b []byte) []byte { return appendNotification(b, d.id, event) }, func(b []byte) { p.socket.write(b) })
		p.server.events.Inc()
	}
	p.enqueue(d) // the feed wakes it only after a Take that found nothing
	return throttled, nil
}

func appendNotification(b []byte, id string, event []byte) []byte {
	b = append(b, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"`...)
	b = append(b, id...)
	b = append(b, `","result":`...)
	b = append(b, event...)
	return append(b, "}}"...)
}

// NewID returns a name for a subscription or filter that nobody can guess.
func NewID() string {
	var id [16]byte
	rand.Read(id[:])
	id[0] |= 0x80 // some clients read it as a number, and would drop leading zeros
	return hexutil.Encode(id[:])
}
