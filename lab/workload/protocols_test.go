package workload

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/workload/protocols"
)

// needBytecode skips a test on a machine that has neither the bytecode nor npm, and returns the bytecode's file.
func needBytecode(t testing.TB) string {
	path, err := protocols.Fetch("")
	if errors.Is(err, protocols.ErrNoNPM) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return path
}

func forEachProtocol[T interface {
	testing.TB
	Run(string, func(T)) bool
}](t T, test func(T, Config)) {
	needBytecode(t)
	for _, name := range protocols.Names() {
		t.Run(name, func(t T) { test(t, small(name)) })
	}
}

// blockAt is the block in which a transaction would run on a network that made nobody wait.
func blockAt(at time.Duration) verify.Block {
	return verify.Block{Number: uint64(1 + at/(100*time.Millisecond)), Time: uint64(1 + at/time.Second)}
}

func drawAll(plan *Plan) (all []*Drawn) {
	stream := plan.Stream()
	for d := stream.Next(); d != nil; d = stream.Next() {
		all = append(all, d)
	}
	return all
}

// ran is a transaction and what it did.
type ran struct {
	*Drawn
	ok      bool
	logs    []*types.Log
	touched []common.Address
}

func (r ran) events(signature string) (found []*types.Log) {
	topic := crypto.Keccak256Hash([]byte(signature))
	for _, log := range r.logs {
		if log.Topics[0] == topic {
			found = append(found, log)
		}
	}
	return found
}

type history []ran

// runAll runs transactions in the order given, none in a block before the last one's.
func runAll(t *testing.T, oracle *verify.Oracle, all []*Drawn) (h history) {
	var now time.Duration
	for _, d := range all {
		now = max(now, d.At)
		receipt, err := oracle.Apply(d.Message(), blockAt(now))
		if err != nil || len(d.Data) > 0 && uint64(receipt.GasUsed) > d.Gas*9/10 {
			t.Fatalf("transaction %d: %v, %v", d.Index, receipt, err)
		}
		h = append(h, ran{d, receipt.OK, slices.Clone(oracle.Logs()), slices.Clone(oracle.Touched())})
	}
	return h
}

// want checks the share of the transactions of which something is true.
func (h history) want(t *testing.T, what string, least, most float64, is func(ran) bool) {
	t.Helper()
	var count float64
	for _, r := range h {
		if is(r) {
			count++
		}
	}
	share := count / float64(len(h))
	t.Logf("%.1f%% %s", 100*share, what)
	if share < least || share > most {
		t.Errorf("that is not between %v%% and %v%%", 100*least, 100*most)
	}
}

func emits(signature string, least int) func(ran) bool {
	return func(r ran) bool { return len(r.events(signature)) >= least }
}

// lateInBurst is true of a transaction that is due at the same instant as a hundred of its sender's before it.
func (h history) lateInBurst(r ran) bool {
	return r.Index >= 100 && h[r.Index-100].At == r.At && h[r.Index-100].From == r.From
}

const v3Swap = "Swap(address,address,int256,int256,uint160,uint128,int24)"

// crossesTicks is true of a swap that leaves another liquidity in range than the pool's last swap did.
// It forgets a pool whose liquidity changes in any other way.
func crossesTicks() func(ran) bool {
	liquidity := map[common.Address]string{}
	return func(r ran) (crosses bool) {
		swaps := r.events(v3Swap)
		for _, swap := range swaps {
			before, after := liquidity[swap.Address], string(swap.Data[96:128])
			crosses, liquidity[swap.Address] = crosses || before != "" && before != after, after
		}
		if len(swaps) == 0 {
			for _, log := range r.logs {
				delete(liquidity, log.Address)
			}
		}
		return crosses
	}
}

