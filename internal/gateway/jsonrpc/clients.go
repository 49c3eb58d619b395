package jsonrpc

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
)

// rememberedAddresses bounds the table of rates. A forgotten address starts afresh.
const rememberedAddresses = 1 << 16

// Keys looks up an API key. With neither a grant nor an error, the key is ignored.
type Keys func(ctx context.Context, key string) (*identity.Grant, error)

// A client is a team or an address.
type client struct {
	name  string
	calls *rate.Limiter   // nil if there is no limit
	grant *identity.Grant // nil if it has no key
	// events has the same rate as calls. Anybody can cause events, so they take nothing from the allowance of calls.
	events *rate.Limiter
}

// Allow takes one call from the allowance, if there is one left.
func (c *client) Allow() bool {
	if c == nil {
		return true
	}
	isAllowed := (c.grant == nil || c.grant.Holds()) && (c.calls == nil || c.calls.Allow())
	if isAllowed && c.events != nil {
		c.events.Allow() // events save up no burst from what calls have used
	}
	return isAllowed
}

type clientKey struct{}

// CallCounter returns a function that takes so many calls from the allowance of the context's client, or nil if that has no limit.
// It is for a call that has turned out to cost as much, and does not wait: the client's next calls are turned away until it has made up for them.
func CallCounter(ctx context.Context) func(calls int) {
	c, _ := ctx.Value(clientKey{}).(*client)
	if c == nil || c.calls == nil {
		return nil
	}
	return func(calls int) { c.calls.ReserveN(time.Now(), min(calls, c.calls.Burst())) }
}

// BytesPerEvent of a PacedFeed count as one event.
const BytesPerEvent = 32 << 10

// BytePacer returns a function that waits until the context's client may have so many bytes of a PacedFeed. Each call counts as one event at least.
func BytePacer(ctx context.Context) func(ctx context.Context, bytes int) {
	c, _ := ctx.Value(clientKey{}).(*client)
	return func(ctx context.Context, bytes int) {
		for ; c != nil && bytes > 0 && ctx.Err() == nil; bytes -= BytesPerEvent {
			if _, err := c.await(ctx, maxThrottled); errors.Is(err, errOverRate) {
				wait.For(ctx, maxThrottled)
				bytes += BytesPerEvent
			}
		}
	}
}

// await takes one event from the allowance, and returns how long it had to wait for that. It fails if that would be longer than patience.
func (c *client) await(ctx context.Context, patience time.Duration) (time.Duration, error) {
	if c.events == nil {
		return 0, ctx.Err()
	}
	reservation := c.events.Reserve()
	delay := reservation.Delay()
	if delay > patience {
		reservation.Cancel()
		return 0, errOverRate
	}
	if delay > 0 {
		wait.For(ctx, delay)
	}
	return delay, ctx.Err()
}

type clients struct {
	limits cluster.Limits
	keys   Keys
	isTLS  bool

	mu        sync.Mutex
	byAddress lru.BasicLRU[string, *client]
}

func newClients(limits cluster.Limits, keys Keys, isTLS bool) *clients {
	return &clients{limits: limits, keys: keys, isTLS: isTLS, byAddress: lru.NewBasicLRU[string, *client](rememberedAddresses)}
}

var (
	errNoKey = errors.New("this gateway needs an API key: add ?key=… to the URL, or send it as a bearer token")
	// It is the same for a key that is valid and for one that is not.
	errKeyInTheClear = errors.New("an API key is refused over plain HTTP, where others can read it: use an https:// or wss:// URL, and consider replacing this key. " +
		`If there is no such URL, the operator must set "gatewayTLS" in the cluster file, or list the proxy that adds TLS in "limits.trustedProxies"`)
)

func (c *clients) identify(r *http.Request) (*client, error) {
	key := identity.Key(r)
	if key != "" && c.keys != nil {
		switch grant, err := c.keys(r.Context(), key); {
		case grant == nil && err == nil: // the network has no keys, so this is none
		case !c.isTLS && !identity.MayBeInTheClear(r, c.limits.TrustedProxies):
			return nil, errKeyInTheClear
		case err != nil:
			return nil, err
		default:
			return &client{grant.Team, grant.Calls, grant, grant.Events}, nil
		}
	}
	switch {
	case c.limits.RequireKey && key == "":
		return nil, errNoKey
	case c.limits.RequireKey:
		return nil, identity.ErrUnknownKey
	}
	address, perSecond := identity.Address(r, c.limits.TrustedProxies), c.limits.CallsPerSecond
	if perSecond <= 0 {
		return &client{name: address}, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known, ok := c.byAddress.Get(address)
	if !ok {
		limit, burst := rate.Limit(perSecond), max(1, int(2*perSecond))
		known = &client{name: address, calls: rate.NewLimiter(limit, burst), events: rate.NewLimiter(limit, burst)}
		c.byAddress.Add(address, known)
	}
	return known, nil
}
