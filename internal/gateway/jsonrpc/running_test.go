package jsonrpc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
)

func TestReadsThatWaitShutOutNoneOfTheirClientsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, calls = 100, 500
		s, stall := newServer(t, cluster.Limits{Reads: limit}, nil), make(stalled)
		if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
			t.Fatal(err)
		}
		var posts sync.WaitGroup
		var replies [calls]string
		for i := range calls {
			posts.Go(func() { _, replies[i] = post(s, "/", request(1, "stalled_wait", "")) })
			time.Sleep(10 * time.Millisecond)
			if _, reply := post(s, "/", request(1, "test_echo", `"a"`)); gjson.Get(reply, "result").Str != "a" {
				t.Errorf("after %d reads that wait, another gets %s", i+1, reply)
				break
			}
		}
		if taken := limit - s.reads.Free(); taken > limit/2+1 {
			t.Errorf("one client has %d reads", taken)
		}
		close(stall)
		posts.Wait()
		if !gjson.Get(replies[0], "result").Exists() || gjson.Get(replies[calls/2], "error.code").Int() != TimedOut {
			t.Errorf("the first got %s, and a later one %s", replies[0], replies[calls/2])
		}
		if s.reads.Free() != limit {
			t.Errorf("%d reads are still counted", limit-s.reads.Free())
		}
	})
}

// A search of logs may well take longer than lingerAge, and still get its answer.
func TestASlowReadOutlastsOlderOnesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stall, slow := newServer(t, cluster.Limits{Reads: 200}, nil), make(stalled), make(stalled)
		if err := errors.Join(s.api.Reads.RegisterName("stalled", stall), s.api.Reads.RegisterName("slow", slow)); err != nil {
			t.Fatal(err)
		}
		var posts sync.WaitGroup
		for i := range 300 {
			if i == 200 {
				time.AfterFunc(3*lingerAge, func() { close(slow) })
				posts.Go(func() {
					if _, reply := post(s, "/", request(1, "slow_wait", "")); !gjson.Get(reply, "result").Exists() {
						t.Errorf("the slow read got %s", reply)
					}
				})
			}
			posts.Go(func() { post(s, "/", request(1, "stalled_wait", "")) })
			time.Sleep(20 * time.Millisecond)
		}
		close(stall)
		posts.Wait()
	})
}

func TestLargeReadsThatWaitShutOutNoneOfTheirClientsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, calls = 16 << 20, 200
		s, stall := newServer(t, cluster.Limits{HeldBytes: limit}, nil), make(stalled)
		if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
			t.Fatal(err)
		}
		text := strings.Repeat("a", 34_000)
		var posts sync.WaitGroup
		var replies [calls]string
		for i := range calls {
			posts.Go(func() {
				_, replies[i] = post(s, "/", `{"jsonrpc":"2.0","id":1,"method":"stalled_wait","unused":"`+text+`"}`)
			})
			time.Sleep(50 * time.Millisecond)
			if _, reply := post(s, "/", request(1, "test_echo", `"`+text+`"`)); gjson.Get(reply, "result").Str != text {
				t.Errorf("after %d reads that wait, another gets %s", i+1, reply)
				break
			}
		}
		if taken := limit - s.heldBytes.Free(); taken > limit*2/5 {
			t.Errorf("one client's reads have %d bytes", taken)
		}
		close(stall)
		posts.Wait()
		if !gjson.Get(replies[0], "result").Exists() || gjson.Get(replies[calls/2], "error.code").Int() != TimedOut {
			t.Errorf("the first got %s, and a later one %s", replies[0], replies[calls/2])
		}
		if s.reads.Free() != s.limits.Reads || s.heldBytes.Free() != limit {
			t.Errorf("%d reads and %d bytes are still counted", s.limits.Reads-s.reads.Free(), limit-s.heldBytes.Free())
		}
	})
}

// refusalAmid has a client send small reads that wait, and then requests that wait. After each of those it sends one that needn't.
func refusalAmid(t *testing.T, small int, waits, needNotWait string) (refusal string) {
	synctest.Test(t, func(t *testing.T) {
		s, stall := newServer(t, cluster.Limits{HeldBytes: 16 << 20}, nil), make(stalled)
		if err := s.api.Reads.RegisterName("stalled", stall); err != nil {
			t.Fatal(err)
		}
		var posts sync.WaitGroup
		for range small {
			posts.Go(func() { post(s, "/", request(1, "stalled_wait", "")) })
		}
		synctest.Wait()
		for i := 0; i < 200 && refusal == ""; i++ {
			posts.Go(func() { post(s, "/", waits) })
			time.Sleep(50 * time.Millisecond)
			if _, reply := post(s, "/", needNotWait); strings.Contains(reply, `"error"`) {
				refusal = reply
			}
		}
		close(stall)
		posts.Wait()
	})
	return refusal
}

func TestLargeReadsMakeWayThoughSmallOnesHaveWaitedLonger(t *testing.T) {
	text := `"` + strings.Repeat("a", 34_000) + `"`
	if refusal := refusalAmid(t, 300, `{"jsonrpc":"2.0","id":1,"method":"stalled_wait","unused":`+text+`}`, request(1, "test_echo", text)); refusal != "" {
		t.Errorf("another gets %s", refusal)
	}
}

