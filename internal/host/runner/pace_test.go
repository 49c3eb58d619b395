package runner

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// lagWhenTooSlow runs a log of 100 entries a millisecond. It returns the runner's lag when it is first found too slow, or 0.
func lagWhenTooSlow(perMs entry.Position, pause time.Duration) time.Duration {
	var pace Pace
	var begun, end entry.Position
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if end += 100; now > time.Second && now < time.Second+pause {
			continue
		}
		if now%(25*time.Millisecond) == 0 && pace.IsTooSlow(now, begun, end) {
			return time.Duration(end-begun) * time.Millisecond / 100
		}
		begun = min(begun+perMs, end)
	}
	return 0
}

func TestASlowRunnerIsFoundEarlyAndAPausedOneIsNot(t *testing.T) {
	for _, perMs := range []entry.Position{50, 80, 95} {
		if lag := lagWhenTooSlow(perMs, 0); lag == 0 || lag > 3*slowLap {
			t.Errorf("a runner with %d%% of the speed was found at a lag of %v", perMs, lag)
		}
	}
	for _, pause := range []time.Duration{0, 150 * time.Millisecond, 800 * time.Millisecond} {
		if lag := lagWhenTooSlow(200, pause); lag != 0 {
			t.Errorf("a quick runner was found too slow after a pause of %v", pause)
		}
	}
}
