package workers

import (
	"runtime"
	"testing"
	"time"
)

func TestCoresFollowTheLoad(t *testing.T) {
	g := governor{share: 2, most: 8, needed: 2}
	for _, step := range []struct {
		what  string
		load  float64
		lasts time.Duration
		want  int
	}{
		{"quiet", 0.05, 3 * time.Second, 1},
		{"one batch", 0.7, soonestReview, 1},
		{"a few batches", 0.7, 4 * soonestReview, 2},
		{"quiet after them", 0.05, 3 * time.Second, 1},
		{"a burst", 0.9, soonestReview, 4},
		{"busy", 1.1, 2 * time.Second, 5},
		{"less busy", 0.6, 5 * time.Second, 5},
		{"beyond the machine", 7, time.Second, 8},
		{"a short stall", 0, time.Second, 8},
		{"quiet again", 0.05, 3 * time.Second, 1},
	} {
		for range step.lasts / soonestReview {
			g.observe(time.Duration(step.load*float64(soonestReview)), soonestReview)
		}
		if got := g.wanted(); got != step.want {
			t.Fatalf("%s: %d cores, not %d", step.what, got, step.want)
		}
	}
}

func TestAnIdleProcessKeepsOneCoreUnlessOneIsSpared(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	awaitOne := func() {
		for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != 1; time.Sleep(soonestReview) {
			if time.Now().After(deadline) {
				t.Fatalf("it still has %d cores", runtime.GOMAXPROCS(0))
			}
		}
	}
	Govern(t.Context(), 3)
	awaitOne()
	Spare()
	time.Sleep(soonestReview)
	if Review(); runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("with a core spared it has %d", runtime.GOMAXPROCS(0))
	}
	EndSpare()
	awaitOne()
}
