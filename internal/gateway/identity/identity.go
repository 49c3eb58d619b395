// Package identity names the client behind a request, so that limits and fair
// shares have something to count by. A sender's address is no use for that,
// since a new one costs nothing.
//
// A client that shows an API key is named by its team, such as "payments". Any
// other is named by its network address, such as "192.0.2.7". A team's name has
// no dot or colon, so the two cannot be confused.
package identity

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

type contextKey struct{}

// With returns a context that names its client.
func With(ctx context.Context, client string) context.Context {
	return context.WithValue(ctx, contextKey{}, client)
}

// Of returns the client whose request the context belongs to, over HTTP or
// WebSocket. It is empty for work that no client asked for.
func Of(ctx context.Context) string {
	client, _ := ctx.Value(contextKey{}).(string)
	return client
}

// IsTeam reports whether the client showed an API key.
func IsTeam(client string) bool { return client != "" && !strings.ContainsAny(client, ".:") }

// Key returns the request's API key, if any: a bearer token, or ?key=… in the URL.
func Key(r *http.Request) string {
	if scheme, key, ok := strings.Cut(r.Header.Get("Authorization"), " "); ok && strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(key)
	}
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get("key")
}

// MayBeInTheClear reports whether a request may carry an API key without TLS: it comes from this machine, or from a trusted proxy,
// which has ended the client's TLS. Only the connection's own far end counts, and no header.
func MayBeInTheClear(r *http.Request, trustedProxies []netip.Prefix) bool {
	peer, _ := parse(r.RemoteAddr)
	return peer.IsLoopback() || within(trustedProxies, peer)
}

// Address names a client without a key: its IPv4 address, or its IPv6 address's
// /64, all of which one client may own.
//
// Each proxy appends its peer to X-Forwarded-For, and the client may have written
// anything before that. So the header is read from its end, and only for as long
// as the address in hand is that of a trusted proxy.
func Address(r *http.Request, trustedProxies []netip.Prefix) string {
	address, ok := parse(r.RemoteAddr)
	if !ok {
		address = netip.IPv4Unspecified()
	}
	if within(trustedProxies, address) {
		hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
		for _, hop := range slices.Backward(hops) {
			previous, ok := parse(strings.TrimSpace(hop))
			if !ok || !within(trustedProxies, address) {
				break
			}
			address = previous
		}
	}
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}

// Peer names the far end of a connection before it has sent anything. Each
// connection of a trusted proxy has a name of its own, since it may be anybody's.
func Peer(remote net.Addr, trustedProxies []netip.Prefix) string {
	if address, _ := parse(remote.String()); within(trustedProxies, address) {
		return remote.String()
	}
	return Address(&http.Request{RemoteAddr: remote.String()}, nil)
}

func within(prefixes []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(address) })
}

// parse reads an IP address, with or without a port.
func parse(text string) (netip.Addr, bool) {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap().WithZone(""), true
	}
	address, err := netip.ParseAddr(text)
	return address.Unmap().WithZone(""), err == nil
}
