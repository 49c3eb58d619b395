package workload

import (
	"bytes"
	"compress/flate"
	"errors"
	"maps"
	"math/big"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/ops/verify"
)

// uniswapDir is where npm installed Uniswap, for the tests and benchmarks that use it. They then run the real bytecode; there is
// no gain to measure. It is off because that is not in this repository. Set it after a change to the EVM or to hot-pool. The journal has no entry on it.
var uniswapDir = os.Getenv("WEFT_UNISWAP")

// setUp returns a plan and an oracle on which its setup has run.
func setUp(t testing.TB, config Config) (*Plan, *verify.Oracle) {
	plan, err := NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	return plan, runSetup(t, plan)
}

func runSetup(t testing.TB, plan *Plan) *verify.Oracle {
	oracle := verify.New(1)
	oracle.Load(types.GenesisAlloc{plan.Treasury.Address: {Balance: plan.Funding}})
	oracle.SetBlockHashes(func(number uint64) (common.Hash, error) { return common.Hash{1, byte(number)}, nil })
	for _, stage := range plan.Setup {
		for _, tx := range stage {
			if receipt, err := oracle.Apply(tx.Message(), verify.Block{}); err != nil || !receipt.OK {
				t.Fatalf("setup: %v, %v", receipt, err)
			}
		}
	}
	return oracle
}

func small(name string) Config {
	return Config{Workload: name, Rate: 2000, Duration: time.Second, Senders: 1000, Contracts: minContracts}
}

// forEachPool runs a test on the lean pool and, if it is installed, on Uniswap's.
func forEachPool[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, name string, test func(T, Config)) {
	t.Run(name, func(t T) { test(t, small(name)) })
	t.Run(name+" on Uniswap", func(t T) {
		config := small(name)
		if config.Uniswap = uniswapDir; uniswapDir == "" {
			t.Skip("WEFT_UNISWAP is not set")
		}
		test(t, config)
	})
}

func TestEveryWorkloadRunsAndAboutATenthReverts(t *testing.T) {
	for _, name := range Names() {
		if name == "fill" {
			continue
		}
		forEachPool(t, name, func(t *testing.T, config Config) {
			t.Parallel()
			plan, oracle := setUp(t, config)
			var ran, reverted float64
			stream := plan.Stream()
			for d := stream.Next(); d != nil; d = stream.Next() {
				receipt, err := oracle.Apply(d.Message(), verify.Block{Number: 1, Time: 1})
				if err != nil || uint64(receipt.GasUsed) > d.Gas*9/10 {
					t.Fatalf("transaction %d: %v, %v", d.Index, receipt, err)
				}
				if ran++; !receipt.OK {
					reverted++
				}
			}
			most := 0.16
			if name == "arbitrage" {
				most = 0.3 // nearly a third are bots, and they often come too late
			}
			if share := reverted / ran; ran < 1800 || share < 0.07 || share > most {
				t.Errorf("%v of %v reverted", reverted, ran)
			}
		})
	}
}

func TestAttacksSucceedInTheirWindow(t *testing.T) {
	for _, kind := range AttackKinds() {
		config := small("steady")
		config.Attack = Attack{Kind: kind, Rate: 50, At: 200 * time.Millisecond, For: 100 * time.Millisecond}
		plan, oracle := setUp(t, config)
		committed, stream := 0, plan.Stream()
		for d := stream.Next(); d != nil; d = stream.Next() {
			if !d.Attack {
				continue
			}
			receipt, err := oracle.Apply(d.Message(), verify.Block{})
			if err != nil || d.At < 200*time.Millisecond || d.At >= 300*time.Millisecond {
				t.Fatalf("%s at %v: %v", kind, d.At, err)
			}
			if receipt.OK {
				committed++
			}
		}
		if committed == 0 {
			t.Errorf("no transaction of %s committed", kind)
		}
	}
}

