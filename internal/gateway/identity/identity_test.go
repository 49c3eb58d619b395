package identity

import (
	"net/http"
	"net/netip"
	"net/url"
	"testing"
)

func TestAddress(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, c := range []struct {
		name, remote string
		forwarded    []string
		want         string
	}{
		{"direct", "192.0.2.7:1000", nil, "192.0.2.7"},
		{"a stranger's header is ignored", "192.0.2.7:1000", []string{"192.0.2.8"}, "192.0.2.7"},
		{"behind a proxy", "10.0.0.1:1000", []string{"192.0.2.8"}, "192.0.2.8"},
		{"what the client wrote is ignored", "10.0.0.1:1000", []string{"192.0.2.9, 10.0.0.3, 192.0.2.8"}, "192.0.2.8"},
		{"behind two proxies", "10.0.0.1:1000", []string{"192.0.2.9", "192.0.2.8:55, 10.0.0.2"}, "192.0.2.8"},
		{"a team's name is no address", "10.0.0.1:1000", []string{"payments"}, "10.0.0.1"},
		{"a proxy that says nothing", "10.0.0.1:1000", nil, "10.0.0.1"},
		{"IPv6", "[2001:db8::1:2]:1000", nil, "2001:db8::/64"},
		{"IPv4 in IPv6", "[::ffff:10.0.0.1]:1000", []string{"192.0.2.8"}, "192.0.2.8"},
		{"not IP", "@", nil, "0.0.0.0"},
	} {
		r := &http.Request{RemoteAddr: c.remote, Header: http.Header{"X-Forwarded-For": c.forwarded}}
		if got := Address(r, proxies); got != c.want || IsTeam(got) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestTheSchemeOfAKeyHasNoCase(t *testing.T) {
	for header, want := range map[string]string{"Bearer k": "k", "bearer k": "k", "BEARER  k": "k", "Basic k": "in-url", "Bearer": "in-url", "": "in-url"} {
		r := &http.Request{Header: http.Header{"Authorization": {header}}, URL: &url.URL{RawQuery: "key=in-url"}}
		if got := Key(r); got != want {
			t.Errorf("%q gives the key %q, want %q", header, got, want)
		}
	}
}
