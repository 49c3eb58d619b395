package jsonrpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

type effector struct{ settled chan bool }

type testEffect struct {
	effector
	lapsed bool
}

func (p testEffect) Settle(written bool) { p.settled <- written }

func (p testEffect) Finish() error { return p.Check() }

func (p testEffect) Check() error {
	if p.lapsed {
		return errors.New("lapsed")
	}
	return nil
}

func (p effector) Make(ctx context.Context, how string) (string, error) {
	OnReply(ctx, testEffect{p, how == "lapses"})
	switch how {
	case "fails":
		return "", errors.New("failed")
	case "is too large":
		return strings.Repeat("x", 1<<20), nil
	}
	return "events", nil
}

type brokenWriter struct{ *httptest.ResponseRecorder }

func (brokenWriter) FlushError() error { return errors.New("broken pipe") }

func TestAnEffectHoldsOnlyIfItsResultIsWritten(t *testing.T) {
	if clocktest.Run(t, TestAnEffectHoldsOnlyIfItsResultIsWritten) {
		return
	}
	s, p := newServer(t, cluster.Limits{ReplyBytes: 1 << 16}, nil), effector{make(chan bool, 1)}
	if err := s.api.Reads.RegisterName("effect", p); err != nil {
		t.Fatal(err)
	}
	conn := dial(t, s)
	ways := map[string]func(string) gjson.Result{
		"HTTP":      func(body string) gjson.Result { _, reply := post(s, "/", body); return gjson.Parse(reply) },
		"WebSocket": func(body string) gjson.Result { return exchangeOn(t, conn, body) },
	}
	for way, ask := range ways {
		for _, how := range []string{"succeeds", "fails", "lapses", "is too large"} {
			call := request(1, "effect_make", `"`+how+`"`)
			for path, body := range map[string]string{"result": call, "1.result": "[" + request(1, "test_echo", `"a"`) + "," + call + "]"} {
				reply := ask(body)
				if got, written := reply.Get(path).Exists(), <-p.settled; got != written || written != (how == "succeeds") {
					t.Errorf("%s, a call that %s: settled as %v, with the reply %.200s", way, how, written, reply.Raw)
				}
			}
		}
	}

	post(s, "/", `{"jsonrpc":"2.0","method":"effect_make","params":[""]}`)
	if <-p.settled {
		t.Error("a notification counts as answered")
	}
	s.ServeHTTP(brokenWriter{httptest.NewRecorder()}, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(request(1, "effect_make", `""`))))
	if <-p.settled {
		t.Error("a write that failed counts as made")
	}
}

// A fickle effect holds when its reply is begun, and not when that is to be finished.
type fickle struct {
	effector
	checks *atomic.Int32
}

func (p fickle) Settle(written bool) { p.settled <- written }

func (p fickle) Finish() error { return p.Check() }

func (p fickle) Check() error {
	if p.checks.Add(1) > 1 {
		return errors.New("lapsed")
	}
	return nil
}

func (p effector) Waver(ctx context.Context, bytes int) string {
	OnReply(ctx, fickle{p, new(atomic.Int32)})
	return strings.Repeat("x", bytes)
}

func TestAReplyIsNotFinishedOnceItsEffectHasLapsed(t *testing.T) {
	if clocktest.Run(t, TestAReplyIsNotFinishedOnceItsEffectHasLapsed) {
		return
	}
	s, p := newServer(t, cluster.Limits{}, nil), effector{make(chan bool, 1)}
	if err := s.api.Reads.RegisterName("effect", p); err != nil {
		t.Fatal(err)
	}
	for _, bytes := range []string{"0", "200", "100000"} { // a frame's header has three sizes
		call := request(1, "effect_waver", bytes)
		if _, reply := post(s, "/", call); <-p.settled || gjson.Valid(reply) {
			t.Errorf("over HTTP, a reply of %s bytes was finished", bytes)
		}
		conn := dial(t, s)
		if err := conn.WriteMessage(websocket.TextMessage, []byte(call)); err != nil {
			t.Fatal(err)
		}
		if _, _, err := conn.ReadMessage(); <-p.settled || err == nil {
			t.Errorf("over WebSocket, a reply of %s bytes was finished", bytes)
		}
	}
}

// An unfinishable effect passes any number of checks.
type unfinishable struct{ testEffect }

func (unfinishable) Finish() error { return errors.New("lapsed") }

func (p effector) Balk(ctx context.Context) bool {
	OnReply(ctx, unfinishable{testEffect{effector: p}})
	return true
}

func TestNoCheckStandsInForFinish(t *testing.T) {
	s, p := newServer(t, cluster.Limits{}, nil), effector{make(chan bool, 1)}
	if err := s.api.Reads.RegisterName("effect", p); err != nil {
		t.Fatal(err)
	}
	if _, reply := post(s, "/", request(1, "effect_balk", "")); <-p.settled || gjson.Valid(reply) {
		t.Errorf("the reply %s was finished", reply)
	}
}
