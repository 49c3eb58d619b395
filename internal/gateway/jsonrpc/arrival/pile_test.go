package arrival

import (
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
)

// A pileBench has one socket, on a fake clock.
type pileBench struct {
	pauses Pauses
	now    time.Time
	*Pile
}

func newPileBench() *pileBench {
	b := &pileBench{now: time.Unix(1e6, 0)}
	b.pauses.Pulse(b.now)
	b.Pile = NewPile(&b.pauses, b.now)
	return b
}

func (b *pileBench) run(ms int) {
	for end := b.now.Add(time.Duration(ms) * time.Millisecond); b.now.Before(end); b.pauses.Pulse(b.now) {
		b.now = b.now.Add(min(PulseEvery, end.Sub(b.now)))
	}
}

func (b *pileBench) freeze(ms int) {
	b.now = b.now.Add(time.Duration(ms) * time.Millisecond)
	b.pauses.Pulse(b.now)
}

func (b *pileBench) age() int { return int(b.now.Sub(b.Since).Milliseconds()) }

func TestASocketsRequestsAreAsOldAsAPauseUntilItsPileIsRead(t *testing.T) {
	// The gateway is frozen, between reads or in one. Or it runs, and its reader waits in one read, or reads every 250 ms:
	// from a crowded socket, all that the socket holds, or a quarter of that.
	type step struct {
		what string
		ms   int
	}
	for name, c := range map[string]struct {
		steps []step
		age   int // of the request that was read last, in ms
	}{
		"no pause":                      {[]step{{"idle", 30_000}}, 0},
		"a pile with no pause":          {[]step{{"idle", 30_000}, {"crowded", 12_000}}, 12_000},
		"a pile":                        {[]step{{"frozen", 11_000}, {"crowded", 4000}}, 15_000},
		"a pile that takes an hour":     {[]step{{"frozen", 11_000}, {"crowded", 3_600_000}}, 3_611_000},
		"a pile that comes in parts":    {[]step{{"frozen", 11_000}, {"crowded", 2000}, {"idle", 750}, {"crowded", 2000}, {"idle", 750}}, 16_500},
		"a pile that has been read":     {[]step{{"frozen", 11_000}, {"crowded", 4000}, {"idle", 1000}}, 0},
		"a stall near a pile's end":     {[]step{{"frozen", 11_000}, {"crowded", 4000}, {"quarter", 5000}, {"all", 250}, {"crowded", 250}}, 20_500},
		"the end of a pile":             {[]step{{"frozen", 11_000}, {"crowded", 4000}, {"all", 250}, {"quarter", 1750}}, 17_000},
		"an idle socket":                {[]step{{"frozen", 11_000}, {"idle", 1000}}, 0},
		"a reader that wakes late":      {[]step{{"idle", 5000}, {"frozen in a read", 11_000}}, 13_000},
		"the request after that":        {[]step{{"frozen in a read", 11_000}, {"idle", 1000}}, 0},
		"a steady client":               {[]step{{"frozen", 11_000}, {"idle", 500}, {"all", 250}, {"idle", 500}}, 0},
		"a client that sends in bursts": {[]step{{"crowded", 250}, {"idle", 500}, {"crowded", 250}, {"idle", 500}}, 0},
		"a socket that is never dry":    {[]step{{"frozen", 11_000}, {"all", 20_000}}, 250},
		"one that is a second behind":   {[]step{{"frozen", 11_000}, {"quarter", 20_750}}, 1750},
		"a new socket":                  {[]step{{"frozen", 11_000}, {"crowded", 2000}, {"opened", 0}}, 0},
		"a second pause in a pile":      {[]step{{"frozen", 11_000}, {"crowded", 2000}, {"frozen", 3000}, {"crowded", 2000}}, 18_000},
		"a second pause after one":      {[]step{{"frozen", 11_000}, {"crowded", 2000}, {"idle", 2000}, {"frozen", 3000}, {"crowded", 2000}}, 5000},
	} {
		b := newPileBench()
		for _, s := range c.steps {
			switch from := b.now; s.what {
			case "opened":
				b.Pile = NewPile(&b.pauses, b.now)
			case "frozen":
				b.freeze(s.ms)
			case "frozen in a read":
				b.freeze(s.ms)
				b.run(2000)
				b.NoteRead(from, b.now, tcpinfo.Unread{}, 100)
			case "idle":
				b.run(s.ms)
				b.NoteRead(from, b.now, tcpinfo.Unread{}, 100)
			default:
				for range s.ms / 250 {
					b.run(250)
					b.NoteRead(b.now, b.now, map[string]tcpinfo.Unread{"crowded": {Bytes: 1 << 20, Crowded: true}, "all": {Bytes: 100, Crowded: false}, "quarter": {Bytes: 400, Crowded: false}}[s.what], 100)
				}
			}
		}
		if got := b.age(); got != c.age {
			t.Errorf("%s: a request is taken to be %d ms old, want %d", name, got, c.age)
		}
	}
}
