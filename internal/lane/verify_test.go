package lane

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunsOutsideTheFairQueueTakeFewCoresAndFormNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offers, takes = 200, 10 * verifyWithin
		cores, began := make(spareCores, 4), time.Now()
		var runs atomic.Int64
		var all sync.WaitGroup
		for range offers {
			all.Go(func() {
				cores.try(func() {
					runs.Add(1)
					time.Sleep(takes)
				})
			})
		}
		all.Wait()
		if took := time.Since(began); runs.Load() != int64(cap(cores)) || took > takes {
			t.Errorf("%d of %d were run, and the last went on after %v", runs.Load(), offers, took)
		}
	})
}
