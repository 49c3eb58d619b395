package jsonrpc

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
)

// stalled is a namespace whose calls wait until it is closed.
type stalled chan struct{}

func (s stalled) Wait(ctx context.Context, _ *[]struct{ Room [200]byte }) error {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // pools, and the stacks of goroutines that have ended, outlast one collection
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc + m.StackInuse)
}

func TestWhatRequestsKeepWhileTheyWaitIsWithinTheLimit(t *testing.T) {
	const limit = 16 << 20
	short := `{"jsonrpc":"2.0","id":1,"method":"stalled_wait"}`
	for name, body := range map[string]string{
		"values that grow": request(1, "stalled_wait", "["+strings.Repeat("{},", 3000)+"{}]"),
		"no calls":         "[" + strings.Repeat("0,", 998) + short + "]",
		"short calls":      "[" + strings.Repeat(short+",", 999) + short + "]",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, stall := newServer(t, cluster.Limits{HeldBytes: limit}, nil), make(stalled)
				if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
					t.Fatal(err)
				}
				before, replies := liveBytes(), make(chan string, 200)
				var posts sync.WaitGroup
				for range cap(replies) {
					posts.Go(func() {
						_, reply := post(s, "/", body)
						if elements := gjson.Parse(reply); elements.IsArray() { // the last is a call, and may be turned away by itself
							reply = elements.Get("@reverse.0").Raw
						}
						replies <- strings.Clone(reply[:min(len(reply), 200)])
					})
					synctest.Wait()
				}
				if kept := liveBytes() - before; kept > limit {
					t.Errorf("they keep %d MiB", kept>>20)
				}
				if len(replies) == 0 {
					t.Error("none was told that there is no room")
				}
				for len(replies) > 0 { // other limits have the same code
					if reply := <-replies; gjson.Get(reply, "error.code").Int() != LimitExceeded || gjson.Get(reply, "error.message").Str != errNoRoom.Message {
						t.Errorf("one was told %s", reply)
					}
				}
				if !s.heldBytes.Take("another", 1<<20) {
					t.Fatal("another client has no room")
				}
				s.heldBytes.Return("another", 1<<20)
				close(stall)
				if posts.Wait(); s.heldBytes.Free() != limit {
					t.Errorf("%d bytes are still held", limit-s.heldBytes.Free())
				}
			})
		})
	}
}

func TestACallWithTooManyValuesIsNotDecoded(t *testing.T) {
	s := newServer(t, cluster.Limits{}, nil)
	_, reply := post(s, "/", request(7, "test_echo", "["+strings.Repeat("0,", 200_000)+"0]"))
	if got := gjson.Get(reply, "[id,error.code]").Raw; got != "[7,-32005]" {
		t.Errorf("got %.200s", reply)
	}
	text := strings.Repeat(`,[{\"`, 200_000)
	if _, reply := post(s, "/", request(7, "test_echo", `"`+text+`"`)); gjson.Get(reply, "result").Raw != `"`+text+`"` {
		t.Errorf("what is in a string was counted: %.200s", reply)
	}
}

type sized struct{ t *testing.T }

// Text leaves timers behind, which stand for other calls that wait. The runtime sweeps stopped ones only once they are a good part of all.
func (s sized) Text(n int) string {
	for range 100 {
		pending := time.AfterFunc(2*readTimeout, func() {})
		s.t.Cleanup(func() { pending.Stop() })
	}
	return strings.Repeat("x", n)
}

func TestAReplyThatHasBeenSentIsNotKept(t *testing.T) {
	const replies, each = 40, 1 << 20
	s := newServer(t, cluster.Limits{}, nil)
	if err := s.api.Reads.RegisterName("sized", sized{t}); err != nil {
		t.Fatal(err)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer time.AfterFunc(readTimeout/2, func() {}).Stop() // the next that is due
	before := liveBytes()
	for range replies {
		post(s, "/", request(1, "sized_text", fmt.Sprint(each)))
	}
	if kept := liveBytes() - before; kept > replies*each/2 {
		t.Errorf("%d MiB are kept", kept>>20)
	}
}

func TestAReadThatTimesOutSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t, cluster.Limits{}, nil)
		if err := s.api.Reads.RegisterName("stalled", make(stalled)); err != nil {
			t.Fatal(err)
		}
		if _, reply := post(s, "/", request(1, "stalled_wait", "")); gjson.Get(reply, "[id,error.code]").Raw != "[1,-32002]" {
			t.Errorf("got %s", reply)
		}
	})
}
