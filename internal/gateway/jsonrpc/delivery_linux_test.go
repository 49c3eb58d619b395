package jsonrpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
)

func (p effector) Pad(ctx context.Context, bytes int) []byte {
	OnReply(ctx, testEffect{effector: p})
	return make([]byte, bytes)
}

// deafen has the kernel drop every packet that comes for a connection, as a broken link does.
func deafen(t *testing.T, conn *net.TCPConn) {
	tcpinfo.Control(conn, func(fd int) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Fatal(err)
		}
	})
}

// eachWayToAsk gives a test a new connection to a watched server, and a function that sends a request on it.
func eachWayToAsk(t *testing.T, test func(t *testing.T, s *watchedServer, tcp *net.TCPConn, ask func(string))) {
	t.Parallel()
	for _, way := range []string{"HTTP", "WebSocket"} {
		t.Run(way, func(t *testing.T) {
			eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
				go s.Serve(t.Context(), s.listener)
				tcp, err := net.Dial("tcp", s.listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer tcp.Close()
				conn := tcp
				if s.client != nil {
					conn = tls.Client(tcp, &tls.Config{RootCAs: s.client.RootCAs, ServerName: "127.0.0.1"})
					if err := conn.(*tls.Conn).Handshake(); err != nil {
						t.Fatal(err)
					}
				}
				ask := func(body string) {
					fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
				}
				if way == "WebSocket" {
					socket, _, err := (&websocket.Dialer{NetDial: func(_, _ string) (net.Conn, error) { return conn, nil }}).Dial("ws://localhost", nil)
					if err != nil {
						t.Fatal(err)
					}
					ask = func(body string) { socket.WriteMessage(websocket.TextMessage, []byte(body)) }
				}
				test(t, s, tcp.(*net.TCPConn), ask)
			})
		})
	}
}

func TestNoEffectHoldsIfTheLinkToItsClientIsCut(t *testing.T) {
	eachWayToAsk(t, func(t *testing.T, s *watchedServer, tcp *net.TCPConn, ask func(string)) {
		deafen(t, tcp)
		if ask(request(1, "effect_make", `""`)); <-s.settled {
			t.Error("a reply that never arrived counts as given")
		}
	})
}

// The gateway's kernel has room for all of the reply, and the client's has not.
func TestNoEffectHoldsIfItsClientLeavesInTheMiddleOfTheReply(t *testing.T) {
	eachWayToAsk(t, func(t *testing.T, s *watchedServer, tcp *net.TCPConn, ask func(string)) {
		tcp.SetReadBuffer(32 << 10)
		ask(request(1, "effect_pad", "300000"))
		if _, err := io.ReadFull(tcp, make([]byte, 4<<10)); err != nil {
			t.Fatal(err)
		}
		defer time.AfterFunc(time.Second, func() { tcp.Close() }).Stop()
		if <-s.settled {
			t.Error("a reply of which only the start arrived counts as given")
		}
	})
}

func TestTheEffectsOfRepliesThatArriveHold(t *testing.T) {
	eachWayToAsk(t, func(t *testing.T, s *watchedServer, tcp *net.TCPConn, ask func(string)) {
		go io.Copy(io.Discard, tcp)
		for _, bytes := range []string{"0", "300000", "0"} {
			if ask(request(1, "effect_pad", bytes)); !<-s.settled {
				t.Fatalf("a reply of %s bytes does not count as given", bytes)
			}
		}
	})
}
