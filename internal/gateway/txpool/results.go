package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/step"
)

const (
	// A result is kept for keptFor, unless newer ones need its room. One that would push out many others is not kept.
	keptFor          = 10 * time.Second
	keptBytes        = 64 << 20
	largestKeptBytes = 64 << 10
	resultBytes      = 512 // what one takes besides its transaction and its outcome
)

// lateResults keeps the final results that may have missed their clients, which then send the same bytes again.
//
// Without it, such a resend would wait for a core, have its signature checked, and be looked for in the log and at the hosts. That
// is dearer than the transaction was, and under overload it takes so long that the next answer misses the client as well.
type lateResults struct {
	byHash           map[common.Hash]*lateResult
	order            step.FIFO[*lateResult] // oldest first
	bytes, mostBytes int
}

type lateResult struct {
	Result
	at    time.Duration
	bytes int
}

func (l *lateResults) keep(result Result, now time.Duration) {
	r := &lateResult{result, now, resultBytes + result.Tx.Bytes() + result.Outcome.Msgsize()}
	if r.bytes > largestKeptBytes || l.byHash[r.Tx.Hash] != nil {
		return
	}
	if l.byHash == nil {
		l.byHash = map[common.Hash]*lateResult{}
	}
	l.byHash[r.Tx.Hash], l.bytes = r, l.bytes+r.bytes
	l.order.Push(r)
	l.expire(now)
}

// find returns nil unless it has the transaction's result.
func (l *lateResults) find(hash common.Hash, now time.Duration) *lateResult {
	l.expire(now)
	return l.byHash[hash]
}

func (l *lateResults) expire(now time.Duration) {
	for l.order.Len() > 0 && (l.bytes > l.mostBytes || now-l.order.Peek().at >= keptFor) {
		r := l.order.Pop()
		delete(l.byHash, r.Tx.Hash)
		l.bytes -= r.bytes
	}
}
