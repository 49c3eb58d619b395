package workers

import (
	"sync"
	"testing"
	"time"
)

func idlers() int {
	idle.Lock()
	defer idle.Unlock()
	return len(idle.hands)
}

// together runs n functions, none of which ends before all have begun, and returns how many goroutines were idle then.
func together(n int) (idleMeanwhile int) {
	var begun, ended sync.WaitGroup
	release := make(chan struct{})
	begun.Add(n)
	ended.Add(n)
	for range n {
		Go(func() {
			defer ended.Done()
			begun.Done()
			<-release
		})
	}
	begun.Wait()
	idleMeanwhile = idlers()
	close(release)
	ended.Wait()
	return idleMeanwhile
}

func TestGoSetsNoLimitAndKeepsSomeGoroutinesForLater(t *testing.T) {
	together(3 * maxIdle)
	for deadline := time.Now().Add(time.Minute); idlers() < maxIdle; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d goroutines stayed", idlers())
		}
	}
	if n := idlers(); n > maxIdle {
		t.Errorf("%d goroutines stayed", n)
	}
	// Those of the first lot that are still ending may fill some places again.
	if n := together(3 * maxIdle); n == maxIdle {
		t.Error("no idle goroutine was used")
	}
}

func TestWorkGoesOnWhileHandsAreDismissed(t *testing.T) {
	var all sync.WaitGroup
	for range 10_000 {
		all.Add(1)
		Go(all.Done)
		Dismiss()
	}
	all.Wait()
}
