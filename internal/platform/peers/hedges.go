package peers

import (
	"sync/atomic"
	"time"
)

// Asking a second node finds out that the first is slow or dead. But when the whole network
// is slow it only doubles the load, wakes the hosts that stand by and opens connections. So a
// process may start only a few such hedged requests. That is enough: the loser of one is asked last by all.
var hedges = allowance{every: 500 * time.Millisecond, questionsEach: 1000, saved: 8}

// A prompt question costs a host little, and its hedge is to shorten that very wait. So one in twenty may have one.
// Enough are saved for all that are open when a machine stops for a moment.
var promptHedges = allowance{every: 500 * time.Millisecond, questionsEach: 20, saved: 128}

// An allowance grows by a hedge in each every, and by one for so many questions. It is kept as the time up to which it has been spent.
type allowance struct {
	every                time.Duration
	questionsEach, saved int64

	spentTo atomic.Int64
}

func (a *allowance) whenFull() int64 { return now() - a.saved*int64(a.every) }

func (a *allowance) earn() {
	if a.spentTo.Load() > a.whenFull() {
		a.spentTo.Add(-int64(a.every) / a.questionsEach)
	}
}

func (a *allowance) spend() bool {
	spent := a.spentTo.Load()
	next := max(spent, a.whenFull()) + int64(a.every)
	return next <= now() && a.spentTo.CompareAndSwap(spent, next)
}
