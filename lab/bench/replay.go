package bench

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/workload"
)

// stepsPerRound is how often the pipeline drains, so that guesses which have gone astray start from the truth again.
const stepsPerRound = 8192

// replay feeds a courier's transactions to the oracle in position order, and compares the receipts.
// It draws the transactions again, which costs far less than keeping them.
type replay struct {
	*bench
	courier *courier
	reads   *reads // nil if there are none
	split   *split // nil if there is none

	next     draw
	drawn    map[int]*workload.Drawn // and not yet replayed
	admitted int                     // the records before this have been queued, if they have a receipt
	queue    []queued
	last     uint64 // the position replayed last
	block    verify.Block
	looks    []look
	looked   int

	pipeline *verify.Pipeline
	inRound  int
	checked  atomic.Int64
	wrong    atomic.Int64 // of those
	repeated int
}

type queued struct {
	position uint64
	index    int
}

func (b *bench) newReplay(c *courier, next draw) *replay {
	return &replay{bench: b, courier: c, next: next, drawn: map[int]*workload.Drawn{}, last: b.position}
}

// follow replays during the load, until the courier stops. A transaction sent after position p was
// confirmed comes after p. So once all that had been sent by then are confirmed, the log up to p is known.
func (r *replay) follow(ctx context.Context) error {
	c := r.courier
	r.pipeline = r.oracle.Pipeline(runtime.GOMAXPROCS(0) / 2)
	defer r.pipeline.Close()
	for wait.For(c.ctx, 20*time.Millisecond) {
		c.mu.Lock()
		position, records := c.position, c.records
		c.mu.Unlock()
		for i := r.admitted; i < len(records); {
			c.mu.Lock()
			known := records[i].hasReceipt
			c.mu.Unlock()
			if known {
				i++
			} else if !wait.For(c.ctx, 10*time.Millisecond) {
				return nil
			}
		}
		if err := r.advance(ctx, records, position, c.ctx.Done()); err != nil {
			return err
		}
	}
	return nil
}

// finish replays the rest, once the courier has settled. What ran after the last confirmed transaction
// is left out, since others that nobody has heard of may lie in between.
func (r *replay) finish(ctx context.Context) error {
	c := r.courier
	r.pipeline = r.oracle.Pipeline(runtime.GOMAXPROCS(0))
	defer r.pipeline.Close()
	if err := r.advance(ctx, c.records, r.node.lastRead(c.position), nil); err != nil {
		return err
	}
	r.addReadsBefore(math.MaxUint64)
	r.addLooksBefore(math.MaxUint64, c.records)
	if err := r.endRound(ctx); err != nil || r.split == nil {
		return err
	}
	// What never ran has no call tree, so it is judged by the one that it would have now.
	for d := r.next(); d != nil && d.Index < len(c.records); d = r.next() {
		r.drawn[d.Index] = d
	}
	for _, d := range r.drawn {
		if c.records[d.Index].part = d.Part; d.Attack {
			continue
		}
		r.pipeline.Add(verify.Step{Message: d.Message(), Block: r.block, Call: true, Done: func(result *verify.Result) {
			r.split.classify(&c.records[d.Index].touching, result.Touched) // a revert has a call tree too
		}})
	}
	return r.endRound(ctx)
}

// advance replays up to a position, or until stop is closed. The courier must be done with the records.
func (r *replay) advance(ctx context.Context, records []record, through uint64, stop <-chan struct{}) error {
	if r.split != nil {
		r.courier.mu.Lock()
		r.looks = r.courier.looks
		r.courier.mu.Unlock()
	}
	r.queue = slices.Grow(r.queue, len(records)-r.admitted)
	for ; r.admitted < len(records); r.admitted++ {
		if record := &records[r.admitted]; record.hasReceipt {
			r.queue = append(r.queue, queued{record.Position, r.admitted})
		}
	}
	slices.SortFunc(r.queue, func(a, b queued) int { return cmp.Compare(a.position, b.position) })
	for len(r.queue) > 0 && r.queue[0].position <= through {
		r.addLooksBefore(r.queue[0].position, records)
		index := r.queue[0].index
		r.queue = r.queue[1:]
		d := r.take(index)
		if d == nil {
			return context.Canceled
		}
		if r.addTransaction(d, &records[index]); r.inRound < stepsPerRound {
			continue
		}
		if err := r.endRound(ctx); err != nil {
			return err
		}
		select {
		case <-stop:
			return nil
		default:
		}
	}
	return nil
}

func (r *replay) take(index int) *workload.Drawn {
	defer delete(r.drawn, index)
	return r.peek(index)
}

// peek returns a transaction that has not been taken.
func (r *replay) peek(index int) *workload.Drawn {
	for r.drawn[index] == nil {
		d := r.next()
		if d == nil {
			return nil // the run was interrupted
		}
		r.drawn[d.Index] = d
	}
	return r.drawn[index]
}

func (r *replay) addReadsBefore(position uint64) {
	for n, tx := r.reads.nextBefore(position); tx != nil; n, tx = r.reads.nextBefore(position) {
		r.inRound++
		r.pipeline.Add(verify.Step{
			Message: tx.Message(), Block: r.block, Call: true, Guesses: r.guesser.Before(tx, false, r.block.Time),
			Done: func(result *verify.Result) { r.reads.expect(n, result.Output) },
		})
	}
}

func (r *replay) addTransaction(d *workload.Drawn, got *record) {
	r.addReadsBefore(got.Position)
	block := verify.Block{Number: uint64(got.Block), Time: uint64(got.Time)}
	if got.Position <= r.last || block.Number < r.block.Number || block.Time < r.block.Time {
		r.found.Addf("position %d in block %v does not come after position %d in block %v", got.Position, block, r.last, r.block)
	}
	r.last, r.block, got.part = got.Position, block, d.Part
	r.inRound++
	r.pipeline.Add(verify.Step{
		Message: d.Message(), Block: block, Guesses: r.guesser.Before(&d.Tx, got.OK, block.Time), Series: r.guesser.Series(d),
		Done: func(want *verify.Result) { r.compare(d, want, got) },
	})
}

func (r *replay) compare(d *workload.Drawn, want *verify.Result, got *record) {
	r.checked.Add(1)
	if want.RanTwice {
		r.repeated++
	}
	if want.Err != nil || want.Receipt != got.Receipt {
		r.wrong.Add(1)
	}
	r.split.classify(&got.touching, want.Touched)
	switch {
	case want.Err != nil:
		r.found.Addf("position %d (%v, nonce %d) could not have run there: %v", got.Position, d.From.Address, d.Nonce, want.Err)
	case want.Receipt != got.Receipt:
		r.found.Addf("position %d (%v, nonce %d): the receipt says %v; the replay %v", got.Position, d.From.Address, d.Nonce, got.Receipt, want.Receipt)
	}
}

func (r *replay) endRound(ctx context.Context) error {
	r.pipeline.Drain()
	r.guesser.Restart()
	r.inRound = 0
	return cmp.Or(r.split.resolve(ctx), ctx.Err())
}