// traits checks that each workload has what makes it hard, and does not succeed by doing nothing.
var traits = map[string]func(*testing.T, *Plan, history){
	"uniswap-v3": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "cross a tick", 0.12, 0.4, crossesTicks())
		h.want(t, "go through two pools", 0.1, 0.3, emits(v3Swap, 2))
		h.want(t, "add liquidity", 0.03, 0.06, emits("IncreaseLiquidity(uint256,uint128,uint256,uint256)", 1))
		h.want(t, "take some out", 0.01, 0.04, emits("DecreaseLiquidity(uint256,uint128,uint256,uint256)", 1))
	},
	"v3-pool": func(t *testing.T, plan *Plan, h history) {
		h.want(t, "cross a tick", 0.12, 0.4, crossesTicks())
		h.want(t, "call the pool", 1, 1, func(r ran) bool { return slices.Contains(r.touched, plan.Landmarks()["pool"]) })
	},
	"order-books": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "cancel an order", 0.3, 0.7, emits("Cancelled(uint48,uint96)", 1))
		h.want(t, "fill several", 0.02, 0.2, emits("Filled(uint48,address,uint24,uint96)", 2))
		h.want(t, "move a price", 0.02, 0.06, emits("AnswerUpdated(int256,uint256,uint256)", 1))
		h.want(t, "are late in a burst", 0.02, 0.3, h.lateInBurst)
	},
	"nft-drops": func(t *testing.T, _ *Plan, h history) {
		launched := map[common.Address]bool{}
		h.want(t, "move votes in a drop that the load launched", 0.3, 0.7, func(r ran) bool {
			for _, launch := range r.events("Launched(address,address,uint64)") {
				launched[common.BytesToAddress(launch.Topics[1][:])] = true
			}
			votes := r.events("DelegateVotesChanged(address,uint256,uint256)")
			return len(votes) > 0 && launched[votes[0].Address]
		})
	},
	"vaults": func(t *testing.T, _ *Plan, h history) {
		last := map[common.Address]common.Hash{}
		h.want(t, "deposit in another strategy than the vault's last deposit did", 0.25, 0.6, func(r ran) bool {
			if len(r.events("Deposit(address,address,uint256,uint256)")) == 0 {
				return false
			}
			before := last[*r.To]
			last[*r.To] = r.logs[0].Topics[2]
			return before != last[*r.To]
		})
	},
	"arbitrage-bots": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "are arbitrages", 0.03, 0.2, emits("Sync(uint112,uint112)", 2))
		h.want(t, "only look", 0.35, 0.55, func(r ran) bool { return r.ok && len(r.logs) == 0 && len(r.touched) > 10 })
	},
	"aave-v3": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "borrow", 0.15, 0.4, emits("Borrow(address,address,address,uint256,uint8,uint256,uint16)", 1))
		h.want(t, "repay", 0.05, 0.3, emits("Repay(address,address,address,uint256,bool)", 1))
	},
	"exchange-safes": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "are a Safe's", 0.45, 0.55, emits("ExecutionSuccess(bytes32,uint256)", 1))
		h.want(t, "pay several", 0.07, 0.13, emits("Transfer(address,address,uint256)", 2))
		h.want(t, "are late in a burst", 0.02, 0.3, h.lateInBurst)
	},
	"entry-point": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "pay", 0.95, 1, emits("Transfer(address,address,uint256)", 1))
		h.want(t, "have an operation that fails", 0.01, 0.06, emits("UserOperationRevertReason(bytes32,address,uint256,bytes)", 1))
	},
	"full-bundles": func(t *testing.T, _ *Plan, h history) {
		const operation = "UserOperationEvent(bytes32,address,address,uint256,bool,uint256,uint256)"
		h.want(t, "have several operations", 1, 1, emits(operation, 2))
		h.want(t, "have five or more", 0.25, 0.45, emits(operation, 5))
		paymaster := h[0].events(operation)[0].Topics[3]
		h.want(t, "have the same paymaster", 1, 1, func(r ran) bool { return r.events(operation)[1].Topics[3] == paymaster })
	},
	"cold-drops": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "move an item", 0.95, 1, emits("Transfer(address,address,uint256)", 1))
		opened := map[common.Address]bool{}
		for _, r := range h {
			opened[*r.To] = true
		}
		if last := h[len(h)-1].At; len(opened) != 1+int(last/(3*time.Second)) || len(opened) < 2 {
			t.Errorf("%d drops in %v", len(opened), last)
		}
	},
	"makers": func(t *testing.T, _ *Plan, h history) {
		h.want(t, "cancel an order", 0.15, 0.45, emits("Cancelled(uint48,uint96)", 1))
		h.want(t, "place one", 0.35, 0.48, emits("Placed(uint48,address,bool,uint24,uint96)", 1))
		h.want(t, "fill one", 0.1, 0.2, emits("Filled(uint48,address,uint24,uint96)", 1))
	},
	"balancer-v2": func(t *testing.T, plan *Plan, h history) {
		const swap, liquidity = "Swap(bytes32,address,address,uint256,uint256)", "PoolBalanceChanged(bytes32,address,address[],int256[],uint256[])"
		for kind, name := range []string{"the stable pool", "the pool of five tokens", "a pool of two"} {
			h.want(t, "swap in "+name, 0.1, 0.7, func(r ran) bool {
				return slices.ContainsFunc(r.events(swap), func(log *types.Log) bool { return int(log.Topics[1][21]) == kind })
			})
		}
		h.want(t, "swap three times or more", 0.05, 0.25, emits(swap, 3))
		h.want(t, "settle inside the vault", 0.2, 0.35, emits("InternalBalanceChanged(address,address,int256)", 1))
		changesLiquidity := func(transferTopic int) func(ran) bool { // a pool mints from nobody, and burns to nobody
			return func(r ran) bool { return emits(liquidity, 1)(r) && r.logs[0].Topics[transferTopic] == common.Hash{} }
		}
		h.want(t, "join a pool", 0.03, 0.07, changesLiquidity(1))
		h.want(t, "leave one", 0.015, 0.05, changesLiquidity(2))
		h.want(t, "gain tokens for nothing", 0.002, 0.03, func(r ran) bool {
			return emits(swap, 3)(r) && len(r.logs) == len(r.events(swap))+1 && r.logs[len(r.logs)-1].Address == plan.Landmarks()["token"]
		})
		h.want(t, "are late in a burst", 0.01, 0.2, h.lateInBurst)
	},
	"seaport": func(t *testing.T, _ *Plan, h history) {
		const fill = "OrderFulfilled(bytes32,address,address,address,(uint8,address,uint256,uint256)[],(uint8,address,uint256,uint256,address)[])"
		h.want(t, "fill an order", 0.65, 0.85, emits(fill, 1))
		h.want(t, "fill several", 0.05, 0.1, emits(fill, 2))
		h.want(t, "pay in native value", 0.3, 0.5, func(r ran) bool { return r.ok && r.Value != nil && r.Value.Sign() > 0 })
		fills, moves := map[common.Hash]int{}, map[[2]common.Hash]int{}
		h.want(t, "fill a part of a bid that another has begun", 0.1, 0.25, func(r ran) bool {
			all := r.events(fill)
			if len(all) == 0 {
				return false
			}
			order := common.Hash(all[0].Data)
			fills[order]++
			return fills[order] > 1
		})
		h.want(t, "sell an item again", 0.02, 0.13, func(r ran) (again bool) {
			for _, log := range r.events("Transfer(address,address,uint256)") {
				if len(log.Topics) == 4 {
					item := [2]common.Hash{common.BytesToHash(log.Address[:]), log.Topics[3]}
					moves[item]++
					again = again || moves[item] > 1
				}
			}
			return again
		})
		h.want(t, "buy at a price that has fallen since it was signed", 0.01, 0.06, func(r ran) bool {
			const offeredKind, price = 6*32 - 1, 13 * 32 // in the event
			all := r.events(fill)
			return len(all) == 1 && all[0].Data[offeredKind] == 2 && !bytes.Contains(r.Data, all[0].Data[price:price+32])
		})
		h.want(t, "lose a race", 0.015, 0.05, reverted)
		h.want(t, "cancel bids", 0.08, 0.2, emits("OrderCancelled(bytes32,address,address)", 1))
		h.want(t, "cancel all their orders", 0.005, 0.02, emits("CounterIncremented(uint256,address)", 1))
		h.want(t, "are late in a burst", 0.01, 0.2, h.lateInBurst)
	},
	"busy-sender": func(t *testing.T, plan *Plan, h history) {
		h.want(t, "come from one account", 0.75, 0.92, func(r ran) bool { return r.From == &plan.Accounts[0] })
	},
	"one-market": func(t *testing.T, _ *Plan, h history) { h.want(t, "swap", 0.4, 0.5, emits(v3Swap, 1)) },
	"two-markets": func(t *testing.T, plan *Plan, h history) {
		first, shared := map[common.Address]bool{}, map[common.Address]bool{}
		for part := range uint8(2) {
			for _, r := range h {
				for _, address := range append(r.touched, r.From.Address) {
					if r.Part == 0 && part == 0 {
						first[address] = true
					} else if r.Part == 1 && first[address] && part == 1 {
						shared[address] = true
					}
				}
			}
		}
		if len(shared) != 2 || !shared[plan.Landmarks()["token"]] {
			t.Errorf("they share more than the dollar's proxy and its code: %v", slices.Collect(maps.Keys(shared)))
		}
	},
	"market": func(t *testing.T, _ *Plan, h history) {
		for i, part := range Parts("market") {
			least, most := 0.02, 0.09
			if part == "transfers" {
				least, most = 0.6, 0.72
			}
			h.want(t, "are "+part, least, most, func(r ran) bool { return int(r.Part) == i })
		}
	},
	"peak": func(t *testing.T, plan *Plan, h history) {
		pool, dollar, parts := plan.Landmarks()["pool"], plan.Landmarks()["token"], Parts("peak")
		for i, part := range parts[:len(parts)-2] {
			h.want(t, "are "+part, 0.01, 0.06, func(r ran) bool { return int(r.Part) == i })
		}
		h.want(t, "are of the eight protocols", 0.17, 0.25, func(r ran) bool { return int(r.Part) < len(parts)-2 })
		h.want(t, "swap on the one pool", 0.17, 0.22, func(r ran) bool {
			syncs := r.events("Sync(uint112,uint112)")
			return parts[r.Part] == "pool" && len(syncs) == 1 && syncs[0].Address == pool
		})
		isPayment := func(r ran) bool { return parts[r.Part] == "transfers" && *r.To == dollar && len(r.logs) == 1 }
		h.want(t, "pay in dollars", 0.55, 0.63, isPayment)
		paid, received, busiest := map[*Account]bool{}, map[common.Hash]int{}, common.Hash{}
		for _, r := range h {
			if isPayment(r) {
				payee := r.logs[0].Topics[2]
				paid[r.From] = true
				if received[payee]++; received[payee] > received[busiest] {
					busiest = payee
				}
			}
		}
		h.want(t, "pay one account", 0.045, 0.075, func(r ran) bool { return isPayment(r) && r.logs[0].Topics[2] == busiest })
		h.want(t, "swap for a user who also pays", 0.1, 0.22, func(r ran) bool { return parts[r.Part] == "pool" && paid[r.From] })
	},
}

