package host_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

func TestAHostLeavesASlowRelayAndCopiesNoPeer(t *testing.T) {
	if clocktest.Run(t, TestAHostLeavesASlowRelayAndCopiesNoPeer) {
		return
	}
	r := hosttest.NewWithRelay(t, 2, longRetention)
	r.Run(100)
	censor := r.Censor(third)
	r.Run(300)
	relays, adopted := r.Env(third).Network.Relays(), r.Metric(third, "weft_host_adopted_total")
	censor.Slow.Store(true)
	time.Sleep(3 * time.Second)
	for range 20 {
		saved := float64(r.Last())
		time.Sleep(time.Second)
		if stored := r.Metric(third, "weft_host_stored"); stored < saved {
			t.Fatalf("it has stored up to %v, and %v was saved a second ago", stored, saved)
		}
	}
	if copied := r.Metric(third, "weft_host_adopted_total") - adopted; copied > 0 {
		t.Errorf("it has copied %v results", copied)
	}
	censor.Slow.Store(false)
	time.Sleep(20 * time.Second)
	r.Until("it is back at its own relay", func() bool { return peers.FirstHealthy(relays) == relays[0] })
	r.Check()
}
