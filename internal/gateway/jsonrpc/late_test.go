package jsonrpc

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/peers"
)

type slowPledge struct{ check, finish time.Duration }

func (p slowPledge) Check() error  { time.Sleep(p.check); return nil }
func (p slowPledge) Finish() error { time.Sleep(p.finish); return nil }
func (slowPledge) Settle(bool)     {}

func TestAPledgeLapsesOnceItsClientMayHaveGivenUp(t *testing.T) {
	for _, c := range []struct {
		call, check, write, finish time.Duration // in seconds
		begun, finished            bool
	}{
		{call: 7, finish: 1, begun: true, finished: true},
		{call: 9},
		{call: 7, check: 2},
		{call: 7, finish: 3, begun: true},
		{write: 25, begun: true, finished: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ps := pledges{patience: 9 * time.Second, arrived: time.Now(), byCall: map[int]heldPledge{0: {slowPledge{c.check * time.Second, c.finish * time.Second}, "1"}}}
			time.Sleep(c.call * time.Second)
			begun := len(ps.drop()) == 0
			time.Sleep(c.write * time.Second)
			if finished := begun && ps.hold(); begun != c.begun || finished != c.finished {
				t.Errorf("%+v: begun is %v, and finished %v", c, begun, finished)
			}
		})
	}
}

func TestARequestThatIsReadAfterAPauseMayBeAsOldAsThat(t *testing.T) {
	var p pauses
	at := func(ms int64) time.Time { return time.UnixMilli(1e9 + ms) }
	expect := func(read, want int64) {
		t.Helper()
		if got := p.arrival(at(read)); !got.Equal(at(want)) {
			t.Errorf("one that is read at %d ms has come at %v, want %d ms", read, got.Sub(at(0)), want)
		}
	}
	p.pulse(at(0))
	expect(200, 200)
	expect(15_000, 0) // before the next pulse
	p.pulse(at(15_000))
	p.pulse(at(15_250))
	expect(15_300, 0)
	expect(16_100, 16_100)
}

type failing map[string]error

func (f failing) Read(name string) error { return f[name] }

func TestAReadThatGaveUpOnOtherNodesSaysThatItTimedOut(t *testing.T) {
	s, failures := newServer(t, cluster.Limits{}, nil), failing{
		"leader":  fmt.Errorf("no sequencer leads: %w", context.DeadlineExceeded),
		"history": errors.New("pruned: " + peers.HistoryAway),
		"other":   errors.New("header not found"),
		"coded":   Errorf(3, "execution reverted: %v", context.DeadlineExceeded),
	}
	if err := s.api.Reads.RegisterName("failing", failures); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"leader": "-32002 request timed out: ", "history": "-32002 request timed out: ", "other": "-32000 ", "coded": "3 "} {
		_, reply := post(s, "/", request(1, "failing_read", `"`+name+`"`))
		if got := gjson.Get(reply, "error.code").Raw + " " + gjson.Get(reply, "error.message").Str; got != want+failures[name].Error() {
			t.Errorf("%s: %s", name, reply)
		}
	}
}
