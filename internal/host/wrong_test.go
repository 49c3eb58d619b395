package host_test

import (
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
