package jsonrpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// A lateListener hands over each connection only once its request has lain unread for as long as a pause.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	for err == nil && (tcpinfo.UnreadOf(conn.(*net.TCPConn)).Bytes == 0 || tcpinfo.SilenceOf(conn.(*net.TCPConn)) <= arrival.ShortestPause+arrival.PulseEvery) {
		time.Sleep(arrival.PulseEvery)
	}
	return conn, err
}

func TestASendThatLayUnreadIsSubmittedOnlyIfItsClientStillWaits(t *testing.T) {
	for name, hangsUp := range map[string]bool{"it waits": false, "it has hung up": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var submitted atomic.Bool
			s := newServer(t, cluster.Limits{}, map[string]Send{"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
				submitted.Store(true)
				done(raw("1"), nil)
			}})
			tcp := clocktest.Listen(t)
			conn, err := net.Dial("tcp", tcp.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			body := request(1, "send", "")
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			if hangsUp {
				conn.(*net.TCPConn).CloseWrite()
			}
			go s.Serve(t.Context(), Watch(lateListener{tcp}))
			reply, _ := io.ReadAll(conn)
			if submitted.Load() == hangsUp || strings.Contains(string(reply), `"code":4`) != hangsUp {
				t.Errorf("submitted: %v, with the reply %s", submitted.Load(), reply)
			}
		})
	}
}

// A reply to a client that has hung up fails, which closes the connection. Its reader may have more requests in its buffer.
func TestASendThatLayUnreadIsAbandonedOnceItsSocketIsClosed(t *testing.T) {
	tcp := clocktest.Listen(t)
	client, err := net.Dial("tcp", tcp.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := Watch(tcp).Accept()
	if err != nil {
		t.Fatal(err)
	}
	isAbandoned := func() bool {
		watched, e := conn.(*watchedConn), new(exchange)
		watched.pile = arrival.NewPile(new(arrival.Pauses), time.Now().Add(-2*arrival.ShortestPause))
		e.effects.arrived = time.Now()
		e.arriveOn(watched)
		return e.isAbandoned
	}
	if isAbandoned() {
		t.Error("it is abandoned while its client waits")
	}
	if conn.Close(); !isAbandoned() {
		t.Error("it would be submitted, though nobody can get its answer")
	}
}
