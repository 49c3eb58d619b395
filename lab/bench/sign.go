package bench

import (
	"context"
	"iter"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/workload"
)

const (
	signBatch    = 128
	batchesAhead = 512 // over two seconds at 25,000 a second
	maxSigners   = 8
)

// signed is a queue of batches that are being signed in parallel, in the order drawn.
type signed struct {
	batches chan chan []*flight
	drained chan struct{} // closed once everything is drawn and signed
}

func (b *bench) signAhead(ctx context.Context, next draw) *signed {
	s, node := &signed{make(chan chan []*flight, batchesAhead), make(chan struct{})}, b.node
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
				done <- node.sign(batch)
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

// drawAhead draws on another core. It stops early, drawing nil, if the context ends.
func drawAhead(ctx context.Context, next draw) draw {
	batches := make(chan []*workload.Drawn, 64)
	go func() {
		defer close(batches)
		for batch := take(next, signBatch); len(batch) > 0 && ctx.Err() == nil; batch = take(next, signBatch) {
			select {
			case batches <- batch:
			case <-ctx.Done():
			}
		}
	}()
	var batch []*workload.Drawn
	return func() (d *workload.Drawn) {
		if len(batch) == 0 {
			batch = <-batches
		}
		if len(batch) > 0 {
			d, batch = batch[0], batch[1:]
		}
		return d
	}
}

// sampler keeps a random share of what is drawn.
type sampler struct {
	mu   sync.Mutex
	kept []core.Message
}

func (s *sampler) from(next draw, share float64) draw {
	return func() *workload.Drawn {
		d := next()
		if d != nil && rand.Float64() < share {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.kept = append(s.kept, d.Message())
		}
		return d
	}
}

func (s *sampler) shuffled() []core.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	rand.Shuffle(len(s.kept), func(i, j int) { s.kept[i], s.kept[j] = s.kept[j], s.kept[i] })
	return s.kept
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
	for len(s.batches) < cap(s.batches) && wait.For(ctx, 10*time.Millisecond) {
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
