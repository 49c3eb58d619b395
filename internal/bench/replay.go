package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"weft.dev/weft/internal/bench/pipe"
	"weft.dev/weft/internal/verify"
	"weft.dev/weft/internal/workload"
)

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
	checked  int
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
func (r *replay) follow() error {
	c := r.courier
	for pipe.Sleep(c.ctx, 100*time.Millisecond) {
		c.mu.Lock()
		position, records := c.position, c.records
		c.mu.Unlock()
		for i := r.admitted; i < len(records); {
			c.mu.Lock()
			known := records[i].hasReceipt
			c.mu.Unlock()
			if known {
				i++
			} else if !pipe.Sleep(c.ctx, 10*time.Millisecond) {
				return nil
			}
		}
		if err := r.advance(context.WithoutCancel(c.ctx), records, position); err != nil {
			return err
		}
	}
	return nil
}

// finish replays the rest, once the courier has settled. What ran after the last confirmed transaction
// is left out, since others that nobody has heard of may lie in between.
func (r *replay) finish(ctx context.Context) error {
	c := r.courier
	if err := r.advance(ctx, c.records, r.node.lastRead(c.position)); err != nil {
		return err
	}
	r.reads.expectBefore(math.MaxUint64, r.oracle, r.block)
	if r.split == nil {
		return nil
	}
	// What never ran has no call tree, so it is judged by the one that it would have now.
	for d := r.next(); d != nil && d.Index < len(c.records); d = r.next() {
		r.drawn[d.Index] = d
	}
	for _, d := range r.drawn {
		if d.Attack {
			continue
		}
		r.oracle.Call(d.Message(), r.block) // a revert has a call tree too
		if err := r.classify(ctx, &c.records[d.Index]); err != nil {
			return err
		}
	}
	return nil
}

// classify notes on which side of the split the oracle's last transaction falls.
func (r *replay) classify(ctx context.Context, record *record) (err error) {
	if r.split != nil {
		record.touching, err = r.split.touches(ctx, r.oracle.Touched())
	}
	return cmp.Or(err, ctx.Err())
}

// advance replays up to a position. The courier must be done with the records.
func (r *replay) advance(ctx context.Context, records []record, through uint64) error {
	for ; r.admitted < len(records); r.admitted++ {
		if record := &records[r.admitted]; record.hasReceipt {
			r.queue = append(r.queue, queued{record.Position, r.admitted})
		}
	}
	slices.SortFunc(r.queue, func(a, b queued) int { return cmp.Compare(a.position, b.position) })
	for ; len(r.queue) > 0 && r.queue[0].position <= through; r.queue = r.queue[1:] {
		index := r.queue[0].index
		r.check(r.take(index), &records[index].Answer)
		if err := r.classify(ctx, &records[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) take(index int) *workload.Drawn {
	for r.drawn[index] == nil {
		d := r.next()
		r.drawn[d.Index] = d
	}
	defer delete(r.drawn, index)
	return r.drawn[index]
}

func (r *replay) check(d *workload.Drawn, got *Answer) {
	r.reads.expectBefore(got.Position, r.oracle, r.block)
	block := verify.Block{Number: uint64(got.Block), Time: uint64(got.Time)}
	if got.Position <= r.last || block.Number < r.block.Number || block.Time < r.block.Time {
		r.found.Addf("position %d in block %v does not come after position %d in block %v", got.Position, block, r.last, r.block)
	}
	r.last, r.block = got.Position, block
	r.checked++
	switch want, err := r.oracle.Apply(d.Message(), block); {
	case err != nil:
		r.found.Addf("position %d (%v, nonce %d) could not have run there: %v", got.Position, d.From.Address, d.Nonce, err)
	case want != got.Receipt:
		r.found.Addf("position %d (%v, nonce %d): the receipt says %v; the replay %v", got.Position, d.From.Address, d.Nonce, got.Receipt, want)
	}
}
