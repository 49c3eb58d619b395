package host_test

import (
	"testing"

	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/host/hosttest"
)

func TestAnEntryWhoseLeadIsSilentIsRunByTheOtherParticipant(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	// The first host of a group never stands by, so it adopts from the lead or from nobody.
	adopted := func() float64 {
		return r.Metric(first, "weft_host_from_lead_total") + r.Metric("host-1-0", "weft_host_from_lead_total")
	}
	r.Until("outcomes are adopted", func() bool { return adopted() >= 20 })

	for _, n := range r.File.WithRole(cluster.Host) {
		for _, m := range r.Env(n.Name).Network.Hosts(entry.Group(1) - n.Group) {
			m.Peer.Close()
		}
	}
	r.Run(100)
	before := adopted()
	r.Run(200)
	r.Check() // each group has counted every entry once, those that the other led too
	if after := adopted(); after != before {
		t.Errorf("%v outcomes came from a lead that could not be heard", after-before)
	}
}