func TestFillPutsNoiseOnlyWhereItMay(t *testing.T) {
	config := small("fill")
	config.Fill = func(address common.Address) bool { return address[0]%16 == 3 }
	plan, oracle := setUp(t, config)
	if receipt, err := oracle.Apply(plan.Stream().Next().Message(), verify.Block{}); err != nil || !receipt.OK {
		t.Fatal(receipt, err)
	}
	added := map[common.Address][]byte{}
	for _, address := range oracle.Touched() {
		if !config.Fill(address) {
			t.Errorf("it touched %v", address)
		}
		added[address] = oracle.StateDB().GetCode(address)
	}
	delete(added, plan.fillers[0])
	code := slices.Concat(slices.Collect(maps.Values(added))...)
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	packer.Write(code)
	packer.Close()
	if len(code) != FillBytesPerTx || packed.Len() < len(code)*99/100 {
		t.Errorf("it added %d bytes, which compress to %d", len(code), packed.Len())
	}
}

func TestStreamsRepeatAndKeysSignForTheirAddresses(t *testing.T) {
	first, _ := setUp(t, small("hot-pool"))
	second, _ := setUp(t, small("hot-pool"))
	signer := types.NewEIP155Signer(big.NewInt(1))
	a, b := first.Stream(), second.Stream()
	var drawn []*Drawn
	for d := a.Next(); d != nil; d = a.Next() {
		if again := b.Next(); !reflect.DeepEqual(d, again) {
			t.Fatalf("%+v, and then %+v", d, again)
		}
		drawn = append(drawn, d)
	}
	price := big.NewInt(7)
	for batch := range slices.Chunk(drawn, 333) {
		for i, raw := range SignAll(batch, 1, price) {
			var quick, plain types.Transaction
			if err := errors.Join(quick.UnmarshalBinary(raw), plain.UnmarshalBinary(batch[i].Sign(signer, price))); err != nil {
				t.Fatal(err)
			}
			for _, tx := range []*types.Transaction{&quick, &plain} {
				if from, err := types.Sender(signer, tx); from != batch[i].From.Address || signer.Hash(tx) != signer.Hash(&plain) {
					t.Fatalf("%v signed for %v: %v", from, batch[i].From.Address, err)
				}
			}
		}
	}
}

func TestManyCoresReplayAsOneDoesWhateverIsGuessed(t *testing.T) {
	for _, name := range Names() {
		if name == "fill" {
			continue
		}
		forEachPool(t, name, func(t *testing.T, config Config) {
			t.Parallel()
			config.Senders = 100_000
			plan, serial := setUp(t, config)
			_, parallel := setUp(t, config)
			stream, guesser, repeated := plan.Stream(), plan.Guesser(parallel), 0
			const rounds, honestRounds, size = 12, 8, 100
			pipeline := parallel.Pipeline(4)
			defer pipeline.Close()
			for round := range rounds {
				var steps []verify.Step
				for i := range size {
					step, tx := verify.Step{Block: verify.Block{Time: uint64((round*size + i) / 70)}, Call: i%10 == 0}, plan.Read(i)
					if !step.Call {
						tx = stream.Next().Tx
					}
					step.Message = tx.Message()
					var want verify.Result
					if step.Call {
						want.Output, want.Err = serial.Call(step.Message, step.Block)
					} else {
						want.Receipt, want.Err = serial.Apply(step.Message, step.Block)
					}
					want.Touched = slices.Clone(serial.Touched())
					step.Guesses = guesser.Before(&tx, want.Receipt.OK, step.Block.Time)
					if n := len(step.Guesses); n > 0 && round >= honestRounds {
						step.Guesses[i%n].Value[31]++
					}
					step.Done = func(got *verify.Result) {
						if want.RanTwice = got.RanTwice; !reflect.DeepEqual(*got, want) {
							t.Errorf("round %d: got %+v, want %+v", round, *got, want)
						} else if got.RanTwice && round < honestRounds {
							repeated++
						}
					}
					steps = append(steps, step)
				}
				for _, step := range steps {
					pipeline.Add(step)
				}
				pipeline.Drain()
				guesser.Restart()
			}
			if guessed := []string{"steady", "hot-pool", "swaps", "routes"}; slices.Contains(guessed, name) && repeated > honestRounds*size/20 {
				t.Errorf("%d of %d steps ran twice", repeated, honestRounds*size)
			}
		})
	}
}
