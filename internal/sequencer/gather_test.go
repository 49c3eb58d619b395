package sequencer

import (
	"testing"
	"time"
)

func TestOnlyASubmitThatIsDueWakesTheLoop(t *testing.T) {
	in := inbox{filled: make(chan struct{}, 1), open: true}
	in.gather(time.Now().Add(time.Hour))
	if err := in.addSubmit(submit{}); err != nil || len(in.filled) > 0 || !in.waiting() {
		t.Fatalf("a submit that must gather got %v, and left %d wake-ups", err, len(in.filled))
	}
	in.gather(time.Now())
	if err := in.addSubmit(submit{}); err != nil || len(in.filled) == 0 {
		t.Fatalf("a submit that is due got %v, and no wake-up", err)
	}
}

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
