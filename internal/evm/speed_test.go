package evm

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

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
	if r.next == len(r.given) {
		return nil, false
	}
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
			machine.UseTraces(traces)
			b.ReportMetric(timeRuns(machine, runs, 1, machine.Run), "µs/cold")
			b.ReportMetric(100*float64(traces.Hits.Load())/float64(b.N), "%hit")
			b.ReportMetric(timeRuns(machine, runs, 5, machine.Run), "µs/warm")
			b.ReportMetric(timeRuns(machine, runs, 5, func(env Env, msg *Message, state State) *Result {
				return machine.Trace(env, msg, state, nil)
			}), "µs/interpreted")
			b.ReportMetric(float64(traces.Compiled.Load()), "traces")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// timeRuns returns the microseconds of a run. For each thousand it takes the pass that other processes disturbed least.
func timeRuns(m *Machine, runs []replay, passes int, run func(Env, *Message, State) *Result) float64 {
	chunks := slices.Collect(slices.Chunk(runs, 1000))
	best := slices.Repeat([]time.Duration{time.Hour}, len(chunks))
	for range passes {
		recentOutputs.Purge() // a host sees each signature once
		for i, chunk := range chunks {
			start := time.Now()
			for j := range chunk {
				r := &chunk[j]
				r.next = 0
				m.Recycle(run(r.env, r.msg, r))
			}
			best[i] = min(best[i], time.Since(start))
		}
	}
	var total time.Duration
	for _, d := range best {
		total += d
	}
	return 1e6 * total.Seconds() / float64(len(runs))
}

// BenchmarkHostileCode shows the time that a unit of gas can buy from code that no node has seen, and from the slowest opcodes.
func BenchmarkHostileCode(bench *testing.B) {
	fill := func(p *program.Program, piece func(*program.Program)) *program.Program {
		for p.Size() < params.MaxCodeSize-100 {
			piece(p)
		}
		return p
	}
	tall := func() *program.Program { return program.New().Op(slices.Repeat([]vm.OpCode{vm.MSIZE}, 490)...) }
	branch := func(p *program.Program) {
		to := p.Size() + 5
		p.Op(vm.CALLDATASIZE, vm.PUSH2, vm.OpCode(to>>8), vm.OpCode(to), vm.JUMPI, vm.JUMPDEST)
	}
	ones := func() *program.Program { return program.New().Op(vm.PUSH0, vm.NOT, vm.CALLDATASIZE, vm.XOR, vm.DUP1) }
	for name, p := range map[string]*program.Program{
		"JUMPDEST":                 fill(program.New(), func(p *program.Program) { p.Op(vm.JUMPDEST) }),
		"JUMPDEST on a tall stack": fill(tall(), func(p *program.Program) { p.Op(vm.JUMPDEST) }),
		"branches":                 fill(program.New(), branch),
		"branches on a tall stack": fill(tall(), branch),
		"results on a tall stack":  fill(tall(), func(p *program.Program) { p.Op(vm.NOT) }),
		"constants":                fill(program.New().Op(vm.PUSH0, vm.NOT), func(p *program.Program) { p.Op(vm.PC, vm.ADD) }),
		"folded MULMOD":            fill(program.New().Op(vm.PUSH0, vm.NOT), func(p *program.Program) { p.Op(vm.PC, vm.DUP2, vm.DUP1, vm.MULMOD, vm.XOR) }),
		"MULMOD":                   fill(ones(), func(p *program.Program) { p.Op(vm.DUP2, vm.DUP1, vm.DUP1, vm.MULMOD, vm.POP) }),
		"KECCAK256":                fill(ones(), func(p *program.Program) { p.Op(vm.PUSH0, vm.PUSH0, vm.KECCAK256, vm.POP) }),
	} {
		bench.Run(name, func(bench *testing.B) {
			machine, state, msg := NewMachine(1), newMemory(p), callWith(MaxTxGas, 1)
			var fresh, interpreted time.Duration
			var gas uint64
			for bench.Loop() {
				machine.UseTraces(compiled.NewCache())
				start := time.Now()
				gas += machine.Run(Env{}, msg, state).PeakGas
				between := time.Now()
				machine.Trace(Env{}, msg, state, nil)
				fresh, interpreted = fresh+between.Sub(start), interpreted+time.Since(between)
			}
			bench.ReportMetric(float64(fresh)/float64(gas), "ns/gas")
			bench.ReportMetric(float64(interpreted)/float64(gas), "ns/gas-interpreted")
		})
	}
}
