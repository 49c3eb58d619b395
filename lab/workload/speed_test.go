package workload

import (
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/verify"
)

// memory is the least state that an EVM can run on.
type memory struct {
	values map[entry.Key]common.Hash
	code   map[common.Hash][]byte
}

func (m *memory) Get(key entry.Key) (common.Hash, bool)                  { return m.values[key], true }
func (m *memory) Code(_ common.Address, hash common.Hash) ([]byte, bool) { return m.code[hash], true }

func (m *memory) run(machine *evm.Machine, tx *Tx, block verify.Block) *evm.Result {
	msg := &evm.Message{From: tx.From.Address, To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data}
	if tx.Value != nil {
		msg.Value.SetFromBig(tx.Value)
	}
	result := machine.Run(evm.Env{Block: block.Number, Time: block.Time}, msg, m)
	for _, access := range result.Accesses {
		if access.After != access.Before {
			m.values[access.Key] = access.After
		}
	}
	for _, code := range result.Code {
		m.code[crypto.Keccak256Hash(code)] = code
	}
	return result
}

// setUpMemory returns the state after a plan's setup.
func setUpMemory(plan *Plan) *memory {
	machine, state := evm.NewMachine(1), &memory{map[entry.Key]common.Hash{}, map[common.Hash][]byte{}}
	state.values[entry.Key{Address: plan.Treasury.Address, Kind: entry.Balance}] = common.BigToHash(plan.Funding)
	for _, stage := range plan.Setup {
		for i := range stage {
			state.run(machine, &stage[i], verify.Block{})
		}
	}
	return state
}

// timeLoad times run on b.N transactions, at 10,000 to a second of the clock.
func timeLoad(b *testing.B, plan *Plan, run func(tx *Tx, time uint64)) {
	stream, load := plan.Stream(), make([]*Drawn, b.N)
	for i := range load {
		load[i] = stream.Next()
	}
	b.ResetTimer()
	for i, d := range load {
		run(&d.Tx, uint64(1+i/10_000))
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
}

func fullSize(config Config) Config {
	config.Senders, config.Contracts, config.Duration = 100_000, 1000, time.Hour
	return config
}

// BenchmarkBareEVM runs the hot pool's swaps on one core, with their state in a map and
// nothing else to do. No host can run that pool faster.
func BenchmarkBareEVM(b *testing.B) {
	forEachPool(b, "swaps", func(b *testing.B, config Config) {
		plan, _ := setUp(b, fullSize(config))
		machine, state := evm.NewMachine(1), setUpMemory(plan)
		timeLoad(b, plan, func(tx *Tx, time uint64) { state.run(machine, tx, verify.Block{Time: time}) })
	})
}

func BenchmarkOracle(b *testing.B) {
	for _, name := range []string{"steady", "hot-pool"} {
		forEachPool(b, name, func(b *testing.B, config Config) {
			plan, oracle := setUp(b, fullSize(config))
			timeLoad(b, plan, func(tx *Tx, time uint64) {
				if _, err := oracle.Apply(tx.Message(), verify.Block{Time: time}); err != nil {
					b.Fatal(err)
				}
			})
		})
	}
}

func BenchmarkDrawAndSign(b *testing.B) { drawAndSign(b, fullSize(small("hot-pool"))) }

func drawAndSign(b *testing.B, config Config) {
	plan, err := NewPlan(config)
	if err != nil {
		b.Fatal(err)
	}
	stream := plan.Stream()
	var batch []*Drawn
	for b.Loop() {
		if batch = append(batch, stream.Next()); len(batch) == 128 {
			SignAll(batch, 1, nil)
			batch = batch[:0]
		}
	}
}

// BenchmarkProtocols describes each workload at its full size: what a transaction does on average, and how fast one core
// runs them on the oracle. Give it a count, such as -benchtime 20000x.
func BenchmarkProtocols(b *testing.B) {
	forEachProtocol(b, func(b *testing.B, config Config) {
		config = fullSize(config)
		config.Rate, config.OldSlots = 4000, 1_000_000
		plan, oracle := setUp(b, config)
		machine, state := evm.NewMachine(1), setUpMemory(plan)
		var gas, keys, writes, reverts, oracleSeconds float64
		for stream := plan.Stream(); b.Loop(); {
			d, start := stream.Next(), time.Now()
			receipt, err := oracle.Apply(d.Message(), blockAt(d.At))
			if err != nil {
				b.Fatal(err)
			}
			oracleSeconds += time.Since(start).Seconds()
			if gas += float64(receipt.GasUsed); !receipt.OK {
				reverts++
			}
			for _, access := range state.run(machine, &d.Tx, blockAt(d.At)).Accesses {
				if keys++; access.After != access.Before {
					writes++
				}
			}
		}
		for unit, total := range map[string]float64{"gas": gas, "keys": keys, "writes": writes, "%reverted": 100 * reverts} {
			b.ReportMetric(total/float64(b.N), unit)
		}
		b.ReportMetric(float64(b.N)/oracleSeconds, "tx/s")
		b.ReportMetric(0, "ns/op")
	})
}

func BenchmarkDrawAndSignProtocols(b *testing.B) {
	forEachProtocol(b, func(b *testing.B, config Config) { drawAndSign(b, fullSize(config)) })
}

// BenchmarkReplay is the rate at which bench can check a load, and how many values each transaction adds to the oracle's state.
// Give it a count, such as -benchtime 300000x.
func BenchmarkReplay(b *testing.B) {
	needBytecode(b)
	for _, name := range []string{"peak", "market"} {
		b.Run(name, func(b *testing.B) {
			config := fullSize(small(name))
			config.Rate, config.OldSlots = 60_000, 100_000
			plan, first := setUp(b, config)
			// The guesses need the receipts' status, so the load is run once for that.
			stream := plan.Stream()
			var load []*Drawn
			var commits []bool
			for b.Loop() {
				d := stream.Next()
				receipt, _ := first.Apply(d.Message(), blockAt(d.At))
				load, commits = append(load, d), append(commits, receipt.OK)
			}
			oracle := runSetup(b, plan)
			values, began, count := oracle.Values(), time.Now(), float64(len(load))
			guesser, pipeline, repeated := plan.Guesser(oracle), oracle.Pipeline(runtime.GOMAXPROCS(0)), 0.0
			for i, d := range load {
				block := blockAt(d.At)
				pipeline.Add(verify.Step{
					Message: d.Message(), Block: block, Guesses: guesser.Before(&d.Tx, commits[i], block.Time), Series: guesser.Series(d),
					Done: func(r *verify.Result) {
						if r.RanTwice {
							repeated++
						}
					},
				})
				if i%8192 == 0 {
					pipeline.Drain()
					guesser.Restart()
				}
			}
			pipeline.Close()
			b.ReportMetric(count/time.Since(began).Seconds(), "tx/s")
			b.ReportMetric(100*repeated/count, "%twice")
			b.ReportMetric(float64(oracle.Values()-values)/count, "values/tx")
		})
	}
}
