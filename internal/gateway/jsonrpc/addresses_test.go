package jsonrpc

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/known"
)

// The gateway sees the same as if the addresses were twenty clients.
func TestOneClientWithManyAddressesLeavesRoomForAnother(t *testing.T) {
	known.Bug(t, 157).FailsWith("another client gets")
	synctest.Test(t, func(t *testing.T) {
		const limit = 100
		stall := make(stalled)
		s := newServer(t, cluster.Limits{Sends: limit}, map[string]Send{
			"send": simpleSends["send"],
			"wait": func(_ context.Context, _ []gjson.Result, done func(Result, error)) {
				go func() {
					<-stall
					done(raw("1"), nil)
				}()
			},
		})
		var posts sync.WaitGroup
		for address := range 20 {
			r := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("["+strings.Repeat(request(1, "wait", "")+",", limit)+"1]"))
			r.RemoteAddr = fmt.Sprintf("10.%d.0.1:1", address)
			posts.Go(func() { s.ServeHTTP(httptest.NewRecorder(), r) })
			synctest.Wait()
		}
		if _, reply := post(s, "/", request(1, "send", "1")); !gjson.Get(reply, "result").Exists() {
			t.Errorf("another client gets %s", reply)
		}
		close(stall)
		posts.Wait()
	})
}
