package host_test

import (
	"testing"
	"time"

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
		if n := r.Metric(name, "weft_host_settlements_differing_total") + r.Metric(name, "weft_host_outvoted_total") + r.Metric(name, "weft_host_contradictions_total"); n != 0 {
			t.Errorf("%s found %v differences", name, n)
		}
	}
}

// Nobody waits for these entries, and all are settled. So no second run can come first, and the counts must be equal.
func TestEverySettlementIsComparedAndNoneDiffers(t *testing.T) {
	if clocktest.Run(t, TestEverySettlementIsComparedAndNoneDiffers) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Stop(first)
	r.Run(300)
	restartAlone(r, new(hosttest.Censor))
	count := func(metric string) float64 { return r.Metric(first, "weft_host_"+metric) }
	r.Until("it has stored every entry", func() bool { return count("stored") >= float64(r.Last()) })
	time.Sleep(2 * time.Second) // in which it adds up its counts
	ran, compared := count(`executed_total{verdict="committed"}`)+count(`executed_total{verdict="void"}`), count("settlements_compared_total")
	if differing, asked := count("settlements_differing_total"), count("second_runs_total"); ran < 100 || compared != ran || differing+asked > 0 {
		t.Errorf("of %v runs it compared %v, of which %v differed, and it asked for %v second runs", ran, compared, differing, asked)
	}
}

// restartAlone starts the first host once all is settled, and without replicas whose results it could take.
func restartAlone(r *hosttest.Rig, censor *hosttest.Censor) {
	r.Rest()
	time.Sleep(time.Second)
	r.Stop(second)
	r.Stop(third)
	r.LaunchBehind(first, censor)
}

// The host's counter is wrong, and nothing else shows it that: its replicas are away, and it can't compare its store with the log.
func TestAHostRaisesTheAlarmIfASettledInputDiffersFromItsStore(t *testing.T) {
	if clocktest.Run(t, TestAHostRaisesTheAlarmIfASettledInputDiffersFromItsStore) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	plant(t, r, first)
	restartAlone(r, hosttest.WithoutEntries())
	expectCounted(r, first, "contradictions")
}
