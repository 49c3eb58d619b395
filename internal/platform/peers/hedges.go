package peers

import (
	"sync/atomic"
	"time"
)

// Asking a second node finds out that the first is slow or dead. But when the whole network
// is slow it only doubles the load, wakes the hosts that stand by and opens connections. So a
// process may start only a few such hedged requests. That is enough: the loser of one is asked last by all.
const (
	hedgeEvery        = 500 * time.Millisecond
	questionsPerHedge = 1000
	savedHedges       = 8
)

var hedges allowance

// An allowance is kept as the time up to which it has been spent.
type allowance struct{ spentTo atomic.Int64 }

func (a *allowance) earn() {
	if a.spentTo.Load() > now()-savedHedges*int64(hedgeEvery) {
		a.spentTo.Add(-int64(hedgeEvery / questionsPerHedge))
	}
}

func (a *allowance) spend() bool {
	spent := a.spentTo.Load()
	next := max(spent, now()-savedHedges*int64(hedgeEvery)) + int64(hedgeEvery)
	return next <= now() && a.spentTo.CompareAndSwap(spent, next)
}
