package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

type reads struct{}

func (reads) Echo(s string) string { return s }
func (reads) Pad(n uint16) string  { return strings.Repeat("x", int(n)) }
func (reads) Fail() error          { return &Error{Code: 3, Message: "no", Data: "0x01"} }

func newServer(t testing.TB, limits cluster.Limits, sends map[string]Send) *Server {
	api := API{Keys: secretKey, IsTLS: true, Reads: Methods{}, Sends: sends, Pages: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "page") })}
	if err := api.Reads.RegisterName("test", reads{}); err != nil {
		t.Fatal(err)
	}
	api.Subscribe = func(_ context.Context, params []gjson.Result) (Feed, error) {
		return &counting{end: params[0].Int()}, nil
	}
	return NewServer(api, limits, slog.New(slog.DiscardHandler), promauto.With(nil))
}

// A counting feed counts up to its end, and then breaks if that is odd.
type counting struct{ next, end int64 }

func (c *counting) Take(limit int, _ func()) (events [][]byte, _ error) {
	for ; c.next < c.end && len(events) < limit; c.next++ {
		events = append(events, fmt.Append(nil, c.next))
	}
	if len(events) == 0 && c.end%2 == 1 {
		return nil, errors.New("broken")
	}
	return events, nil
}

func (*counting) Close() {}

func post(s *Server, target, body string) (int, string) {
	w := httptest.NewRecorder()
	s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, target, strings.NewReader(body)))
	return w.Code, w.Body.String()
}

