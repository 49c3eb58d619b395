package jsonrpc

import (
	"context"
	"strconv"
	"testing"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func (reads) Who(ctx context.Context) string { return identity.Of(ctx) }

var whoSends = map[string]Send{"who": func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
	done(func(b []byte) []byte { return strconv.AppendQuote(b, identity.Of(ctx)) }, nil)
}}

func secretKey(_ context.Context, key string) (*identity.Grant, error) {
	if key != "secret" {
		return nil, identity.ErrUnknownKey
	}
	return &identity.Grant{Team: "payments", Valid: context.Background(), Lapsed: func() bool { return false }}, nil
}

func TestEveryCallKnowsItsClient(t *testing.T) {
	if clocktest.Run(t, TestEveryCallKnowsItsClient) {
		return
	}
	s := newServer(t, cluster.Limits{}, whoSends)
	conn := dial(t, s)
	for _, method := range []string{"who", "test_who"} {
		if _, reply := post(s, "/", request(1, method, "")); gjson.Get(reply, "result").Str != "192.0.2.1" {
			t.Errorf("%s over HTTP: %s", method, reply)
		}
		if _, reply := post(s, "/?key=secret", request(1, method, "")); gjson.Get(reply, "result").Str != "payments" {
			t.Errorf("%s with a key: %s", method, reply)
		}
		if reply := exchangeOn(t, conn, request(1, method, "")); reply.Get("result").Str != "127.0.0.1" {
			t.Errorf("%s over WebSocket: %s", method, reply)
		}
	}
}
