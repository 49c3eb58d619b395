package jsonrpc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestHeldAnswersTakeNoneOfTheirClientsSends(t *testing.T) {
	if clocktest.Run(t, TestHeldAnswersTakeNoneOfTheirClientsSends) {
		return
	}
	const sends = 8
	shed := make(chan struct{})
	server := newServer(t, cluster.Limits{Sends: sends}, map[string]Send{"send": func(_ context.Context, params []gjson.Result, done func(Result, error)) {
		if ms := params[0].Int(); ms > 0 {
			done(nil, &Error{Code: Unknown, Backoff: time.Duration(ms) * time.Millisecond})
			go func() { shed <- struct{}{} }()
		} else {
			done(raw("true"), nil)
		}
	}})
	conn, began := dial(t, server), time.Now()
	for i := range sends {
		if err := conn.WriteMessage(websocket.TextMessage, []byte(request(fmt.Sprint(i), "send", "200"))); err != nil {
			t.Fatal(err)
		}
		<-shed
	}
	if err := conn.WriteMessage(websocket.TextMessage, []byte(request(`"served"`, "send", "0"))); err != nil {
		t.Fatal(err)
	}
	for range sends + 1 {
		_, text, err := conn.ReadMessage()
		switch reply := gjson.ParseBytes(text); {
		case err != nil:
			t.Fatal(err)
		case reply.Get("id").Str == "served" && reply.Get("result").Bool():
		case reply.Get("error.code").Int() != Unknown || time.Since(began) < 200*time.Millisecond:
			t.Errorf("got %s after %v", text, time.Since(began))
		}
	}
	if free := server.backoffs.Free(); free != 2*sends {
		t.Errorf("only %d places are free again", free)
	}
}

// The client sends again as soon as it is answered, and the pool sheds it each time.
func TestWhatIsShedComesBackNoFasterOverHTTPOrInBatches(t *testing.T) {
	if clocktest.Run(t, TestWhatIsShedComesBackNoFasterOverHTTPOrInBatches) {
		return
	}
	const backoff, tries = time.Second, 10
	server := newServer(t, cluster.Limits{}, map[string]Send{"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
		done(nil, &Error{Code: Unknown, Data: "its hash", Backoff: backoff})
	}})
	conn := dial(t, server)
	overHTTP := func(body string) gjson.Result {
		_, reply := post(server, "/", body)
		return gjson.Parse(reply)
	}
	for way, ask := range map[string]func(body string) gjson.Result{
		"HTTP":            overHTTP,
		"HTTP batch":      func(body string) gjson.Result { return overHTTP("[" + body + "]").Get("0") },
		"WebSocket":       func(body string) gjson.Result { return exchangeOn(t, conn, body) },
		"WebSocket batch": func(body string) gjson.Result { return exchangeOn(t, conn, "["+body+"]").Get("0") },
	} {
		began := time.Now()
		for id := range tries {
			if got, want := ask(request(id, "send", "1")).Get("[id,error.code,error.data]").Raw, fmt.Sprintf(`[%d,%d,"its hash"]`, id, Unknown); got != want {
				t.Fatalf("%s: got %s, want %s", way, got, want)
			}
		}
		if took := time.Since(began); took < tries*backoff || server.backoffs.Free() != 2*server.limits.Sends {
			t.Errorf("%s: %d tries took %v, or some answers still count as held", way, tries, took)
		}
	}
}
