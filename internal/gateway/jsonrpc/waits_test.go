package jsonrpc

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/known"
)

// A pipeListener takes connections that need no file descriptors.
type pipeListener struct {
	ctx   context.Context
	conns chan net.Conn
}

func servePipes(t *testing.T, s *Server) pipeListener {
	l := pipeListener{t.Context(), make(chan net.Conn)}
	go s.Serve(t.Context(), l)
	return l
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dial(string, string) (net.Conn, error) {
	near, far := net.Pipe()
	context.AfterFunc(l.ctx, func() { near.Close() })
	l.conns <- far
	return near, nil
}

// poster returns a way to send each request on a connection of its own. Replies come on the channel, and so do failures.
func (l pipeListener) poster(_ *testing.T, replies chan<- string) func(string) {
	return func(body string) {
		conn, _ := l.dial("", "")
		post, _ := http.NewRequest(http.MethodPost, "http://gateway/", strings.NewReader(body))
		go func() {
			_ = post.Write(conn) // reading fails too
			response, err := http.ReadResponse(bufio.NewReader(conn), post)
			if err != nil {
				replies <- err.Error()
				return
			}
			reply, _ := io.ReadAll(response.Body)
			if gjson.GetBytes(reply, "id").Str == "healthy" { // the others are left open, as by a pool of idle connections
				conn.Close()
			}
			replies <- string(reply)
		}()
	}
}

// socketer is poster for one WebSocket.
func (l pipeListener) socketer(t *testing.T, replies chan<- string) func(string) {
	conn, _, err := (&websocket.Dialer{NetDial: l.dial}).Dial("ws://gateway/", nil)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for {
			_, reply, err := conn.ReadMessage()
			if err != nil {
				replies <- err.Error()
				return
			}
			replies <- string(reply)
		}
	}()
	return func(body string) { _ = conn.WriteMessage(websocket.TextMessage, []byte(body)) } // the reader reports it
}

func TestCallsThatWaitShutOutNoneOfTheirClientsOthers(t *testing.T) {
	const rounds = 500
	stuck, read := request(1, "stuck", ""), request(1, "stalled_wait", "")
	for name, c := range map[string]struct {
		limits   cluster.Limits
		body     string
		httpOnly bool
		held     int // by the client's large reads
	}{
		"sends":                       {limits: cluster.Limits{Sends: 200}, body: stuck},
		"their bytes":                 {limits: cluster.Limits{HeldBytes: 400 << 10}, body: stuck},
		"batches":                     {limits: cluster.Limits{Sends: 2000}, body: "[" + strings.Repeat(stuck+",", 9) + stuck + "]"},
		"their batches' bytes":        {limits: cluster.Limits{HeldBytes: 2 << 20}, body: "[" + stuck + "]"},
		"bytes beside large reads":    {limits: cluster.Limits{HeldBytes: 6 << 20}, body: "[" + stuck + "]", held: 2200 << 10},
		"batches with a read":         {limits: cluster.Limits{Sends: 400}, body: "[" + stuck + "," + read + "]"},
		"batches with a large answer": {limits: cluster.Limits{HeldBytes: 16 << 20}, body: "[" + stuck + "," + request(1, "test_pad", "60000") + "]"},
		"connections of sends":        {limits: cluster.Limits{Connections: 200}, body: stuck, httpOnly: true},
		"connections of reads":        {limits: cluster.Limits{Connections: 200}, body: read, httpOnly: true},
	} {
		for transport, connect := range map[string]func(pipeListener, *testing.T, chan<- string) func(string){"HTTP": pipeListener.poster, "WebSocket": pipeListener.socketer} {
			if c.httpOnly && transport != "HTTP" {
				continue
			}
			t.Run(name+" over "+transport, func(t *testing.T) {
				t.Parallel()
				s, stall := newServer(t, c.limits, map[string]Send{
					"send": simpleSends["send"],
					"stuck": func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
						context.AfterFunc(ctx, func() { done(nil, Errorf(Unknown, "timed out")) })
					},
				}), make(stalled)
				defer close(stall)
				if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
					t.Fatal(err)
				}
				for _, l := range []*waitList{s.waitingSends, s.waitingPosts} {
					l.leastAge, l.usualAge = 0, 0 // so that the test need not sleep
				}
				s.heldBytes.Take(identity.Address(new(http.Request), nil), c.held)
				replies := make(chan string, 4*rounds)
				send := connect(servePipes(t, s), t, replies)
				for round := range rounds {
					send(c.body)
					for _, healthy := range []string{request(`"healthy"`, "send", "1"), request(`"healthy"`, "test_pad", "20000")} {
						send(healthy)
						awaitResultAmongTimeOuts(t, round, replies)
					}
				}
			})
		}
	}
}

func awaitResultAmongTimeOuts(t *testing.T, round int, replies <-chan string) {
	t.Helper()
	for text := range replies {
		reply := gjson.Parse(text)
		if reply.IsArray() {
			reply = reply.Get("0")
		}
		if reply.Get("id").Str == "healthy" && reply.Get("result").Exists() {
			return
		}
		if code := reply.Get("error.code").Int(); reply.Get("id").Int() != 1 || code != Unknown && code != TimedOut {
			t.Fatalf("in round %d a call got %.200s", round, text)
		}
	}
}

func TestOnlyTheOldestWaitsOfAClientWithoutRoomMakeWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newWaitList(func(string) int { return 3 }, func() {})
		waits := []*waiting{l.begin(t.Context(), "other", 3)}
		for range 5 {
			waits = append(waits, l.begin(t.Context(), "client", 1))
		}
		expect := func(want string) {
			t.Helper()
			got := ""
			for _, w := range waits {
				got += map[bool]string{true: "x", false: "-"}[hasMadeWay(w.ctx)]
			}
			if got != want {
				t.Fatalf("these have made way: %s, want %s", got, want)
			}
		}
		expect("------") // all are young
		time.Sleep(lingerAge)
		l.end(waits[2])
		waits = append(waits, l.begin(t.Context(), "client", 1))
		expect("-x-----") // down to half as much again as the room
		time.Sleep(resendAge)
		waits = append(waits, l.begin(t.Context(), "client", 1))
		expect("-x-xx---")
		for _, w := range waits {
			l.end(w)
		}
		if len(l.byClient) > 0 {
			t.Errorf("%d clients are still listed", len(l.byClient))
		}
	})
}

// The clients send again as soon as their waits are ended, so none of those is ever old.
func TestWaitingHTTPClientsLeaveTheirAddressAConnection(t *testing.T) {
	known.Bug(t, 330).FailsWith("a call for a healthy group got")
	for round := 0; round < 20 && !t.Failed(); round++ { // in one, a wait may happen to end just before the call
		t.Run("", callBesideWaitingHTTPClients)
	}
}

func callBesideWaitingHTTPClients(t *testing.T) {
	const connections = 200
	stall := make(stalled)
	defer close(stall)
	s := newServer(t, cluster.Limits{Connections: connections}, simpleSends)
	if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
		t.Fatal(err)
	}
	pipes, replies := servePipes(t, s), make(chan string, 1)
	waitFor := pipes.poster(t, make(chan string, connections))
	for range connections * 5 / 9 {
		waitFor(request(1, "stalled_wait", ""))
	}
	pipes.poster(t, replies)(request(`"healthy"`, "send", "1"))
	if reply := <-replies; !gjson.Get(reply, "result").Exists() {
		t.Errorf("a call for a healthy group got %s", reply)
	}
}
