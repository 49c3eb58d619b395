package jsonrpc

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/known"
)

func TestAPromptSocketGoesOnWhileReadsHaveItsClientsShareOfMemory(t *testing.T) {
	s := newServer(t, cluster.Limits{HeldBytes: replyMemory}, largeReceipts)
	conn := dial(t, s)
	if !s.heldReplyBytes.Take("127.0.0.1", replyMemory/2-1) {
		t.Fatal("the reads found no room")
	}
	if reply := exchangeOn(t, conn, request(1, "test_pad", "60000")); len(reply.Get("result").Str) != 60_000 {
		t.Errorf("the read that fills the share got %.100s", reply)
	}
	s.heldReplyBytes.Take("127.0.0.1", 1<<20)
	for range 20 {
		if reply := exchangeOn(t, conn, request(1, "send", "")); !reply.Get("result").Exists() {
			t.Fatalf("a send got %.100s", reply)
		}
	}
}

func TestASocketThatIsOwedTooMuchIsToldWhy(t *testing.T) {
	s := newServer(t, cluster.Limits{HeldBytes: 1 << 19}, largeReceipts)
	conn := dial(t, s)
	conn.WriteMessage(websocket.TextMessage, []byte(request(1, "send", "")))
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseTryAgainLater) {
		t.Errorf("it ended with %v", err)
	}
}

func TestADrainingSocketThatStaysOpenSaysThatACallDidNotRun(t *testing.T) {
	started := make(chan func(Result, error), 2)
	s := newServer(t, cluster.Limits{}, map[string]Send{"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) { started <- done }})
	conn := dial(t, s)
	conn.WriteMessage(websocket.TextMessage, []byte(request(1, "send", "")))
	finish := <-started
	s.closeSockets()
	conn.SetReadDeadline(time.Now().Add(20 * time.Second))
	for !strings.Contains(exchangeOn(t, conn, request(2, "test_echo", `"a"`)).Get("error.message").Str, "did not run") {
	}
	if finish(raw("7"), nil); exchangeOn(t, conn, "").Get("result").Int() != 7 {
		t.Error("the call in flight lost its answer")
	}
}

func TestAPromptSocketGoesOnWhileUnreadOnesHaveItsClientsReserve(t *testing.T) {
	known.Bug(t, 439).FailsWith("close 1013")
	s := newServer(t, cluster.Limits{HeldBytes: replyMemory}, largeReceipts)
	conn := dial(t, s)
	if !s.heldReplyBytes.Take("127.0.0.1", replyMemory*3/4) || !s.socketReserve.Take("127.0.0.1", replyMemory*3/8) {
		t.Fatal("the unread sockets found no room")
	}
	exchangeOn(t, conn, request(1, "send", ""))
}
