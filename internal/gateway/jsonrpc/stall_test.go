package jsonrpc

import (
	"testing"
	"testing/synctest"
	"time"
)

// Other gateways give up on this one after half a second, and may then refuse a copy of what lies in its sockets.
func TestARequestThatIsReadAfterAStallMayBeAsOldAsThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Server)
		expect := func(afterMs, wantMs int64) {
			t.Helper()
			time.Sleep(time.Duration(afterMs) * time.Millisecond)
			if got := s.newExchange("client", nil, nil).unread; got.Milliseconds() != wantMs {
				t.Errorf("it has lain unread for %v, want %d ms", got, wantMs)
			}
			s.pauses.Pulse(time.Now())
		}
		expect(0, 0)
		expect(500, 0)
		expect(600, 600)
		expect(250, 850)
		expect(700, 700) // stalls don't add up
		expect(500, 1200)
		expect(500, 0)
		expect(3000, 3000)
		expect(600, 3600) // but a pause lasts
	})
}
