package host_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestEverySettlementIsComparedAndNoneDiffers(t *testing.T) {
	if clocktest.Run(t, TestEverySettlementIsComparedAndNoneDiffers) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.KeepApart(0)                           // a host that turns to a replica drops what it has yet to compare
	r.Censor(second).Settlements.Store(true) // so it has to look them all up
	r.Run(300)
	r.Check()
	for _, name := range []string{first, second, third} {
		r.Until(name+" has compared all that it ran", func() bool {
			ran := r.Metric(name, `weft_host_executed_total{verdict="committed"}`) + r.Metric(name, `weft_host_executed_total{verdict="void"}`)
			return ran > 0 && r.Metric(name, "weft_host_settlements_compared_total") == ran
		})
		if n := r.Metric(name, "weft_host_settlements_differing_total"); n != 0 {
			t.Errorf("%s found %v differences", name, n)
		}
	}
}