func request(id any, method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%v,"method":%q,"params":[%s]}`, id, method, params)
}

func dial(t testing.TB, handler http.Handler) *websocket.Conn {
	server := clocktest.NewServer(t, handler)
	conn, _, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(server.URL, "http"), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	return conn
}

func exchangeOn(t testing.TB, conn *websocket.Conn, message string) gjson.Result {
	if message != "" {
		conn.WriteMessage(websocket.TextMessage, []byte(message))
	}
	_, reply, err := conn.ReadMessage()
	if err != nil {
		t.Fatal(err)
	}
	return gjson.ParseBytes(reply)
}

func raw(json string) Result { return func(b []byte) []byte { return append(b, json...) } }

var simpleSends = map[string]Send{
	"send": func(_ context.Context, params []gjson.Result, done func(Result, error)) {
		done(raw(params[0].Raw), nil) // crashes if there is none
	},
}

var cases = []struct{ request, path, want string }{
	{request(1, "test_echo", `"a"`), "@this", `{"jsonrpc":"2.0","id":1,"result":"a"}`},
	{request(`"x"`, "send", `7`), "@this", `{"jsonrpc":"2.0","id":"x","result":7}`},
	{request(1, "send", ``), "error.code", "-32603"},
	{request(1, "test_fail", ``), "error", `{"code":3,"message":"no","data":"0x01"}`},
	{request(1, "test_echo", `1`), "error.code", "-32602"},
	{request(1, "eth_mining", ``), "error.code", "-32601"},
	{request(1, "eth_subscribe", `2`), "error.code", "-32601"},
	{request(1, "test_subscribe", `"a"`), "error.code", "-32601"},
	{request("{}", "send", `1`), "[id,error.code]", "[null,-32600]"},
	{`{"id":4,"method":"send"}`, "[id,error.code]", "[4,-32600]"},
	{`{"jsonrpc":"2.0","method":"send","params":[1]}`, "@this", ""},
	{`{"jsonrpc"`, "error.code", "-32700"},
	{strings.Repeat("[", 1000) + strings.Repeat("]", 1000), "error.code", "-32700"},
	{request(1, "send", `"`+strings.Repeat(`[\"`, 100)+`"`), "id", "1"},
	{`[]`, "error.code", "-32600"},
	{`[1,` + request(2, "send", `5`) + `,` + request(3, "test_echo", `"b"`) + `]`, "[0.error.code,1.result,2.result]", `[-32600,5,"b"]`},
	{`[1,2,3,4]`, "error.code", "-32600"},
	{`[1,2,` + request(7, "send", `1`) + `,` + request(8, "send", `1`) + `]`, "#.[id,error.code]", "[[7,-32600],[8,-32600]]"},
	{request(1, "send", `"`+strings.Repeat("x", 4096)+`"`), "error.code", "-32005"},
	{request(1, "test_pad", `2000`), "error.code", "-32005"},
}

var smallLimits = cluster.Limits{RequestBytes: 4096, ReplyBytes: 1000, BatchCalls: 3}

func TestReplies(t *testing.T) {
	s := newServer(t, smallLimits, simpleSends)
	for _, c := range cases {
		if _, reply := post(s, "/", c.request); gjson.Get(reply, c.path).Raw != c.want {
			t.Errorf("%.80s: got %s, want %s at %s", c.request, reply, c.want, c.path)
		}
	}
	w := httptest.NewRecorder()
	if s.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Body.String() != "page" {
		t.Errorf("GET gave %q", w.Body)
	}
}

func FuzzRequest(f *testing.F) {
	for _, c := range cases {
		f.Add(c.request)
	}
	s := newServer(f, smallLimits, simpleSends)
	f.Fuzz(func(t *testing.T, body string) {
		if _, reply := post(s, "/", body); reply != "" && !json.Valid([]byte(reply)) {
			t.Fatalf("the reply is not JSON: %q", reply)
		}
		if s.heldBytes.Free() != s.limits.HeldBytes || s.heldReplyBytes.Free() != s.limits.HeldBytes {
			t.Fatal("the request's bytes are still held")
		}
	})
}

// Nonces arrive out of order, so the first send of a batch may need the last.
func TestABatchsSendsRunTogether(t *testing.T) {
	if clocktest.Run(t, TestABatchsSendsRunTogether) {
		return
	}
	const n = 200
	var arrived sync.WaitGroup
	arrived.Add(n)
	s := newServer(t, cluster.Limits{}, map[string]Send{"send": func(_ context.Context, params []gjson.Result, done func(Result, error)) {
		arrived.Done()
		go func() { // a Send does not wait
			arrived.Wait()
			done(raw(params[0].Raw), nil)
		}()
	}})
	var calls []string
	for i := range n {
		calls = append(calls, request(i, "send", fmt.Sprint(i)))
	}
	for i, reply := range exchangeOn(t, dial(t, s), "["+strings.Join(calls, ",")+"]").Array() {
		if reply.Get("id").Int() != int64(i) || reply.Get("result").Int() != int64(i) {
			t.Fatalf("reply %d is %s", i, reply.Raw)
		}
	}
}

func TestWaitingSendsAreBoundedAndLeaveReadsAlone(t *testing.T) {
	if clocktest.Run(t, TestWaitingSendsAreBoundedAndLeaveReadsAlone) {
		return
	}
	started, finish := make(chan bool), make(chan bool)
	conn := dial(t, newServer(t, cluster.Limits{Sends: 1}, map[string]Send{"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
		go func() {
			started <- true
			<-finish
			done(raw("true"), nil)
		}()
	}}))
	conn.WriteMessage(websocket.TextMessage, []byte(request(1, "send", "")))
	<-started
	if reply := exchangeOn(t, conn, request(2, "send", "")); reply.Get("error.code").Int() != LimitExceeded {
		t.Errorf("the second send got %s", reply.Raw)
	}
	if reply := exchangeOn(t, conn, request(3, "test_echo", `"a"`)); reply.Get("result").Str != "a" {
		t.Errorf("the read got %s", reply.Raw)
	}
	close(finish)
	if reply := exchangeOn(t, conn, ""); reply.Get("[id,result]").Raw != "[1,true]" {
		t.Errorf("the first send got %s", reply.Raw)
	}
}

func TestRepliesInMemoryAreBounded(t *testing.T) {
	s, large := newServer(t, cluster.Limits{HeldBytes: 50_000}, nil), request(1, "test_pad", "30000")
	s.newExchange("", nil, nil).answer(t.Context(), parse([]byte(large)), func([]byte) { // a client that is slow to read
		if _, reply := post(s, "/", large); !strings.Contains(reply, "no room") {
			t.Errorf("a second large reply: %.80s", reply)
		}
		if _, reply := post(s, "/", request(1, "test_pad", "1")); !strings.Contains(reply, "result") {
			t.Errorf("a small reply: %s", reply)
		}
	})
	if _, reply := post(s, "/", large); !strings.Contains(reply, "result") {
		t.Errorf("once the first has left: %s", reply)
	}
}

func TestAClientThatDoesNotReadIsNotRead(t *testing.T) {
	if clocktest.Run(t, TestAClientThatDoesNotReadIsNotRead) {
		return
	}
	conn, message := dial(t, newServer(t, cluster.Limits{}, simpleSends)), []byte(request(1, "send", `"`+strings.Repeat("x", 4000)+`"`))
	for range 50_000 { // 200 MB: more than the sockets hold, less than HeldBytes
		conn.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		if conn.WriteMessage(websocket.TextMessage, message) != nil {
			return
		}
	}
	t.Fatal("the server took every request")
}

func TestRatesAndKeys(t *testing.T) {
	const slow = 1e-6 // an allowance of one call
	open := newServer(t, cluster.Limits{CallsPerSecond: slow}, nil)
	closed := newServer(t, cluster.Limits{RequireKey: true}, nil)
	for i, step := range []struct {
		server       *Server
		target, want string
	}{
		{open, "/", `"result"`},
		{open, "/", "rate limit"},
		{open, "/?key=secret", `"result"`},
		{open, "/?key=secret", `"result"`},
		{open, "/?key=guess", "unknown API key"},
		{closed, "/", "needs an API key"},
		{closed, "/?key=secret", `"result"`},
	} {
		if _, reply := post(step.server, step.target, request(1, "test_echo", `"a"`)); !strings.Contains(reply, step.want) {
			t.Errorf("step %d: got %s, want %s", i, reply, step.want)
		}
	}
}

func TestSubscriptions(t *testing.T) {
	conn := dial(t, newServer(t, cluster.Limits{Subscriptions: 2}, nil))
	follow := func(events int64) string {
		id := exchangeOn(t, conn, request(1, "eth_subscribe", fmt.Sprint(events))).Get("result").Raw
		for i := range events {
			if got, want := exchangeOn(t, conn, "").Get("params.[subscription,result]").Raw, fmt.Sprintf("[%s,%d]", id, i); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
		return id
	}
	id := follow(50_000) // more than the backlog holds
	for _, want := range []string{"true", "false"} {
		if got := exchangeOn(t, conn, request(2, "eth_unsubscribe", id)).Get("result").Raw; got != want {
			t.Fatalf("unsubscribing gave %s, want %s", got, want)
		}
	}
	follow(3)
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseInternalServerErr) {
		t.Fatalf("a broken feed must close the connection, but: %v", err)
	}
}

// The stacks of idle subscriptions would be scanned by every garbage collection.
func TestIdleSubscriptionsKeepNoGoroutinesAndEndWithTheirSocket(t *testing.T) {
	if clocktest.Run(t, TestIdleSubscriptionsKeepNoGoroutinesAndEndWithTheirSocket) {
		return
	}
	const count = 2000
	s := newServer(t, cluster.Limits{}, nil)
	conn, before := dial(t, s), runtime.NumGoroutine()
	for range count {
		conn.WriteMessage(websocket.TextMessage, []byte(request(1, "eth_subscribe", "0")))
	}
	for range count {
		if reply := exchangeOn(t, conn, ""); !reply.Get("result").Exists() {
			t.Fatal(reply)
		}
	}
	eventually(t, "few goroutines are left", func() bool { return runtime.NumGoroutine() < before+count/2 })
	conn.Close()
	eventually(t, "the subscriptions are given back", func() bool { return s.subscriptions.Free() == s.limits.Subscriptions })
}

func TestABusySubscriptionLeavesTheSocketsOthersTheirTurn(t *testing.T) {
	conn := dial(t, newServer(t, cluster.Limits{}, nil))
	endless := exchangeOn(t, conn, request(1, "eth_subscribe", "1000000000000")).Get("result").Str
	conn.WriteMessage(websocket.TextMessage, []byte(request(2, "eth_subscribe", "2")))
	for heard := 0; heard < 2; {
		if id := exchangeOn(t, conn, "").Get("params.subscription"); id.Exists() && id.Str != endless {
			heard++
		}
	}
}

func TestEventsCountAsCalls(t *testing.T) {
	if clocktest.Run(t, TestEventsCountAsCalls) {
		return
	}
	// The burst is one call, which the subscription takes. The next is due only after maxThrottled.
	conn := dial(t, newServer(t, cluster.Limits{CallsPerSecond: 0.001}, nil))
	exchangeOn(t, conn, request(1, "eth_subscribe", "2"))
	if _, _, err := conn.ReadMessage(); !websocket.IsCloseError(err, websocket.CloseInternalServerErr) || !strings.Contains(err.Error(), "rate limit") {
		t.Fatalf("a subscriber that is far over its rate got: %v", err)
	}

	// Events beyond the burst wait for the rate, and none is dropped.
	conn = dial(t, newServer(t, cluster.Limits{CallsPerSecond: 500}, nil))
	const events = 1100
	exchangeOn(t, conn, request(1, "eth_subscribe", fmt.Sprint(events)))
	for i := range int64(events) {
		if got := exchangeOn(t, conn, "").Get("params.result").Int(); got != i {
			t.Fatalf("got event %d, want %d", got, i)
		}
	}
}

// Anybody can make a contract emit events, so they must not use up what their subscriber needs for its sends.
func TestEventsGetNoCallRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t, cluster.Limits{CallsPerSecond: 100}, simpleSends)
		subscriber, _ := s.clients.identify(httptest.NewRequest(http.MethodGet, "/", nil))
		for range 500 {
			if _, err := subscriber.await(t.Context(), maxThrottled); err != nil {
				t.Fatal(err)
			}
		}
		if _, reply := post(s, "/", request(1, "send", "1")); !gjson.Get(reply, "result").Exists() {
			t.Errorf("its send got %s", reply)
		}
	})
}

type receipts struct{ receipt json.RawMessage }

func (r receipts) Send(string) json.RawMessage { return r.receipt }

// BenchmarkSend compares the two ways to serve a send of a swap's size, with the client's share included.
func BenchmarkSend(b *testing.B) {
	receipt := []byte(`"` + strings.Repeat("0", 4000) + `"`)
	message := []byte(request(1, "test_send", `"`+strings.Repeat("0", 750)+`"`))
	plain := rpc.NewServer()
	plain.RegisterName("test", receipts{receipt})
	direct := newServer(b, cluster.Limits{}, map[string]Send{"test_send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
		done(func(b []byte) []byte { return append(b, receipt...) }, nil)
	}})
	for name, handler := range map[string]http.Handler{"rpc": plain.WebsocketHandler(nil), "direct": direct} {
		b.Run(name, func(b *testing.B) {
			conn, window := dial(b, handler), make(chan bool, 256)
			go func() {
				for range b.N {
					window <- true
					conn.WriteMessage(websocket.TextMessage, message)
				}
			}()
			b.ReportAllocs()
			for range b.N {
				_, reply, err := conn.NextReader()
				if err != nil {
					b.Fatal(err)
				}
				io.Copy(io.Discard, reply)
				<-window
			}
		})
	}
}
