package jsonrpc

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/known"
)

// A laggingListener's connections are read more slowly than a client writes. Their buffers do not grow.
type laggingListener struct{ net.Listener }

type laggingConn struct{ net.Conn }

func (l laggingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return laggingConn{conn}, conn.LocalAddr().(watchedAddr).conn.SetReadBuffer(200 << 10)
}

func (c laggingConn) Read(b []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(b)
}

// The client keeps a megabyte of calls in flight, and polls among them.
func TestAPromptEffectHoldsOnASaturatedSocket(t *testing.T) {
	known.Bug(t, 298).MayFailWith("request timed out")
	eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
		go s.Serve(t.Context(), laggingListener{s.listener})
		conn, _, err := (&websocket.Dialer{TLSClientConfig: s.client}).Dial("ws"+s.scheme+"://"+s.listener.Addr().String(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		send := func(message string) {
			if err := conn.WriteMessage(websocket.TextMessage, []byte(message)); err != nil {
				t.Fatal(err)
			}
		}
		call, poll := request(1, "test_echo", `""`)+strings.Repeat(" ", 8<<10), request(2, "effect_make", `""`)
		for range 128 {
			send(call)
		}
		polled := time.Now()
		send(poll)
		for end := polled.Add(2 * lateBy); polled.Before(end); {
			_, message, err := conn.ReadMessage()
			if err != nil {
				t.Fatal(err)
			}
			if gjson.GetBytes(message, "id").Int() != 2 {
				send(call)
				continue
			}
			if took := time.Since(polled); !<-s.settled && took < lateBy/4 {
				t.Fatalf("a poll that was answered in %v got %s", took, message)
			}
			polled = time.Now()
			send(poll)
		}
	})
}
