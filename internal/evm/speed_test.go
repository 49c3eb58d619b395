package evm

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// A replay is a run whose inputs are at hand, in order, as they are for a host.
type replay struct {
	env   Env
	msg   *Message
	given []answer
	next  int
}

func (r *replay) Get(entry.Key) (common.Hash, bool) {
	r.next++
	return r.given[r.next-1].value, true
}

func (r *replay) Code(common.Address, common.Hash) ([]byte, bool) {
	r.next++
	return r.given[r.next-1].code, true
}

// BenchmarkTraces runs each workload as traces, of which there are none at first, and then on the interpreter.
// Give it a count, such as -benchtime 20000x.
func BenchmarkTraces(b *testing.B) {
	for name, config := range workloads {
		b.Run(name, func(b *testing.B) {
			config.Rate, config.Duration, config.Senders, config.Contracts = 4000, time.Hour, 10_000, 1000
			state, stream := setUp(b, config)
			machine, traces := NewMachine(1), compiled.NewCache()
			var runs []replay
			for b.Loop() {
				d := stream.Next()
				env, msg := Env{Block: uint64(1 + 10*d.At.Seconds()), Time: uint64(1 + d.At.Seconds())}, messageOf(&d.Tx)
				machine.answers.reset(state)
				state.apply(machine.Trace(env, msg, &machine.answers, nil))
				runs = append(runs, replay{env: env, msg: msg, given: slices.Clone(machine.answers.given)})
			}
			measure := func(unit string, run func(Env, *Message, State) *Result) {
				start := time.Now()
				for i := range runs {
					r := &runs[i]
					r.next = 0
					machine.Recycle(run(r.env, r.msg, r))
				}
				b.ReportMetric(1e6*time.Since(start).Seconds()/float64(b.N), unit)
			}
			machine.use(traces)
			measure("µs/cold", machine.Run)
			b.ReportMetric(100*float64(traces.Hits.Load())/float64(b.N), "%hit")
			measure("µs/warm", machine.Run)
			measure("µs/interpreted", func(env Env, msg *Message, state State) *Result { return machine.Trace(env, msg, state, nil) })
			b.ReportMetric(float64(traces.Compiled.Load()), "traces")
			b.ReportMetric(0, "ns/op")
		})
	}
}
