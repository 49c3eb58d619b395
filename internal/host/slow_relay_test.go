package host_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/protocol"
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
	r.StopQuestioning(third)
	r.Run(300)
	relays, adopted := r.Env(third).Network.Relays(), r.Metric(third, "weft_host_adopted_total")
	censor.Delay(1200 * time.Millisecond) // just within its patience with a quiet relay
	time.Sleep(3 * time.Second)
	for range 10 {
		saved := float64(r.Last())
		time.Sleep(time.Second)
		if stored := r.Metric(third, "weft_host_stored"); stored < saved {
			t.Fatalf("it has stored up to %v, and %v was saved a second ago", stored, saved)
		}
	}
	if copied := r.Metric(third, "weft_host_adopted_total") - adopted; copied > 0 {
		t.Errorf("it has copied %v results", copied)
	}
	censor.Delay(0)
	r.Rest()
	time.Sleep(40 * time.Second)
	if peers.FirstHealthy(relays) != relays[0] {
		t.Error("it is not back at its own relay")
	}
	r.Check()
}

func TestAHostCopiesNoPeerSoonWhileEveryRelayIsLate(t *testing.T) {
	if clocktest.Run(t, TestAHostCopiesNoPeerSoonWhileEveryRelayIsLate) {
		return
	}
	r, censor := hosttest.New(t, 2, longRetention), new(hosttest.Censor)
	r.StopQuestioning(third)
	relay := r.LaunchBehind(third, censor)
	r.Ready(third)
	r.Run(300)
	adopted := r.Metric(third, "weft_host_adopted_total")
	protocol.Lateness.Handle(relay, func(context.Context, *protocol.None) (*protocol.LatenessReply, error) {
		return &protocol.LatenessReply{Micros: time.Second.Microseconds()}, nil
	})
	censor.Delay(2 * time.Second)
	time.Sleep(10 * time.Second)
	if copied := r.Metric(third, "weft_host_adopted_total") - adopted; copied > 0 {
		t.Errorf("it has copied %v results", copied)
	}
	censor.Delay(0)
	r.Check()
}
