// Package pipe is a JSON-RPC client for tens of thousands of calls a second.
//
// Calls are spread over a few WebSockets to each endpoint, any number are in flight on each, and those
// that are waiting leave in one write. Results are handed over undecoded. A broken connection fails its
// calls with ErrBroken and is dialled again. An endpoint without WebSockets gets an HTTP request for each call.
package pipe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
)

// ErrBroken means that no answer will come. The call may have run.
var ErrBroken = errors.New("the connection is broken")

// Error is a server's refusal.
type Error struct {
	Code    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%s (code %d)", e.Message, e.Code) }

// Done receives a call's result, which is valid only until it returns. It must not block.
type Done func(result []byte, err error)

type transport interface {
	// start returns false, without calling done, if the transport is down or full.
	start(method string, params []byte, done Done) bool
	// gathering reports whether another call would leave in the same write as the last.
	gathering() bool
	isUp() bool
}

// A Balance is a way to choose each call's endpoint. The zero value is InTurn.
type Balance string

const (
	// InTurn gives each endpoint the same share, whatever becomes of it.
	InTurn Balance = "in-turn"
	// LeastOutstanding chooses the one with the fewest open calls, as a load balancer can.
	LeastOutstanding Balance = "least-outstanding"
	// BySender keeps each sender at one endpoint while that is up, as clients do that hold their own connections.
	BySender Balance = "by-sender"
)

// Client calls a set of equivalent endpoints.
type Client struct {
	// Balance may be set before any call is open.
	Balance Balance

	transports []transport    // that with index i goes to endpoint i % len(open)
	open       []atomic.Int64 // calls, by endpoint. Only LeastOutstanding counts them
	turn       atomic.Uint64
	close      context.CancelFunc
}

// Dial connects to each URL, whose scheme may be http, https, ws or wss.
func Dial(ctx context.Context, network sockets.Network, urls []string, socketsEach int) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no endpoint to call")
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &Client{close: cancel, open: make([]atomic.Int64, len(urls))}
	for range socketsEach {
		for _, url := range urls {
			rest, isHTTP := strings.CutPrefix(url, "http")
			socketURL := url
			if isHTTP {
				socketURL = "ws" + rest
			}
			switch s, err := dialSocket(ctx, network, socketURL); {
			case err == nil:
				c.transports = append(c.transports, s)
			case isHTTP && errors.Is(err, errNoUpgrade):
				c.transports = append(c.transports, newPoster(ctx, network, url))
			default:
				cancel()
				return nil, fmt.Errorf("connecting to %s: %w", url, err)
			}
		}
	}
	return c, nil
}

// Close fails the calls in flight.
func (c *Client) Close() { c.close() }

// Go starts a call on the next connection that is up; a few that come at once share one. params is a JSON array.
// It calls done once, perhaps before returning.
func (c *Client) Go(method string, params []byte, done Done) {
	n, turn := uint64(len(c.transports)), c.turn.Load()
	if t := c.transports[turn%n]; t.gathering() && c.start(turn%n, method, params, done) {
		return
	}
	if c.Balance == LeastOutstanding {
		c.turn.Store(c.beforeLeastOutstanding(turn))
	}
	for range n {
		if c.start(c.turn.Add(1)%n, method, params, done) {
			return
		}
	}
	done(nil, ErrBroken)
}

// GoFrom is Go for a call that has a sender, whose number should be evenly spread.
func (c *Client) GoFrom(sender uint32, method string, params []byte, done Done) {
	if c.Balance != BySender || !c.start(uint64(sender)%uint64(len(c.transports)), method, params, done) {
		c.Go(method, params, done)
	}
}

// beforeLeastOutstanding returns the turn before the next one whose endpoint has the fewest open calls, of those that are up.
func (c *Client) beforeLeastOutstanding(turn uint64) uint64 {
	endpoints, best, least := uint64(len(c.open)), turn, int64(math.MaxInt64)
	for next := turn + 1; next <= turn+endpoints; next++ {
		if open := c.open[next%endpoints].Load(); open < least && c.transports[next%uint64(len(c.transports))].isUp() {
			best, least = next-1, open
		}
	}
	return best
}

func (c *Client) start(index uint64, method string, params []byte, done Done) bool {
	if c.Balance != LeastOutstanding {
		return c.transports[index].start(method, params, done)
	}
	open := &c.open[index%uint64(len(c.open))]
	open.Add(1)
	started := c.transports[index].start(method, params, func(result []byte, err error) {
		open.Add(-1)
		done(result, err)
	})
	if !started {
		open.Add(-1)
	}
	return started
}

// patience is how long CallContext goes on: enough for a whole network to restart.
const patience = 90 * time.Second

// CallContext makes a call that is safe to repeat, and repeats it while connections break.
func (c *Client) CallContext(ctx context.Context, result any, method string, args ...any) error {
	params, err := json.Marshal(append([]any{}, args...))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	type reply struct {
		text string
		err  error
	}
	for {
		replies := make(chan reply, 1)
		c.Go(method, params, func(result []byte, err error) { replies <- reply{string(result), err} })
		select {
		case <-ctx.Done():
			return ctx.Err()
		case r := <-replies:
			if r.err == nil {
				return json.Unmarshal([]byte(r.text), result)
			}
			if !errors.Is(r.err, ErrBroken) || !wait.For(ctx, 100*time.Millisecond) {
				return r.err
			}
		}
	}
}

func appendRequest(b []byte, id uint64, method string, params []byte) []byte {
	b = strconv.AppendUint(append(b, `{"jsonrpc":"2.0","id":`...), id, 10)
	b = append(append(b, `,"method":"`...), method...)
	return append(append(append(b, `","params":`...), params...), '}')
}

func parseReply(text []byte) (id uint64, result []byte, err error) {
	for name, value := range Fields(text) {
		switch string(name) {
		case "id":
			id, _ = strconv.ParseUint(string(value), 10, 64)
		case "result":
			result = value
		case "error":
			if refusal := new(Error); value[0] == '{' && json.Unmarshal(value, refusal) == nil {
				err = refusal
			}
		}
	}
	if result == nil && err == nil {
		err = fmt.Errorf("not a JSON-RPC reply: %.100q", text)
	}
	return id, result, err
}
