package txpool_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
)

func TestABacklogWaitsForTheQuotaOfGasThatWentUnused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{})
		g := n.gateways[0]
		g.meter = quota.NewMeter(cluster.Quota{GasPerSecond: 1_000_000, StateBytes: cluster.Unlimited})
		pass := func(d time.Duration) {
			n.pass(d)
			time.Sleep(d) // for the meter
		}
		send := func() *submission {
			return g.takeFrom(keyless, n.newAccount().withGas(21_000, new(addressIn(1, n.newName())), nil))
		}
		var all []*submission
		for n.now < 70*time.Second { // at 42% of the quota
			n.down[1] = n.now > time.Second && n.now < 11*time.Second
			all = append(all, send())
			pass(50 * ms)
		}
		for _, s := range all {
			s.runs(promptly)
		}

		for range 200 {
			all = append(all, send())
		}
		if pass(time.Second); !slices.ContainsFunc(all, func(s *submission) bool { return s.refusal() != nil }) {
			t.Error("a burst of four times the quota got no refusal afterwards")
		}
	})
}
