package jsonrpc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
)

func TestHeldAnswersTakeNoneOfTheirClientsSends(t *testing.T) {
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