func reverted(r ran) bool { return !r.ok }

func eightSeconds(config Config) Config {
	config.Rate, config.Duration = 500, 8*time.Second
	return config
}

func TestProtocolsDoWhatTheyAreFor(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, config Config) {
		t.Parallel()
		plan, oracle := setUp(t, eightSeconds(config))
		all := drawAll(plan)
		if again, _ := NewPlan(plan.Config); !reflect.DeepEqual(all, drawAll(again)) || !reflect.DeepEqual(all, drawAll(plan)) {
			t.Fatal("one seed drew two different loads")
		}
		if math.Abs(float64(len(all))-4000) > 400 {
			t.Errorf("it drew %d transactions", len(all))
		}
		h := runAll(t, oracle, all)
		h.want(t, "revert", 0, 0.05, reverted)
		traits[config.Workload](t, plan, h)
	})
}

// A network keeps only each sender's transactions in order, and runs those of a stage of the setup in any order too.
func TestProtocolsSucceedWhenSendersOvertakeEachOther(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, config Config) {
		t.Parallel()
		config.Seed, config.NoValue = 1, true
		plan, err := NewPlan(eightSeconds(config))
		if err != nil {
			t.Fatal(err)
		}
		for _, stage := range plan.Setup {
			slices.SortStableFunc(stage, func(a, b Tx) int { return a.From.Address.Cmp(b.From.Address) })
		}
		all := drawAll(plan)
		arrival := func(d *Drawn) time.Duration { return d.At + time.Duration(d.From.Address[0])*2*time.Millisecond }
		slices.SortStableFunc(all, func(a, b *Drawn) int { return int(arrival(a) - arrival(b)) })
		runAll(t, runSetup(t, plan), all).want(t, "revert", 0, 0.06, reverted)
	})
}

