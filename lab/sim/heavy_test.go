package sim

import (
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/lab/known"
)

// One run in eight has a wrong value, on a contract that gets 500 calls a second. TestWrongPredictionsAreHarmless
// does the same on real processes, where a bound on waits would depend on the machine.
func TestWrongPredictionsCostLittleTime(t *testing.T) {
	t.Parallel()
	const every, lasts, allowed = 2 * ms, 3 * time.Second, time.Second
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, most, left := scripted(seed, healthy), 0, 0
			w.cores, w.gasTime, w.waiting, w.mispredictions = 4, 10*time.Nanosecond, 100_000, 1.0/8
			w.script = func() {
				w.clients.planSteady(time.Second, time.Second+lasts, every, w.clients.mix.stir)
				for at := time.Second; at < time.Second+lasts+allowed; at += 10 * ms {
					w.schedule(at, func() { left = w.backlog(); most = max(most, left) })
				}
			}
			if err := w.run().Err; err != nil {
				t.Fatal(err)
			}
			if t.Logf("up to %d waited, and %d at the end", most, left); most > int(allowed/every) || left > 0 {
				t.Errorf("that is more than the work of %v", allowed)
			}
		})
	}
}

// To run each call once would take the one core about 14 of the 24 s that it has.
func TestAFloodOfCallsWithThousandsOfLogsEnds(t *testing.T) {
	known.Bug(t, 288).FailsWith("no progress: .* is still at work")
	w := scripted(3, healthy)
	w.cores, w.gasTime, w.waiting = 1, 100*time.Nanosecond, 100_000
	w.script = func() { w.clients.planSteady(time.Second, 1080*ms, ms, shout) }
	if err := w.run().Err; err != nil {
		t.Fatal(err)
	}
}
