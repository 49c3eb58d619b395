package jsonrpc

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/lab/known"
)

// A laggingListener's connections are read more slowly than a client writes. Their buffers do not grow.
type laggingListener struct {
	net.Listener
	lag time.Duration // of each read
}

type laggingConn struct {
	net.Conn
	lag time.Duration
}

func (l laggingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return laggingConn{conn, l.lag}, conn.LocalAddr().(watchedAddr).conn.SetReadBuffer(200 << 10)
}

func (c laggingConn) Read(b []byte) (int, error) {
	time.Sleep(c.lag)
	return c.Conn.Read(b)
}

func TestAPromptPledgeHoldsOnASaturatedSocket(t *testing.T) { pollOnASaturatedSocket(t, 0) }

// Only a socket that has made a pledge is held up so that it runs dry.
func TestTheFirstPledgeHoldsOnASocketThatHasLongBeenSaturated(t *testing.T) {
	known.Bug(t, 298)
	pollOnASaturatedSocket(t, lateBy)
}

// The client keeps a megabyte of calls in flight, and after some time polls among them.
func pollOnASaturatedSocket(t *testing.T, after time.Duration) {
	eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
		go s.Serve(t.Context(), laggingListener{s.listener, time.Millisecond})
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
		call, poll := request(1, "test_echo", `""`)+strings.Repeat(" ", 8<<10), request(2, "pledge_make", `""`)
		for range 128 {
			send(call)
		}
		for began := time.Now(); time.Since(began) < after; {
			exchangeOn(t, conn, call)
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

// The client has polled before. It then makes 8 MB of calls at once, and writes them as fast as it can.
// The poll among them takes 4.8 s to reach, which is too long by so little that it would hold if it counted from the first try to let the socket run dry.
func TestAPledgeLapsesBehindAQueueThoughItsSocketIsLetRunDry(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		memory int
		pace   time.Duration // of each 64 KiB
	}{
		"the queue fits in memory": {readAheadBytes, 0},
		"it does not":              {1 << 20, 0},
		"it comes by a slow link":  {readAheadBytes, 40 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			eachWatchedServer(t, func(t *testing.T, s *watchedServer) {
				s.readAhead = share.NewPool(c.memory)
				go s.Serve(t.Context(), laggingListener{s.listener, 20 * time.Millisecond})
				conn, _, err := (&websocket.Dialer{TLSClientConfig: s.client, WriteBufferSize: 16 << 10}).Dial("ws"+s.scheme+"://"+s.listener.Addr().String(), nil)
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				poll := request(1, "pledge_make", `""`)
				exchangeOn(t, conn, poll)
				<-s.settled
				notification := []byte(`{"jsonrpc":"2.0","method":"test_echo","params":[""]}` + strings.Repeat(" ", 64<<10))
				for i := range 128 {
					if i == 60 {
						conn.WriteMessage(websocket.TextMessage, []byte(poll))
					}
					conn.WriteMessage(websocket.TextMessage, notification)
					time.Sleep(c.pace)
				}
				_, reply, err := conn.ReadMessage()
				if err != nil || <-s.settled || gjson.GetBytes(reply, "error.message").Str != errTooLate.Error() {
					t.Errorf("behind the queue: %s, %v", reply, err)
				}
				conn.Close()
				for deadline := time.Now().Add(2 * time.Minute); s.readAhead.Free() != c.memory; time.Sleep(10 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatal("what was read ahead still takes memory")
					}
				}
			})
		})
	}
}