func TestProtocolsReplayOnManyCoresAsOnOneWhateverTheSeries(t *testing.T) {
	needBytecode(t)
	config := eightSeconds(small("market"))
	plan, serial := setUp(t, config)
	all := drawAll(plan)
	var want []verify.Receipt
	for _, d := range all {
		receipt, _ := serial.Apply(d.Message(), blockAt(d.At))
		want = append(want, receipt)
	}
	for name, seriesOf := range map[string]func(*Drawn) int{
		"by protocol": plan.Guesser(serial).Series,
		"at random":   func(d *Drawn) int { return d.Index % 3 },
		"one for all": func(*Drawn) int { return 1 },
	} {
		pipeline, repeated := runSetup(t, plan).Pipeline(4), 0
		for i, d := range all {
			pipeline.Add(verify.Step{Message: d.Message(), Block: blockAt(d.At), Series: seriesOf(d), Done: func(got *verify.Result) {
				if got.Err != nil || got.Receipt != want[i] {
					t.Errorf("%s: transaction %d gave %v, %v, and not %v", name, i, got.Receipt, got.Err, want[i])
				}
				if got.RanTwice {
					repeated++
				}
			}})
		}
		pipeline.Close()
		if name == "one for all" && repeated > len(all)/10 {
			t.Errorf("%s: %d of %d ran twice", name, repeated, len(all))
		}
	}
}

