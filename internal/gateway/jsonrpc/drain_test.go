package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestADrainAnswersWhatWasTaken(t *testing.T) {
	if clocktest.Run(t, TestADrainAnswersWhatWasTaken) {
		return
	}
	taken := make(chan func(Result, error), 2)
	s := newServer(t, cluster.Limits{}, map[string]Send{"slow": func(_ context.Context, _ []gjson.Result, done func(Result, error)) { taken <- done }})
	listener := clocktest.Listen(t)
	go s.Serve(t.Context(), listener)
	address := listener.Addr().String()

	conn, _, err := websocket.DefaultDialer.Dial("ws://"+address, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.WriteMessage(websocket.TextMessage, []byte(request(1, "slow", "")))
	overSocket := <-taken
	posted := make(chan string)
	go func() {
		response, err := http.Post("http://"+address, "application/json", strings.NewReader(request(2, "slow", "")))
		if err != nil {
			posted <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		posted <- string(body)
	}()
	overHTTP := <-taken

	drained := make(chan struct{})
	go func() {
		s.Drain(t.Context(), 0)
		close(drained)
	}()
	for !clocktest.Sockets().Refuses(t.Context(), address) {
		time.Sleep(time.Millisecond)
	}
	overHTTP(raw("2"), nil)
	if reply := <-posted; gjson.Get(reply, "result").Int() != 2 {
		t.Errorf("over HTTP: %s", reply)
	}
	select {
	case <-drained:
		t.Fatal("the drain ended with a call in flight")
	default:
	}
	overSocket(raw("1"), nil)
	if reply := exchangeOn(t, conn, ""); reply.Get("result").Int() != 1 {
		t.Errorf("over WebSocket: %s", reply.Raw)
	}
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseGoingAway) {
		t.Errorf("after the last reply: %v", err)
	}
	<-drained
}

type stuck struct{ taken chan struct{} }

func (s stuck) Read(ctx context.Context) error {
	s.taken <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestADrainAnswersTheCallsThatItCutsOff(t *testing.T) {
	if clocktest.Run(t, TestADrainAnswersTheCallsThatItCutsOff) {
		return
	}
	const sends = 20
	calls := stuck{make(chan struct{}, sends+readsAtOnce+1)}
	s := newServer(t, cluster.Limits{}, map[string]Send{"slow": func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
		context.AfterFunc(ctx, func() { done(nil, Errorf(Unknown, "unknown")) })
		calls.taken <- struct{}{}
	}})
	listener := clocktest.Listen(t)
	if err := s.api.Reads.RegisterName("stuck", calls); err != nil {
		t.Fatal("setting up: ", err)
	}
	go s.Serve(t.Context(), listener)
	conn, _, err := websocket.DefaultDialer.Dial("ws://"+listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for i := range sends {
		conn.WriteMessage(websocket.TextMessage, []byte(request(i, "slow", "")))
	}
	read := request(1, "stuck_read", "")
	conn.WriteMessage(websocket.TextMessage, []byte("["+strings.Repeat(read+",", readsAtOnce)+read+"]")) // the last has yet to begin
	for range sends + readsAtOnce {
		<-calls.taken
	}
	go s.Drain(t.Context(), 0)
	<-s.closing.Done()
	s.abortCalls() // as after finishTimeout
	codes := map[int64]int{}
	for range sends + 1 {
		for _, reply := range exchangeOn(t, conn, "").Array() {
			codes[reply.Get("error.code").Int()]++
		}
	}
	if codes[Unknown] != sends || codes[TimedOut] != readsAtOnce+1 {
		t.Errorf("the calls ended with the codes %v", codes)
	}
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseGoingAway) {
		t.Errorf("after the last reply: %v", err)
	}
}
