package bench

import (
	"encoding/json"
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
	plan    *workload.Plan
	courier *courier

	mu       sync.Mutex
	calls    []read // their positions never go down
	open     int
	replayed int // how many of calls the replay has taken
	failure  error
}

type read struct {
	position   uint64
	got, want  uint64 // digests
	waitMicros uint32
	answered   bool
}

func (r *reads) run(rate float64) {
	c := r.courier
	for n := 0; ; n++ {
		at := time.Duration(float64(n) / rate * float64(time.Second))
		if at >= r.plan.Length() || !wait.For(c.ctx, time.Until(c.start.Add(at))) {
			return
		}
		// Holding r.mu keeps the replay from passing the position before the call is listed.
		r.mu.Lock()
		c.mu.Lock()
		position := c.lastRead(c.position)
		c.mu.Unlock()
		r.calls = append(r.calls, read{position: position})
		r.open++
		r.mu.Unlock()

		tx := r.plan.Read(n)
		call := map[string]any{"from": tx.From.Address, "to": tx.To, "gas": hexutil.Uint64(tx.Gas), "data": hexutil.Bytes(tx.Data)}
		params, _ := json.Marshal([]any{call, c.stateAt(position)}) // of types that always encode
		c.Go("eth_call", params, func(result []byte, err error) {
			wait := time.Since(c.start) - at
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.open--; err != nil {
				r.failure = err
				return
			}
			read := &r.calls[n]
			read.got, read.waitMicros, read.answered = xxhash.Sum64(pipe.Unquote(result)), uint32(wait.Microseconds()), true
		})
	}
}

// await gives the calls in flight some time.
func (r *reads) await(patience time.Duration) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		r.mu.Lock()
		open := r.open
		r.mu.Unlock()
		if open == 0 || !wait.For(r.courier.ctx, 10*time.Millisecond) {
			return
		}
	}
}

// nextBefore returns the next call to replay, if it reads before a position. Its number is for expect.
func (r *reads) nextBefore(position uint64) (n int, ok bool) {
	if r == nil {
		return 0, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replayed == len(r.calls) || r.calls[r.replayed].position >= position {
		return 0, false
	}
	r.replayed++
	return r.replayed - 1, true
}

// expect notes what the replay returned. An error shows as a different output.
func (r *reads) expect(n int, output []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls[n].want = xxhash.Sum64String(hexutil.Encode(output))
}

// waits returns the calls' waits, with the last error that one met.
func (r *reads) waits() (Waits, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var waits sample
	for _, read := range r.calls {
		waits.add(read.waitMicros, !read.answered)
	}
	return waits.summary(), r.failure
}

// compare is for when the replay has finished.
func (r *reads) compare(found *verify.Mismatches) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.calls {
		if read.answered && read.got != read.want {
			found.Addf("eth_call at position %d differs from the replay", read.position)
		}
	}
}
