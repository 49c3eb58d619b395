package lane

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/workers"
)

// With more than mostCores, the loop's own part of the work would be the limit.
const mostCores = 6

// cores are a lane's serial.Cores: half of the process's. The runs after ordering need as many.
type cores struct{ lapAt []time.Duration }

// newCores returns nil if there are too few.
func newCores() serial.Cores {
	if n := min(runtime.GOMAXPROCS(0)/2, mostCores); n > 1 {
		return &cores{make([]time.Duration, n)}
	}
	return nil
}

func (c *cores) Count() int { return len(c.lapAt) }

// Each does not wait for a core that has been slow to wake. That one finds nothing left to do.
func (c *cores) Each(n int, do func(core, i int)) {
	var taken atomic.Int64
	var open sync.WaitGroup
	open.Add(n)
	work := func(core int) {
		for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
			do(core, i)
			open.Done()
		}
	}
	taken.Store(1) // the first is the largest, and begins at once
	for core := 1; core < min(c.Count(), n); core++ {
		workers.Go(func() { work(core) })
	}
	do(0, 0)
	open.Done()
	work(0)
	open.Wait()
}

func (c *cores) Lap(core int, _ uint64) time.Duration {
	before := c.lapAt[core]
	c.lapAt[core] = loop.Now()
	return c.lapAt[core] - before
}
