package jsonrpc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/gorilla/websocket"
)

const (
	// eventsAtOnce is how many events a subscription sends before the socket's others get a turn.
	eventsAtOnce = 64
	// maxThrottled is how long a subscription may be held back by its client's rate, without once catching up.
	maxThrottled = 10 * time.Second
)

var errOverRate = errors.New("rate limit exceeded: each event counts as a call")

// A Feed gives a subscription's events, as JSON.
type Feed interface {
	// Next waits for events, and returns up to limit of them. After an error of its own the
	// connection is closed, so that the client cannot miss events unawares.
	Next(ctx context.Context, limit int) ([][]byte, error)
	Close()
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
		stop, found := k.feeds.LoadAndDelete(params[0].Str)
		if found {
			stop.(context.CancelFunc)()
		}
		return strconv.AppendBool(reply, found), nil
	}
	feed, err := e.api.Subscribe(ctx, params)
	if err != nil {
		return nil, err
	}
	if !e.subscriptions.Take(e.name, 1) {
		feed.Close()
		return nil, e.exceeded("subscription")
	}
	id := NewID()
	subscribed, stop := context.WithCancel(k.ctx)
	k.feeds.Store(id, stop)
	go func() {
		defer e.subscriptions.Return(e.name, 1)
		defer feed.Close()
		<-e.answered // the client must learn the id before the first event
		if err := e.deliver(subscribed, id, feed); subscribed.Err() == nil {
			e.endedFeeds.Inc()
			k.closeWith(websocket.CloseInternalServerErr, fmt.Errorf("subscription ended: %w", err))
		}
	}()
	return strconv.AppendQuote(reply, id), nil
}

// deliver sends a feed's events for as long as it can. Each counts as one of the client's calls.
func (e *exchange) deliver(ctx context.Context, id string, feed Feed) error {
	opening := fmt.Sprintf(`{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":`, id)
	var throttled time.Duration // since the feed last had nothing more
	for {
		events, err := feed.Next(ctx, eventsAtOnce)
		if err != nil {
			return err
		}
		for _, event := range events {
			waited, err := e.from.await(ctx, maxThrottled-throttled)
			if err != nil {
				return err
			}
			throttled += waited
			withBuffer(func(b []byte) []byte { return append(append(append(b, opening...), event...), "}}"...) }, e.socket.write)
		}
		e.events.Add(float64(len(events)))
		if len(events) < eventsAtOnce {
			throttled = 0
		}
	}
}

// NewID returns a name for a subscription or filter that nobody can guess.
func NewID() string {
	var id [16]byte
	rand.Read(id[:])
	id[0] |= 0x80 // some clients read it as a number, and would drop leading zeros
	return hexutil.Encode(id[:])
}
