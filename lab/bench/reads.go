package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/workload"
)

// reads makes eth_calls at a steady rate during the load, each at the highest position confirmed so
// far, which is the hardest one to serve. The replay works out what each should have returned.
type reads struct {
	rate  float64
	total int // that this generator makes
	txs   [workload.DistinctReads]workload.Tx
	texts [workload.DistinctReads][]byte // of each, the start of its params, up to the block

	mu       sync.Mutex
	calls    []read // their positions never go down
	open     int
	closed   bool // no more answers count
	replayed int  // how many of calls the replay has taken
	failure  string
}

// A read's exported fields are those that another generator delivers.
type read struct {
	Position   uint64
	Got, want  uint64 // digests
	WaitMicros uint32
	Tx         uint8 // an index into txs
	Answered   bool
}

// newReads returns nil for a rate of zero.
func newReads(plan *workload.Plan, rate float64) *reads {
	if rate <= 0 {
		return nil
	}
	r := &reads{rate: rate, total: int(math.Ceil(rate * plan.Length().Seconds()))}
	r.calls = make([]read, 0, r.total)
	for i := range r.txs {
		tx := plan.Read(i)
		r.txs[i], r.texts[i] = tx, fmt.Appendf(nil, `[{"from":"%#x","to":"%#x","gas":"%#x","data":"%#x"},`, tx.From.Address[:], tx.To[:], tx.Gas, tx.Data)
	}
	return r
}

func (r *reads) dueAt(n int) time.Duration {
	return time.Duration(float64(n) / r.rate * float64(time.Second))
}

func (r *reads) run(c *courier) {
	for n := 0; n < r.total && wait.For(c.ctx, sleepFor(r.dueAt(n)-time.Since(c.start))); {
		// Holding r.mu keeps the replay from passing the position before the calls are listed.
		r.mu.Lock()
		c.mu.Lock()
		position := c.lastRead(c.position)
		c.mu.Unlock()
		first := n
		for now := time.Since(c.start); n < min(r.total, first+mostAtOnce) && r.dueAt(n) <= now; n++ {
			r.calls = append(r.calls, read{Position: position, Tx: uint8(n % len(r.txs))})
			r.open++
		}
		r.mu.Unlock()

		block, _ := json.Marshal(c.stateAt(position)) // of a type that always encodes
		for i := first; i < n; i++ {
			c.Go("eth_call", slices.Concat(r.texts[i%len(r.txs)], block, []byte("]")), func(result []byte, err error) {
				r.note(i, time.Since(c.start)-r.dueAt(i), result, err)
			})
		}
	}
}

func (r *reads) note(n int, wait time.Duration, result []byte, err error) {
	digest := xxhash.Sum64(pipe.Unquote(result))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return
	}
	if r.open--; err != nil {
		r.failure = err.Error()
		return
	}
	read := &r.calls[n]
	read.Got, read.WaitMicros, read.Answered = digest, uint32(wait.Microseconds()), true
}

// absorb adds other generators' calls, once await has returned.
func (r *reads) absorb(calls []read, failure string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls, r.failure = append(r.calls, calls...), cmp.Or(r.failure, failure)
}

// sort restores the order of the calls after absorb.
func (r *reads) sort() {
	slices.SortFunc(r.calls, func(a, b read) int { return cmp.Compare(a.Position, b.Position) })
}

// await gives the calls in flight some time. Those that are answered later have failed.
func (r *reads) await(ctx context.Context, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for deadline := time.Now().Add(patience); r.open > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		r.mu.Unlock()
		wait.For(ctx, 10*time.Millisecond)
		r.mu.Lock()
	}
	r.closed = true
}

// nextBefore returns the next call to replay, if it reads before a position, and else nil. Its number is for expect.
func (r *reads) nextBefore(position uint64) (n int, tx *workload.Tx) {
	if r == nil {
		return 0, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if n = r.replayed; n == len(r.calls) || r.calls[n].Position >= position {
		return 0, nil
	}
	r.replayed++
	return n, &r.txs[r.calls[n].Tx]
}

// expect notes what the replay returned. An error shows as a different output.
func (r *reads) expect(n int, output []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls[n].want = xxhash.Sum64String(hexutil.Encode(output))
}

// waits returns the calls' waits, with the last error that one met.
func (r *reads) waits() (Waits, string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var waits sample
	for _, read := range r.calls {
		waits.add(read.WaitMicros, !read.Answered)
	}
	return waits.summary(), r.failure
}

// compare is for when the replay has finished. It returns how many calls it compared.
func (r *reads) compare(found *verify.Mismatches) (compared int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.calls {
		if !read.Answered {
			continue
		}
		if compared++; read.Got != read.want {
			found.Addf("eth_call at position %d differs from the replay", read.Position)
		}
	}
	return compared
}
