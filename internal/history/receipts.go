package history

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// receipts turns records into what clients see. It runs a record again if that has left out its revert's reason.
// Those runs take turns on half of the cores, so no other answer waits for them. It is safe for concurrent use.
type receipts struct {
	turns   *semaphore.Weighted
	runners sync.Pool
}

func newReceipts(chainID uint64, library *Library) *receipts {
	return &receipts{
		turns:   semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
		runners: sync.Pool{New: func() any { return NewRunner(chainID, library) }},
	}
}

// of gives the reason that was sealed, or fails.
func (rs *receipts) of(ctx context.Context, r *segment.Record) (*entry.Outcome, error) {
	receipt := r.Receipt()
	if r.ReasonBytes == 0 {
		return receipt, nil
	}
	if err := rs.turns.Acquire(ctx, 1); err != nil {
		return nil, errBusy
	}
	defer rs.turns.Release(1)
	runner := rs.runners.Get().(*Runner)
	defer rs.runners.Put(runner)
	whole, err := runner.Run(ctx, r.Work())
	if err == nil {
		err = CheckRecord(r, whole)
	}
	if err != nil {
		return nil, err
	}
	receipt.Output = whole.Output
	return receipt, nil
}
