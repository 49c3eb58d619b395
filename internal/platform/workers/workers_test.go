package workers

import (
	"sync"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, func(t *testing.T) {
		defer dismissAll()
		together(3 * maxIdle)
		if synctest.Wait(); idlers() != maxIdle {
			t.Errorf("%d goroutines stayed", idlers())
		}
		if n := together(3 * maxIdle); n != 0 {
			t.Errorf("%d idle goroutines were not used", n)
		}
	})
}

func TestWorkGoesOnWhileHandsAreDismissed(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		defer dismissAll()
		var all sync.WaitGroup
		for range 10_000 {
			all.Add(1)
			Go(all.Done)
			Dismiss()
		}
		all.Wait()
	})
}

// dismissAll first lets each goroutine that is ending become idle, so that none is left to the next test.
func dismissAll() {
	synctest.Wait()
	Dismiss()
}
