package host_test

import (
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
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

func TestVerifySaysWhichOfTwoReplicasIsWrong(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(third)
	plant(t, r, first)
	r.StartHost(first)
	for _, name := range replicas[:2] {
		r.Until(name+" stops answering", func() bool { return strings.Contains(r.Env(name).NotReady(), "no majority") })
	}
	operator := r.Dial(certs.Operator)
	operator.SetNodes(slices.DeleteFunc(slices.Clone(r.File.Nodes), func(n cluster.Node) bool { return n.Name == third }))
	audit, err := verify.Network(t.Context(), r.File, operator)
	noError(t, err)
	if found := strings.Join(audit.Mismatches.First, "\n"); !strings.Contains(found, first+" has 0xba0d") || strings.Contains(found, second+" has") {
		t.Errorf("%s has a wrong value, but verify finds:\n%s", first, found)
	}
	if _, err := protocol.Outcomes.Call(t.Context(), r.Dial(third).Member(first).Peer, &protocol.OutcomesRequest{}); err == nil {
		t.Error("a disputed host gives its results to another host")
	}
}
