package jsonrpc

import (
	"context"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestAPromptSocketGoesOnWhileReadsHaveItsClientsShareOfMemory(t *testing.T) {
	if clocktest.Run(t, TestAPromptSocketGoesOnWhileReadsHaveItsClientsShareOfMemory) {
		return
	}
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
	if clocktest.Run(t, TestASocketThatIsOwedTooMuchIsToldWhy) {
		return
	}
	s := newServer(t, cluster.Limits{HeldBytes: 1 << 19}, largeReceipts)
	conn := dial(t, s)
	conn.WriteMessage(websocket.TextMessage, []byte(request(1, "send", "")))
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseTryAgainLater) {
		t.Errorf("it ended with %v", err)
	}
}

func TestADrainingSocketThatStaysOpenSaysThatACallDidNotRun(t *testing.T) {
	if clocktest.Run(t, TestADrainingSocketThatStaysOpenSaysThatACallDidNotRun) {
		return
	}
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

// Subsquid exits on any other error.
func TestADrainingSocketsErrorsSayThatTheRequestTimedOut(t *testing.T) {
	for _, err := range []error{errStopping, errNotRun} {
		if !regexp.MustCompile("request.*timed out").MatchString(err.Error()) {
			t.Errorf("it says %q", err)
		}
	}
}

func TestAPromptSocketGoesOnWhileUnreadOnesHaveItsClientsReserve(t *testing.T) {
	if clocktest.Run(t, TestAPromptSocketGoesOnWhileUnreadOnesHaveItsClientsReserve) {
		return
	}
	s := newServer(t, cluster.Limits{HeldBytes: replyMemory}, largeReceipts)
	conn := dial(t, s)
	if !s.heldReplyBytes.Take("127.0.0.1", replyMemory*3/4) || !s.socketReserve.Take("127.0.0.1", replyMemory*3/8) {
		t.Fatal("the unread sockets found no room")
	}
	exchangeOn(t, conn, request(1, "send", ""))
}

func TestTheSocketThatHasBeenUnreadLongestMakesWay(t *testing.T) {
	const bytes = owedStepBytes
	shared := newReserve(5 * bytes)
	write := func() (client net.Conn, _ error) {
		client, server := net.Pipe()
		t.Cleanup(func() { client.Close() })
		c := newCoalescer(server, share.NewPool(0), "a", stall)
		c.reserve = shared
		_, err := c.Write(make([]byte, bytes))
		return client, err
	}
	age := func(by time.Duration) {
		shared.mu.Lock()
		defer shared.mu.Unlock()
		for c, l := range shared.loans["a"] {
			shared.loans["a"][c] = loan{l.bytes, l.since.Add(-by)}
		}
	}
	var clients [3]net.Conn
	for i := range clients {
		clients[i], _ = write()
		age(time.Millisecond)
	}
	age(-time.Hour)
	if _, err := write(); err != errOwedTooMuch {
		t.Fatalf("beside sockets that may yet be prompt, a write got %v", err)
	}
	age(time.Hour + promptTime)
	prompt, _ := write()
	eventually(t, "the oldest has repaid", func() bool { return shared.Held("a") == 3*bytes })
	for i, client := range append(clients[:], prompt) {
		if _, err := io.ReadFull(client, make([]byte, bytes)); (err != nil) != (i == 0) {
			t.Fatalf("socket %d got %v", i, err)
		}
	}
	eventually(t, "all has been repaid", func() bool { return shared.Held("a") == 0 })
}
