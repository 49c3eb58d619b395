package bench

import (
	"context"
	"iter"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/bench/pipe"
	"weft.dev/weft/internal/workload"
)

const (
	signBatch    = 32
	batchesAhead = 4096 // five seconds at 25,000 a second
	maxSigners   = 8
)

// signed is a queue of batches that are being signed in parallel, in the order drawn.
type signed struct {
	batches chan chan []*flight
	drained chan struct{} // closed once everything is drawn and signed
}

func (b *bench) signAhead(ctx context.Context, next draw) *signed {
	s := &signed{make(chan chan []*flight, batchesAhead), make(chan struct{})}
	go func() {
		var signers errgroup.Group
		signers.SetLimit(min(runtime.GOMAXPROCS(0), maxSigners))
		defer close(s.drained)
		defer signers.Wait()
		defer close(s.batches)
		for {
			batch := take(next, signBatch)
			if len(batch) == 0 {
				return
			}
			done := make(chan []*flight, 1)
			signers.Go(func() error {
				flights := make([]*flight, len(batch))
				for i, d := range batch {
					flights[i] = b.node.sign(d)
				}
				done <- flights
				return nil
			})
			select {
			case s.batches <- done:
			case <-ctx.Done():
				return
			}
		}
	}()
	return s
}

func take(next draw, n int) (batch []*workload.Drawn) {
	for len(batch) < n {
		d := next()
		if d == nil {
			break
		}
		batch = append(batch, d)
	}
	return batch
}

// awaitFull returns when signing is as far ahead as it can get.
func (s *signed) awaitFull(ctx context.Context) {
	for len(s.batches) < cap(s.batches) && pipe.Sleep(ctx, 10*time.Millisecond) {
		select {
		case <-s.drained:
			return
		default:
		}
	}
}

func (s *signed) all() iter.Seq[*flight] {
	return func(yield func(*flight) bool) {
		for batch := range s.batches {
			for _, f := range <-batch {
				if !yield(f) {
					return
				}
			}
		}
	}
}
