package jsonrpc

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// The start of each send stands for the time that it takes to decode and hash a large transaction.
func TestOneClientsLargeRequestsDoNotAllStartAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started atomic.Int64
		decoded, stall := make(chan struct{}), make(stalled)
		s := newServer(t, cluster.Limits{}, map[string]Send{
			"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
				started.Add(1)
				<-decoded
				go func() {
					<-stall
					done(raw("1"), nil)
				}()
			},
		})
		if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
			t.Fatal(err)
		}
		text, calls := `"`+strings.Repeat("a", 40_000)+`"`, 4*runtime.GOMAXPROCS(0)
		read := `{"jsonrpc":"2.0","id":1,"method":"stalled_wait","unused":` + text + `}`
		var posts sync.WaitGroup
		for range calls {
			for _, body := range []string{request(1, "send", text), read, "[" + read + "]"} {
				posts.Go(func() {
					if _, reply := post(s, "/", body); !strings.Contains(reply, `"result"`) {
						t.Errorf("got %s", reply)
					}
				})
			}
		}
		if synctest.Wait(); started.Load() > int64(runtime.GOMAXPROCS(0)) {
			t.Errorf("%d are being decoded at once", started.Load())
		}
		if _, reply := post(s, "/", request(1, "test_echo", `"a"`)); gjson.Get(reply, "result").Str != "a" {
			t.Errorf("a small request gets %s", reply)
		}
		close(decoded)
		if synctest.Wait(); started.Load() != int64(calls) {
			t.Errorf("only %d have started, since calls keep their turns while they wait", started.Load())
		}
		close(stall)
		posts.Wait()
	})
}

func TestOneClientsLargeMessagesDoNotAllStartAtOnce(t *testing.T) {
	if clocktest.Run(t, TestOneClientsLargeMessagesDoNotAllStartAtOnce) {
		return
	}
	var decoding atomic.Int64
	s := newServer(t, cluster.Limits{}, map[string]Send{
		"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
			if n := decoding.Add(1); n > int64(runtime.GOMAXPROCS(0)) {
				t.Errorf("%d are being decoded at once", n)
			}
			time.Sleep(10 * time.Millisecond)
			decoding.Add(-1)
			done(raw("1"), nil)
		},
	})
	web := clocktest.NewServer(t, s)
	conn, _, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(web.URL, "http"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	text, calls := `"`+strings.Repeat("a", 40_000)+`"`, 8*runtime.GOMAXPROCS(0)
	for range calls {
		for _, body := range []string{request(1, "send", text), "[" + request(1, "nothing", `"a"`) + strings.Repeat(" ", 40_000) + "]", "?" + text} {
			if err := conn.WriteMessage(websocket.TextMessage, []byte(body)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for range 3 * calls {
		if _, _, err := conn.ReadMessage(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRequestsJustShortOfLargeDoNotAllStartAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started atomic.Int64
		decoded := make(chan struct{})
		s := newServer(t, cluster.Limits{}, map[string]Send{
			"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
				started.Add(1)
				<-decoded
				done(raw("1"), nil)
			},
		})
		var posts sync.WaitGroup
		for range 4 * runtime.GOMAXPROCS(0) {
			posts.Go(func() { post(s, "/", request(1, "send", `"`+strings.Repeat("a", 31_000)+`"`)) })
		}
		if synctest.Wait(); started.Load() > int64(runtime.GOMAXPROCS(0)) {
			t.Errorf("%d are being decoded at once", started.Load())
		}
		close(decoded)
		posts.Wait()
	})
}

func TestOneClientsManyPostsDoNotAllStartAtOnce(t *testing.T) {
	for _, bytes := range []int{1, smallRequestBytes - 100, smallRequestBytes} {
		synctest.Test(t, func(t *testing.T) {
			const calls = 1000
			var started atomic.Int64
			decoded, stall := make(chan struct{}), make(stalled)
			s := newServer(t, cluster.Limits{}, map[string]Send{
				"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
					started.Add(1)
					<-decoded
					go func() {
						<-stall
						done(raw("1"), nil)
					}()
				},
			})
			var posts sync.WaitGroup
			for range calls {
				posts.Go(func() { post(s, "/", request(1, "send", `"`+strings.Repeat("a", bytes)+`"`)) })
			}
			if synctest.Wait(); started.Load() > int64(manyRequestsBytes/leastRequestBytes+runtime.GOMAXPROCS(0)) {
				t.Errorf("%d of %d bytes are being decoded at once", started.Load(), bytes)
			}
			if _, reply := post(s, "/?key=secret", request(1, "test_echo", `"`+strings.Repeat("a", 3000)+`"`)); !gjson.Get(reply, "result").Exists() {
				t.Errorf("another client gets %s", reply)
			}
			close(decoded)
			if synctest.Wait(); started.Load() != calls {
				t.Errorf("only %d have started, since calls keep their turns while they wait", started.Load())
			}
			close(stall)
			posts.Wait()
		})
	}
}