func TestPeakReplaysOnManyCoresAsOnOneWhateverIsGuessed(t *testing.T) {
	needBytecode(t)
	plan, serial := setUp(t, eightSeconds(small("peak")))
	parallel := runSetup(t, plan)
	guesser, pipeline := plan.Guesser(parallel), parallel.Pipeline(4)
	defer pipeline.Close()
	ofThePool := 0
	for i, d := range drawAll(plan) {
		step, pool := verify.Step{Message: d.Message(), Block: blockAt(d.At), Series: guesser.Series(d)}, plan.Landmarks()["pool"]
		reserves := serial.Slot(pool, uniswapReserves)
		want, _ := serial.Apply(d.Message(), step.Block)
		step.Guesses = guesser.Before(&d.Tx, want.OK, step.Block.Time)
		for _, guess := range step.Guesses {
			if guess.Address != pool || guess.Slot != uniswapReserves {
				continue
			}
			if ofThePool++; guess.Value != reserves {
				t.Fatalf("transaction %d finds the reserves %v, and not %v as guessed", i, reserves, guess.Value)
			}
		}
		if n := len(step.Guesses); n > 0 && i%3 == 0 {
			step.Guesses[i/3%n].Value = common.Hash{}
		}
		step.Done = func(got *verify.Result) {
			if got.Err != nil || got.Receipt != want {
				t.Errorf("transaction %d gave %v, %v, and not %v", i, got.Receipt, got.Err, want)
			}
		}
		pipeline.Add(step)
	}
	if ofThePool == 0 {
		t.Error("the pool's reserves were never guessed")
	}
}

func TestTheSetupHasTheSizeAskedFor(t *testing.T) {
	needBytecode(t)
	config := small("market")
	config.Contracts, config.OldSlots, config.GasPrice = 1500, 30_000, big.NewInt(1)
	plan, err := NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	kinds := map[entry.Kind]int{}
	for key := range setUpMemory(plan).values {
		kinds[key.Kind]++
	}
	if contracts := kinds[entry.Code] - minContracts; contracts < 1450 || contracts > 1550 || kinds[entry.Storage] < config.OldSlots {
		t.Errorf("it has %d contracts and %d slots", contracts, kinds[entry.Storage])
	}
}

func TestACopiedCacheNeedsNoNPM(t *testing.T) {
	original, config := needBytecode(t), small("v3-pool")
	config.Cache = t.TempDir()
	t.Setenv("PATH", "")
	copied := filepath.Join(config.Cache, filepath.Base(original))
	if _, err := NewPlan(config); !errors.Is(err, protocols.ErrNoNPM) || !strings.Contains(err.Error(), copied) {
		t.Errorf("with an empty cache: %v", err)
	}
	if err := os.Symlink(original, copied); err != nil {
		t.Fatal(err)
	}
	if _, err := NewPlan(config); err != nil {
		t.Error(err)
	}
}
