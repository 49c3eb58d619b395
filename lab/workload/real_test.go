package workload

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/workload/protocols"
)

// forEachProtocol runs a test on each workload of real bytecode, unless there is no npm to get that with.
func forEachProtocol[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, test func(T, Config)) {
	if _, err := protocols.Fetch(""); errors.Is(err, protocols.ErrNoNPM) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	for _, name := range protocols.Names() {
		t.Run(name, func(t T) { test(t, small(name)) })
	}
}

// blockAt is the block in which a transaction would run on a network that made nobody wait.
func blockAt(at time.Duration) verify.Block {
	return verify.Block{Number: uint64(1 + at/(100*time.Millisecond)), Time: uint64(1 + at/time.Second)}
}

func TestProtocolsMostlySucceed(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, config Config) {
		t.Parallel()
		config.Rate, config.Duration = 400, 8*time.Second
		plan, oracle := setUp(t, config)
		var ran, reverted float64
		stream, again := plan.Stream(), plan.Stream()
		for d := stream.Next(); d != nil; d = stream.Next() {
			if !reflect.DeepEqual(d, again.Next()) {
				t.Fatalf("transaction %d differs between two streams", d.Index)
			}
			receipt, err := oracle.Apply(d.Message(), blockAt(d.At))
			if err != nil || len(d.Data) > 0 && uint64(receipt.GasUsed) > d.Gas*9/10 {
				t.Fatalf("transaction %d: %v, %v", d.Index, receipt, err)
			}
			if ran++; !receipt.OK {
				reverted++
			}
		}
		if ran < 2800 || ran > 3600 || reverted/ran > 0.08 {
			t.Errorf("%v of %v reverted", reverted, ran)
		}
	})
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
