package host_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestEveryRunIsMatchedAndNoneDiffers(t *testing.T) {
	if clocktest.Run(t, TestEveryRunIsMatchedAndNoneDiffers) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.KeepApart(0)                           // so each host runs every entry
	r.Censor(second).Settlements.Store(true) // so it has to ask other nodes
	r.Run(300)
	r.Check()
	for _, name := range []string{first, second, third} {
		r.Until(name+" has had a match for all that it ran", func() bool {
			ran := r.Metric(name, `weft_host_executed_total{verdict="committed"}`)
			return ran > 0 && r.Metric(name, "weft_host_settlements_compared_total")+r.Metric(name, "weft_host_second_runs_total") >= ran
		})
		if n := r.Metric(name, "weft_host_settlements_differing_total") + r.Metric(name, "weft_host_outvoted_total"); n != 0 {
			t.Errorf("%s found %v differences", name, n)
		}
	}
}
