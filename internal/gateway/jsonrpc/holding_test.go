package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestASendThatHasBeenHandedOverNeitherCountsNorKeepsItsRequest(t *testing.T) {
	if clocktest.Run(t, TestASendThatHasBeenHandedOverNeitherCountsNorKeepsItsRequest) {
		return
	}
	const sends, each, limit = 100, 200_000, 8 << 20
	lone := request(1, "park", `"`+strings.Repeat("a", each)+`"`)
	for name, body := range map[string]string{"lone": lone, "batch": "[" + lone + "]", "mixed batch": "[" + lone + "," + request(2, "test_echo", `"a"`) + "]"} {
		for _, transport := range []string{"HTTP", "WebSocket"} {
			t.Run(name+" over "+transport, func(t *testing.T) {
				parked := make(chan func(Result, error))
				s := newServer(t, cluster.Limits{HeldBytes: limit}, map[string]Send{
					"park": func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
						share.HandOver(ctx)
						parked <- done
					},
				})
				var posts sync.WaitGroup
				refused := make(chan struct{}, sends)
				send := func() {
					posts.Go(func() {
						s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
						refused <- struct{}{}
					})
				}
				if transport == "WebSocket" {
					conn := dial(t, s)
					go func() {
						_, _ = io.Copy(io.Discard, conn.NetConn())
						refused <- struct{}{}
					}()
					send = func() { conn.WriteMessage(websocket.TextMessage, []byte(body)) }
				}
				var waiting []func(Result, error)
				defer func() {
					for _, done := range waiting {
						done(raw("1"), nil)
					}
					posts.Wait()
				}()
				before := liveBytes()
				for len(waiting) < sends {
					send()
					select {
					case done := <-parked:
						waiting = append(waiting, done)
					case <-refused:
						t.Fatalf("after %d sends there is no room", len(waiting))
					}
				}
				if kept := liveBytes() - before; kept > sends*each/2 {
					t.Errorf("they keep %d MiB", kept>>20)
				}
			})
		}
	}
}

func TestReadsThatWaitLeaveTheirClientRoomForSends(t *testing.T) {
	large := `{"jsonrpc":"2.0","id":1,"method":"stalled_wait","unused":"` + strings.Repeat("a", 34_000) + `"}`
	short := `{"jsonrpc":"2.0","id":1,"method":"stalled_wait"}`
	for name, body := range map[string]string{"large calls": large, "batches": "[" + strings.Repeat(short+",", 599) + short + "]"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, stall := newServer(t, cluster.Limits{HeldBytes: 16 << 20}, map[string]Send{
					"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) { done(raw("1"), nil) },
				}), make(stalled)
				if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
					t.Fatal(err)
				}
				var posts sync.WaitGroup
				for range 100 {
					posts.Go(func() { post(s, "/", body) })
					synctest.Wait()
				}
				if _, reply := post(s, "/", request(1, "send", "")); gjson.Get(reply, "result").Raw != "1" {
					t.Errorf("a send gets %s", reply)
				}
				close(stall)
				posts.Wait()
			})
		})
	}
}

// Whoever answers sends may keep their callbacks until it has answered many more.
func TestASendsCallbackKeepsNoAnswerOnceItsBatchHasEnded(t *testing.T) {
	const batches, each = 40, 1 << 20
	var callbacks []func(Result, error)
	s := newServer(t, cluster.Limits{}, map[string]Send{
		"send": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
			callbacks = append(callbacks, done)
			done(func(b []byte) []byte { return append(b, strings.Repeat("1", each)...) }, nil)
		},
	})
	before := liveBytes()
	for range batches {
		post(s, "/", "["+request(1, "send", "")+"]")
	}
	if kept := liveBytes() - before; kept > batches*each/2 {
		t.Errorf("%d MiB are kept", kept>>20)
	}
	runtime.KeepAlive(callbacks)
}
