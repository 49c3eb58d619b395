package jsonrpc

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/peers"
)

type slowEffect struct{ check, finish time.Duration }

func (p slowEffect) Check() error  { time.Sleep(p.check); return nil }
func (p slowEffect) Finish() error { time.Sleep(p.finish); return nil }
func (slowEffect) Settle(bool)     {}

func TestAnEffectLapsesOnceItsClientMayHaveGivenUp(t *testing.T) {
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
			es := effects{pauses: new(arrival.Pauses), patience: 9 * time.Second, arrived: time.Now(), byCall: map[int]heldEffect{0: {slowEffect{c.check * time.Second, c.finish * time.Second}, "1"}}}
			time.Sleep(c.call * time.Second)
			begun := len(es.drop()) == 0
			time.Sleep(c.write * time.Second)
			if finished := begun && es.hold(); begun != c.begun || finished != c.finished {
				t.Errorf("%+v: begun is %v, and finished %v", c, begun, finished)
			}
		})
	}
}

func TestARequestThatIsReadAfterAPauseMayBeAsOldAsThat(t *testing.T) {
	var p arrival.Pauses
	at := func(ms int64) time.Time { return time.UnixMilli(1e9 + ms) }
	expect := func(read, want int64) {
		t.Helper()
		if got := p.Earliest(at(read)); !got.Equal(at(want)) {
			t.Errorf("one that is read at %d ms has come at %v, want %d ms", read, got.Sub(at(0)), want)
		}
	}
	p.Pulse(at(0))
	expect(200, 200)
	expect(15_000, 0) // before the next pulse
	p.Pulse(at(15_000))
	p.Pulse(at(15_250))
	expect(15_300, 0)
	expect(16_100, 16_100)
}

func TestPausesInQuickSuccessionAreOne(t *testing.T) {
	var p arrival.Pauses
	at := func(ms int64) time.Time { return time.UnixMilli(1e9 + ms) }
	p.Pulse(at(0))
	p.Pulse(at(8_000))
	beforePulse := p.Earliest(at(12_000))
	p.Pulse(at(12_000))
	if afterPulse := p.Earliest(at(12_100)); !beforePulse.Equal(at(0)) || !afterPulse.Equal(at(0)) {
		t.Errorf("requests are taken to have come at %v and %v", beforePulse.Sub(at(0)), afterPulse.Sub(at(0)))
	}
	p.Pulse(at(13_000))
	p.Pulse(at(16_000))
	if got := p.Earliest(at(16_100)); !got.Equal(at(13_000)) {
		t.Errorf("after a pause of its own, a request is taken to have come at %v", got.Sub(at(0)))
	}
}

func TestAnEffectLapsesIfItsGatewayFreezesWhileItWritesTheReply(t *testing.T) {
	for _, c := range []struct {
		before, frozen, running time.Duration // in seconds: a pause before the request, and then two parts of the write
		finished                bool
	}{
		{frozen: 12},
		{frozen: 12, running: 2},
		{frozen: 7, running: 4},
		{frozen: 3, running: 2, finished: true},
		{before: 12, running: 25, finished: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p arrival.Pauses
			run := func(seconds time.Duration) {
				for range seconds * time.Second / arrival.PulseEvery {
					p.Pulse(time.Now())
					time.Sleep(arrival.PulseEvery)
				}
			}
			run(1)
			time.Sleep(c.before * time.Second)
			run(2)
			es := effects{pauses: &p, patience: 9 * time.Second, arrived: p.Earliest(time.Now()), byCall: map[int]heldEffect{0: {slowEffect{}, "1"}}}
			if len(es.drop()) > 0 {
				t.Fatalf("%+v: the reply was not begun", c)
			}
			time.Sleep(c.frozen * time.Second)
			run(c.running)
			if finished := es.hold(); finished != c.finished {
				t.Errorf("%+v: finished is %v", c, finished)
			}
		})
	}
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