func TestBatchesThatWaitShutOutNoneOfTheirClientsOthers(t *testing.T) {
	t.Parallel()
	echo := request(1, "test_echo", `"`+strings.Repeat("a", 1000)+`"`)
	most := "[" + strings.Repeat(echo+",", 49)
	if refusal := refusalAmid(t, 0, most+request(1, "stalled_wait", "")+"]", most+echo+"]"); refusal != "" {
		t.Errorf("another gets %.200s", refusal)
	}
}

func batchOf(calls ...string) string { return "[" + strings.Join(calls, ",") + "]" }

func TestBatchesOfEveryShapeMakeWay(t *testing.T) {
	t.Parallel()
	echo, waits := request(1, "test_echo", `"`+strings.Repeat("a", 1000)+`"`), request(1, "stalled_wait", "")
	short, padded := request(1, "test_echo", `"a"`), request(1, "test_pad", "60000")
	times := func(n int, call string) string { return strings.Repeat(call+",", n-1) + call }
	for name, c := range map[string]struct{ waits, needNotWait string }{
		"more wait than run at once": {batchOf(times(40, waits), times(50, echo)), batchOf(times(90, echo))},
		"short calls":                {batchOf(waits, times(150, short)), batchOf(times(150, short))},
		"for a lone read":            {batchOf(waits, times(50, echo)), request(1, "test_echo", `"`+strings.Repeat("a", 100_000)+`"`)},
		"large answers":              {batchOf(padded, padded, waits), batchOf(padded, padded)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if refusal := refusalAmid(t, 0, c.waits, c.needNotWait); refusal != "" {
				t.Errorf("%s: another gets %.200s", name, refusal[strings.Index(refusal, `"error"`):])
			}
		})
	}
}

func TestABatchThatMakesWayKeepsItsOtherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, batches = 16 << 20, 100
		stall, p := make(stalled), effector{make(chan bool, batches)}
		s := newServer(t, cluster.Limits{HeldBytes: limit}, map[string]Send{
			"send": func(ctx context.Context, _ []gjson.Result, done func(Result, error)) {
				share.HandOver(ctx)
				go func() {
					<-stall
					done(raw("1"), ctx.Err())
				}()
			},
		})
		if err := errors.Join(s.api.Reads.RegisterName("stalled", stall), s.api.Reads.RegisterName("effect", p)); err != nil {
			t.Fatal(err)
		}
		waits := request(1, "stalled_wait", "")
		body := batchOf(request(1, "send", ""), request(1, "effect_make", `""`), waits, waits) + strings.Repeat(" ", 100_000)
		var posts sync.WaitGroup
		var replies [batches]string
		for i := range batches {
			posts.Go(func() { _, replies[i] = post(s, "/", body) })
			time.Sleep(100 * time.Millisecond)
		}
		if taken := limit - s.heldBytes.Free(); taken < limit/4 || taken > limit*2/5 {
			t.Errorf("one client's batches have %d bytes", taken)
		}
		close(stall)
		posts.Wait()
		for i, reply := range replies {
			codes := gjson.Get(reply, "#.error.code").Raw
			if gjson.Get(reply, "[0.result,1.result]").Raw != `[1,"events"]` || !<-p.settled || codes != "[]" && (i == 0 || codes != "[-32002,-32002]") {
				t.Fatalf("batch %d got %s", i, reply)
			}
		}
		if s.reads.Free() != s.limits.Reads || s.heldBytes.Free() != limit || s.heldReplyBytes.Free() != limit {
			t.Error("something is still counted")
		}
	})
}

// Were any of them to wait for each other, the fake clock would report a deadlock.
func TestBatchesThatEndEachOtherAllEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		s := newServer(t, cluster.Limits{HeldBytes: limit, Reads: 300}, nil)
		if err := s.api.Reads.RegisterName("slow", slowToEnd{}); err != nil {
			t.Fatal(err)
		}
		calls := []string{request(1, "test_pad", "20000"), request(1, "slow_wait", ""), request(1, "test_echo", `"`+strings.Repeat("a", 8000)+`"`)}
		var posts sync.WaitGroup
		for i := range 200 {
			posts.Go(func() {
				batch := slices.Repeat(calls, 1+i%20)
				if _, reply := post(s, "/", batchOf(batch...)); reply[0] == '[' && gjson.Get(reply, "#").Int() != int64(len(batch)) {
					t.Errorf("got %.200s", reply)
				}
			})
			time.Sleep(time.Duration(i%3) * 100 * time.Millisecond)
		}
		posts.Wait()
		if s.reads.Free() != s.limits.Reads || s.heldBytes.Free() != limit || s.heldReplyBytes.Free() != limit {
			t.Error("something is still counted")
		}
	})
}

// slowToEnd has a call that takes so long to make way that whoever waits for it may have to make way too.
type slowToEnd struct{}

func (slowToEnd) Wait(ctx context.Context) error {
	<-ctx.Done()
	time.Sleep(2 * lingerAge)
	return ctx.Err()
}
