package jsonrpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
)

// viem takes the default code to mean that its filter is gone.
func TestNoFailureThatMayPassHasTheDefaultCode(t *testing.T) {
	s := newServer(t, cluster.Limits{}, nil)
	s.clients.keys = func(context.Context, string) (*identity.Grant, error) { return nil, identity.ErrKeysUnconfirmed }
	call := func() io.Reader { return strings.NewReader(request(1, "test_echo", `"a"`)) }
	stopping, stop := context.WithCancel(t.Context())
	stop()
	for what, r := range map[string]*http.Request{
		"a gateway that has yet to read the keys": httptest.NewRequest(http.MethodPost, "/?key=any", call()),
		"a request that stalls":                   httptest.NewRequest(http.MethodPost, "/", iotest.ErrReader(errors.New("i/o timeout"))),
		"a gateway that stops":                    httptest.NewRequestWithContext(stopping, http.MethodPost, "/", call()),
	} {
		w := httptest.NewRecorder()
		if s.ServeHTTP(w, r); gjson.Get(w.Body.String(), "error.code").Int() != Internal {
			t.Errorf("%s: %s", what, w.Body)
		}
	}
	s.clients.keys = func(context.Context, string) (*identity.Grant, error) { return nil, identity.ErrUnknownKey }
	if _, reply := post(s, "/?key=new", request(1, "test_echo", `"a"`)); gjson.Get(reply, "error.code").Int() != InvalidRequest {
		t.Errorf("a gateway that has yet to hear of a key: %s", reply)
	}
}
