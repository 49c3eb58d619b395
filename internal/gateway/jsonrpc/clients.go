package jsonrpc

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
)

// rememberedAddresses bounds the table of rates. A forgotten address starts afresh.
const rememberedAddresses = 1 << 16

// A client is an API key or an address, with its allowance of calls. Nil has no limit.
type client rate.Limiter

func newClient(callsPerSecond float64) *client {
	if callsPerSecond <= 0 {
		return nil
	}
	return (*client)(rate.NewLimiter(rate.Limit(callsPerSecond), max(1, int(2*callsPerSecond))))
}

// Allow takes one call from the allowance, if there is one left.
func (c *client) Allow() bool { return c == nil || (*rate.Limiter)(c).Allow() }

type clients struct {
	limits cluster.Limits
	byKey  map[string]*client

	mu        sync.Mutex
	byAddress lru.BasicLRU[string, *client]
}

func newClients(limits cluster.Limits) *clients {
	c := &clients{limits: limits, byKey: map[string]*client{}, byAddress: lru.NewBasicLRU[string, *client](rememberedAddresses)}
	for digest, callsPerSecond := range limits.Keys {
		c.byKey[strings.ToLower(digest)] = newClient(callsPerSecond)
	}
	return c
}

// identify returns the name of the request's client, and its allowance.
func (c *clients) identify(r *http.Request) (string, *client, error) {
	if key := identity.Key(r); key != "" && len(c.byKey) > 0 {
		digest := sha256.Sum256([]byte(key))
		known, ok := c.byKey[hex.EncodeToString(digest[:])]
		if !ok {
			return "", nil, Errorf(Failed, "unknown API key")
		}
		return "key-" + hex.EncodeToString(digest[:4]), known, nil
	}
	if c.limits.RequireKey {
		return "", nil, Errorf(Failed, "this gateway needs an API key: add ?key=… to the URL, or send it as a bearer token")
	}
	address := identity.Address(r, c.limits.TrustedProxies)
	if c.limits.CallsPerSecond <= 0 {
		return address, nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	known, ok := c.byAddress.Get(address)
	if !ok {
		known = newClient(c.limits.CallsPerSecond)
		c.byAddress.Add(address, known)
	}
	return address, known, nil
}
