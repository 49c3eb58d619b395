package jsonrpc

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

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
	byAddress lru.BasicLRU[netip.Addr, *client]
}

func newClients(limits cluster.Limits) *clients {
	c := &clients{limits: limits, byKey: map[string]*client{}, byAddress: lru.NewBasicLRU[netip.Addr, *client](rememberedAddresses)}
	for digest, callsPerSecond := range limits.Keys {
		c.byKey[strings.ToLower(digest)] = newClient(callsPerSecond)
	}
	return c
}

func (c *clients) identify(r *http.Request) (*client, error) {
	if key := keyOf(r); key != "" && len(c.byKey) > 0 {
		digest := sha256.Sum256([]byte(key))
		known, ok := c.byKey[hex.EncodeToString(digest[:])]
		if !ok {
			return nil, Errorf(Failed, "unknown API key")
		}
		return known, nil
	}
	if c.limits.RequireKey {
		return nil, Errorf(Failed, "this gateway needs an API key: add ?key=… to the URL, or send it as a bearer token")
	}
	if c.limits.CallsPerSecond <= 0 {
		return nil, nil
	}
	address := subscriber(r.RemoteAddr)
	c.mu.Lock()
	defer c.mu.Unlock()
	known, ok := c.byAddress.Get(address)
	if !ok {
		known = newClient(c.limits.CallsPerSecond)
		c.byAddress.Add(address, known)
	}
	return known, nil
}

func keyOf(r *http.Request) string {
	if key, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok || r.URL.RawQuery == "" {
		return key
	}
	return r.URL.Query().Get("key")
}

// subscriber returns an IPv4 address, or an IPv6 address's /64, all of which one client may own.
func subscriber(remote string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(remote) // all that are not IP share the zero address
	address := parsed.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
