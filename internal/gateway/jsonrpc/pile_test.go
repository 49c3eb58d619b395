package jsonrpc

import (
	"testing"
	"time"

	"weft.dev/weft/lab/known"
)

func TestASocketsRequestsAreAsOldAsAPauseUntilItsPileIsRead(t *testing.T) {
	type step struct {
		what string // the gateway is frozen; or it runs, and the socket's reader is busy or idle; or the socket is opened
		ms   int
	}
	for name, c := range map[string]struct {
		steps []step
		age   int // of the request that is read next, in ms
	}{
		"no pause":                   {[]step{{"busy", 5000}}, 0},
		"a pile":                     {[]step{{"frozen", 11_000}, {"busy", 4000}}, 15_000},
		"a pile that comes in parts": {[]step{{"frozen", 11_000}, {"busy", 2000}, {"idle", 250}, {"busy", 2000}}, 15_250},
		"a pile that has been read":  {[]step{{"frozen", 11_000}, {"busy", 4000}, {"idle", 1000}}, 0},
		"an idle socket":             {[]step{{"frozen", 11_000}, {"idle", 1000}}, 0},
		"a steady client":            {[]step{{"frozen", 11_000}, {"idle", 500}, {"busy", 250}, {"idle", 500}}, 0},
		"a socket that is never dry": {[]step{{"frozen", 11_000}, {"busy", 20_000}}, 0},
		"a new socket":               {[]step{{"frozen", 11_000}, {"busy", 2000}, {"opened", 0}}, 0},
		"a second pause in a pile":   {[]step{{"frozen", 11_000}, {"busy", 2000}, {"frozen", 3000}, {"busy", 2000}}, 18_000},
		"a second pause after one":   {[]step{{"frozen", 11_000}, {"busy", 2000}, {"idle", 2000}, {"frozen", 3000}, {"busy", 2000}}, 5000},
	} {
		var p pauses
		now := time.Unix(1e6, 0)
		p.pulse(now)
		socket, reading := newPile(&p, now), time.Time{}
		endRead := func() {
			if !reading.IsZero() {
				socket.read(reading, now)
			}
			reading = time.Time{}
		}
		for _, s := range c.steps {
			end, gap := now.Add(time.Duration(s.ms)*time.Millisecond), pulseEvery
			if s.what == "frozen" {
				gap = end.Sub(now)
			}
			switch {
			case s.what == "opened":
				socket = newPile(&p, now)
			case s.what == "busy":
				endRead()
			case reading.IsZero():
				reading = now
			}
			for now.Before(end) {
				now = now.Add(gap)
				p.pulse(now)
			}
		}
		endRead()
		if got := now.Sub(socket.arrival(now)).Milliseconds(); got != int64(c.age) {
			t.Errorf("%s: a request is taken to be %d ms old, want %d", name, got, c.age)
		}
	}
}

func TestAPileThatTakesVeryLongToReadIsStillAsOldAsItsPause(t *testing.T) {
	known.Bug(t, 268)
	var p pauses
	frozen := time.Unix(1e6, 0)
	p.pulse(frozen)
	socket, now := newPile(&p, frozen), frozen.Add(11*time.Second)
	for end := now.Add(longestPile); now.Before(end); now = now.Add(pulseEvery) {
		p.pulse(now)
	}
	if got := socket.arrival(now); !got.Equal(frozen) {
		t.Errorf("its last request is taken to have come %v after the pause began", got.Sub(frozen))
	}
}
