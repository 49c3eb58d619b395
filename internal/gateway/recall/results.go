package recall

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/platform/step"
)

const (
	// A result is kept for KeptFor, unless newer ones need its room. One that would push out many others is not kept.
	KeptFor          = 10 * time.Second
	LargestKeptBytes = 64 << 10
	resultBytes      = 512 // what one takes besides its transaction and its outcome
)

// Results keeps the final results that may have missed their clients, which then send the same bytes again.
//
// Without it, such a resend would wait for a core, have its signature checked, and be looked for in the log and at the hosts. That
// costs more than the transaction did, and under overload it takes so long that the next answer misses the client as well.
type Results[Result any] struct {
	byHash           map[common.Hash]*kept[Result]
	order            step.FIFO[*kept[Result]] // the same, oldest first
	bytes, mostBytes int
}

type kept[Result any] struct {
	result Result
	hash   common.Hash
	at     time.Duration
	bytes  int
}

// Keep takes a result whose transaction and outcome have so many bytes.
func (l *Results[Result]) Keep(hash common.Hash, result Result, bytes int, now time.Duration) {
	r := &kept[Result]{result, hash, now, resultBytes + bytes}
	if r.bytes > LargestKeptBytes || l.byHash[hash] != nil {
		return
	}
	if l.byHash == nil {
		l.byHash = map[common.Hash]*kept[Result]{}
	}
	l.byHash[hash], l.bytes = r, l.bytes+r.bytes
	l.order.Push(r)
	l.Expire(now)
}

// Find returns nil unless it has the transaction's result.
func (l *Results[Result]) Find(hash common.Hash, now time.Duration) *Result {
	l.Expire(now)
	if r := l.byHash[hash]; r != nil {
		return &r.result
	}
	return nil
}

// Expire frees the memory of those that are too old, or too many.
func (l *Results[Result]) Expire(now time.Duration) {
	for l.order.Len() > 0 && (l.bytes > l.mostBytes || now-l.order.Peek().at >= KeptFor) {
		r := l.order.Pop()
		delete(l.byHash, r.hash)
		l.bytes -= r.bytes
	}
}
