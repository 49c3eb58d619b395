package jsonrpc

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
)

func TestAKeyInTheClearIsRefused(t *testing.T) {
	limits := cluster.Limits{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}}
	noTeams := func(context.Context, string) (*identity.Grant, error) { return nil, nil }
	ways := map[string]func(key string) *http.Request{
		"in the URL": func(key string) *http.Request {
			return httptest.NewRequest(http.MethodPost, "/?key="+key, strings.NewReader(request(1, "who", "")))
		},
		"as a bearer token": func(key string) *http.Request {
			r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(request(1, "who", "")))
			r.Header.Set("Authorization", "bearer "+key)
			return r
		},
		"for a WebSocket": func(key string) *http.Request {
			r := httptest.NewRequest(http.MethodGet, "/?key="+key, nil)
			r.Header.Set("Connection", "Upgrade")
			r.Header.Set("Upgrade", "websocket")
			return r
		},
		"for the console": func(key string) *http.Request { return httptest.NewRequest(http.MethodGet, "/?key="+key, nil) },
	}
	for _, c := range []struct {
		peer, key string
		api       API
		isRefused bool
	}{
		{"192.0.2.1:1", "secret", API{Keys: secretKey}, true},
		{"192.0.2.1:1", "mistyped", API{Keys: secretKey}, true},
		{"[2001:db8::1]:1", "secret", API{Keys: secretKey}, true},
		{"", "secret", API{Keys: secretKey}, true},
		{"192.0.2.1:1", "secret", API{Keys: secretKey, IsTLS: true}, false},
		{"192.0.2.1:1", "", API{Keys: secretKey}, false},
		{"192.0.2.1:1", "secret", API{Keys: noTeams}, false},
		{"127.0.0.9:1", "secret", API{Keys: secretKey}, false},
		{"[::1]:1", "secret", API{Keys: secretKey}, false},
		{"198.51.100.7:1", "secret", API{Keys: secretKey}, false},
		{"[::ffff:198.51.100.7]:1", "secret", API{Keys: secretKey}, false},
	} {
		c.api.Reads, c.api.Sends = Methods{}, whoSends
		s := NewServer(c.api, limits, slog.New(slog.DiscardHandler), promauto.With(nil))
		for way, asking := range ways {
			r, w := asking(c.key), httptest.NewRecorder()
			r.RemoteAddr = c.peer
			r.Header.Set("X-Forwarded-For", "127.0.0.1") // which any client can say
			r.Header.Set("X-Forwarded-Proto", "https")
			s.ServeHTTP(w, r)
			namesCures := strings.Contains(w.Body.String(), "gatewayTLS") && strings.Contains(w.Body.String(), "trustedProxies")
			isAnswered := r.Method != http.MethodPost || strings.Contains(w.Body.String(), `"result"`)
			if c.isRefused && (w.Code != http.StatusForbidden || !namesCures) || !c.isRefused && (w.Code == http.StatusForbidden || !isAnswered) {
				t.Errorf("the key %q %s, from %q (TLS: %v): %d %s", c.key, way, c.peer, c.api.IsTLS, w.Code, w.Body)
			}
		}
	}
}
