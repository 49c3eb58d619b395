package host_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
)

// The host has stored a wrong result, under a right checksum. While its replicas are away nothing can show that, and the group must go on without them.
func TestAHostThatHasComputedWronglyIsPutRightOnceItsReplicasAreBack(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plant(t, r, first)
	r.Rest() // what the host answers while it is alone may be wrong: that is the limit
	r.Stop(second)
	r.Stop(third)
	r.StartHost(first)
	r.Ready(first)
	r.StartHost(second)
	r.StartHost(third)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}

// If the replica that is behind copied the wrong result, the two would outvote the replica that is right.
func TestAReplicaThatCatchesUpCopiesNoResultThatOnlyOneHostHasComputed(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	expectMore(r, third, "accepted", 10)
	r.Stop(third)
	stopped := float64(r.Last())
	r.Until("the runner is further", func() bool { return r.Metric(first, "weft_host_stored") > stopped })
	plant(t, r, first)
	r.Rest()
	r.Stop(second)
	r.StartHost(first)
	r.Ready(first)
	r.StartHost(third)
	r.Until("the two have compared", func() bool {
		if r.Metric(third, "weft_host_adopted_total")+r.Metric(third, "weft_host_snapshots_copied_total") > 0 {
			t.Fatal("the replica has copied results that nothing had confirmed")
		}
		return strings.Contains(r.Env(third).NotReady(), "no majority")
	})
	r.StartHost(second)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}
