package host_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
)

func TestEverySettlementIsComparedAndNoneDiffers(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	r.Censor(second).Settlements.Store(true) // so it has to look them all up
	adoptedAtStart := map[string]float64{second: r.Metric(second, "weft_host_adopted_total")}
	r.Run(300)
	r.Check()
	for _, name := range []string{first, second, third} {
		r.Until(name+" has compared all that it ran", func() bool {
			ran := r.Metric(name, `weft_host_executed_total{verdict="committed"}`) + r.Metric(name, `weft_host_executed_total{verdict="void"}`)
			// If it was slow and took a replica's results, it dropped what it had yet to compare.
			return r.Metric(name, "weft_host_settlements_compared_total") == ran || r.Metric(name, "weft_host_adopted_total") > adoptedAtStart[name]
		})
		if n := r.Metric(name, "weft_host_settlements_differing_total"); n != 0 {
			t.Errorf("%s found %v differences", name, n)
		}
	}
}
