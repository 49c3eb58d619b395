package submit_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestASendReachesTheLogOnlyOnceItsLatchIsOpen(t *testing.T) {
	if clocktest.Run(t, TestASendReachesTheLogOnlyOnceItsLatchIsOpen) {
		return
	}
	p, _, env := startPair(t)
	check := func(raw []byte, shutFor time.Duration, forwarded int) {
		t.Helper()
		latch, answers := new(txpool.Latch), make(chan txpool.Result, 1)
		p.ReceiveLatched(t.Context(), raw, time.Minute, entry.Deadline{}, latch, func(r txpool.Result, _ error) { answers <- r })
		time.Sleep(shutFor)
		end, err := env.Network.Latest(t.Context())
		latch.Open()
		if result := <-answers; err != nil || result.Place.Position <= end.Position || p.Forwarded() != forwarded {
			t.Errorf("after %v the log ended at %+v (%v). It ran at %d, and %d were forwarded", shutFor, end, err, result.Place.Position, p.Forwarded())
		}
	}
	check(call(addressIn(0), nil), 3*time.Second, 0)
	p.Starve(t.Context())
	check(forwardedCall(t, p, 0), 3*time.Second, 0)
	check(forwardedCall(t, p, 0), 50*time.Millisecond, 1)
}
