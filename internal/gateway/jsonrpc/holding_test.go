package jsonrpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
)

func TestASendThatHasBeenHandedOverNeitherCountsNorKeepsItsRequest(t *testing.T) {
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
