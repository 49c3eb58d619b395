// Package bids decides between unsaved transactions with one sender and nonce. Gas is free, so a price means nothing else.
//
// No promise rests on it: the log lets exactly one of them run, whatever each gateway has decided or heard.
package bids

import (
	"cmp"
	"time"

	"github.com/holiman/uint256"

	"weft.dev/weft/internal/platform/step"
)

// A Price is what a transaction offers for its gas. A legacy transaction's gas price is both.
type Price struct{ FeeCap, Tip uint256.Int }

// bumpPercent is go-ethereum's default.
const bumpPercent = 10

// Replaces is go-ethereum's rule: the fee cap and the tip must both be higher, by bumpPercent at least.
// evm.Check has bounded them, so nothing overflows.
func (p Price) Replaces(old Price) bool {
	isBumped := func(newer, older *uint256.Int) bool {
		var least uint256.Int
		least.Div(least.Mul(older, uint256.NewInt(100+bumpPercent)), uint256.NewInt(100))
		return newer.Gt(older) && !newer.Lt(&least)
	}
	return isBumped(&p.FeeCap, &old.FeeCap) && isBumped(&p.Tip, &old.Tip)
}

// Compare is a total order in which a price comes after those that it replaces.
func (p Price) Compare(other Price) int {
	return cmp.Or(p.FeeCap.Cmp(&other.FeeCap), p.Tip.Cmp(&other.Tip))
}

const (
	// tellAfter spares the nonces that only wait for the one before them to cross the network.
	tellAfter = 50 * time.Millisecond
	// These bound a herald's memory, and what it adds to one message.
	mostQueued, mostAtOnce = 1 << 13, 128
)

// A Herald holds the waiting transactions whose prices the other gateways have yet to be told. Its zero value is ready.
type Herald[Job any] struct{ queue step.FIFO[queued[Job]] }

type queued[Job any] struct {
	job Job
	due time.Duration
}

// Add reports false if there is no room.
func (h *Herald[Job]) Add(job Job, now time.Duration) bool {
	if h.queue.Len() >= mostQueued {
		return false
	}
	h.queue.Push(queued[Job]{job, now + tellAfter})
	return true
}

// Tell takes out the jobs that are due, oldest first. tell reports false for one that it has passed over.
func (h *Herald[Job]) Tell(now time.Duration, tell func(Job) bool) {
	for told := 0; told < mostAtOnce && h.queue.Len() > 0 && h.queue.Peek().due <= now; {
		if tell(h.queue.Pop().job) {
			told++
		}
	}
}
