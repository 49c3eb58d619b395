package sequencer

import (
	"testing"
	"time"
)

func TestRequestsGatherOnlyUnderLoad(t *testing.T) {
	var g gathering
	var stamp time.Duration
	started := time.Now()
	for _, c := range []struct {
		bytesEachMs       int
		idle, uncommitted time.Duration
	}{{2 << 10, 0, leastGap}, {1 << 20, mostGap, mostGap}, {2 << 10, 0, leastGap}} {
		for range 200 {
			stamp += time.Millisecond
			g.note(started.Add(stamp), stamp, c.bytesEachMs)
		}
		if now := started.Add(stamp); g.wait(now, false) != c.idle || g.wait(now, true) != c.uncommitted {
			t.Errorf("at %d bytes a millisecond, requests wait %v, or %v behind a proposal", c.bytesEachMs, g.wait(now, false), g.wait(now, true))
		}
	}
}
