package bench

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/bench/pipe"
	"weft.dev/weft/internal/verify"
	"weft.dev/weft/internal/workload"
)

// reads makes eth_calls at a steady rate during the load, each at the highest position confirmed so
// far, which is the hardest one to serve. The replay works out what each should have returned.
type reads struct {
	plan    *workload.Plan
	courier *courier

	mu       sync.Mutex
	calls    []read // their positions never go down
	open     int
	expected int // how many of calls have a want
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
		if at >= r.plan.Duration || !pipe.Sleep(c.ctx, time.Until(c.start.Add(at))) {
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
		if open == 0 || !pipe.Sleep(r.courier.ctx, 10*time.Millisecond) {
			return
		}
	}
}

// expectBefore runs, on the oracle, the calls that read before the position that it is about to replay.
func (r *reads) expectBefore(position uint64, oracle *verify.Oracle, block verify.Block) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; r.expected < len(r.calls) && r.calls[r.expected].position < position; r.expected++ {
		tx := r.plan.Read(r.expected)
		output, _ := oracle.Call(tx.Message(), block) // an error shows as a different output
		r.calls[r.expected].want = xxhash.Sum64String(hexutil.Encode(output))
	}
}

// finish compares the answers and returns the waits, with the last error that a call met.
func (r *reads) finish(found *verify.Mismatches) (Waits, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var waits sample
	for _, read := range r.calls {
		waits.add(read.waitMicros, !read.answered)
		if read.answered && read.got != read.want {
			found.Addf("eth_call at position %d differs from the replay", read.position)
		}
	}
	return waits.summary(), r.failure
}
