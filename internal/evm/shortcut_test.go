package evm

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"io"
	"maps"
	"math/big"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/evm/straight"
	"weft.dev/weft/internal/workload"
)

// reckless records at first sight and never checks, so that nothing hides a wrong program from the tests.
var reckless = straight.Policy{RecordAfter: 1}

// twins run each message with programs and on the bare interpreter.
type twins struct {
	*testing.T
	quick, plain *Machine
}

func newTwins(t *testing.T, programs *straight.Cache) twins {
	tw := twins{t, NewMachine(1), NewMachine(1)}
	tw.quick.programs = programs
	return tw
}

// A witness notes what it is asked, and refuses the question with a given number.
type witness struct {
	State
	asked  []question
	refuse int
}

func (w *witness) Get(k entry.Key) (common.Hash, bool) {
	w.asked = append(w.asked, question{key: k})
	value, _ := w.State.Get(k)
	return value, len(w.asked) != w.refuse
}

func (w *witness) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	w.asked = append(w.asked, question{entry.Key{Address: address, Slot: hash}, true})
	code, _ := w.State.Code(address, hash)
	return code, len(w.asked) != w.refuse
}

func (tw twins) run(env Env, msg *Message, state State, refuse int) *Result {
	tw.Helper()
	quick, plain := &witness{State: state, refuse: refuse}, &witness{State: state, refuse: refuse}
	got, want := tw.quick.Run(env, msg, quick), tw.plain.Trace(env, msg, plain, nil)
	if !reflect.DeepEqual(got, want) || !slices.Equal(quick.asked, plain.asked) || !tw.quick.programs.On() {
		tw.Fatalf("%+v\n got %+v after %d questions\nwant %+v after %d", msg, got, len(quick.asked), want, len(plain.asked))
	}
	return want
}

// sweepGas finds the least gas with which msg does what it does with plenty, and tries amounts around and below it.
func (tw twins) sweepGas(r *rand.Rand, env Env, msg Message, state State, tries int) {
	plenty := tw.run(env, &msg, state, 0)
	low, high := uint64(0), msg.Gas
	for low+1 < high {
		msg.Gas = (low + high) / 2
		if got := tw.run(env, &msg, state, 0); got.Err == plenty.Err && got.GasUsed == plenty.GasUsed {
			high = msg.Gas
		} else {
			low = msg.Gas
		}
	}
	for range tries {
		msg.Gas = r.Uint64N(high + 3000)
		tw.run(env, &msg, state, 0)
	}
}

// wantHits fails a test that hardly ran a program.
func (tw twins) wantHits(least float64) {
	p := tw.quick.programs
	hits, misses := float64(p.Hits.Load()), float64(p.Misses.Load())
	tw.Logf("%.0f hits and %.0f misses (%.1f%% hit), on %d paths", hits, misses, 100*hits/(hits+misses), p.Recorded.Load())
	if !(hits/(hits+misses) >= least) {
		tw.Errorf("want a share of %v hits", least)
	}
}

func (m *memory) apply(r *Result) {
	for _, access := range r.Accesses {
		m.values[access.Key] = access.After
	}
	for _, code := range r.Code {
		m.code[crypto.Keccak256Hash(code)] = code
	}
}

func (m *memory) deploy(at common.Address, code []byte) {
	hash := crypto.Keccak256Hash(code)
	m.values[entry.Key{Address: at, Kind: entry.Code}], m.code[hash] = hash, code
}

// mutate changes some of the inputs of a run, often to each other, which makes slots and accounts coincide.
func mutate(r *rand.Rand, msg Message, state *memory, ran *Result) (*Message, State) {
	words := []common.Hash{{}, {31: 1}, {31: byte(r.Uint32())}, common.MaxHash, common.BytesToHash(msg.From[:])}
	for _, x := range ran.Accesses {
		words = append(words, x.Before, x.After, common.BytesToHash(x.Key.Address[:]))
	}
	word := func() common.Hash { return words[r.IntN(len(words))] }
	changed := overlay{state, map[entry.Key]common.Hash{}}
	msg.Data = slices.Clone(msg.Data)
	for range 1 + r.IntN(2) {
		switch choice := r.IntN(10); {
		case choice < 2 && len(msg.Data) >= 32:
			copy(msg.Data[len(msg.Data)-32*(1+r.IntN(len(msg.Data)/32)):], word().Bytes())
		case choice < 3 && len(msg.Data) > 0:
			msg.Data[r.IntN(len(msg.Data))] ^= 1 << r.IntN(8)
		case choice < 6 && len(ran.Accesses) > 0:
			if k := ran.Accesses[r.IntN(len(ran.Accesses))].Key; k.Kind == entry.Code {
				changed.values[k] = state.values[entry.Key{Address: common.BytesToAddress(word().Bytes()), Kind: entry.Code}]
			} else {
				changed.values[k] = word()
			}
		case choice == 6:
			msg.From, msg.Call, msg.Nonce = common.BytesToAddress(word().Bytes()), r.IntN(2) == 0, r.Uint64N(2)
		case choice == 7:
			msg.Value.SetUint64(r.Uint64N(3) * r.Uint64N(80))
		case choice == 8 && len(ran.Accesses) > 0:
			k := ran.Accesses[r.IntN(len(ran.Accesses))].Key
			msg.AccessList = types.AccessList{{Address: k.Address, StorageKeys: []common.Hash{k.Slot}}}
		default:
			msg.Gas = min(MaxTxGas, r.Uint64N(2*ran.PeakGas+1))
		}
	}
	return &msg, changed
}

type overlay struct {
	*memory
	values map[entry.Key]common.Hash
}

func (o overlay) Get(k entry.Key) (common.Hash, bool) {
	if value, ok := o.values[k]; ok {
		return value, true
	}
	return o.memory.Get(k)
}

// shake runs msg, and then variations of it on the program that this leaves.
func (tw twins) shake(r *rand.Rand, env Env, msg *Message, state *memory, times int) *Result {
	ran := tw.run(env, msg, state, 0)
	tw.run(env, msg, state, 0)
	tw.run(env, msg, state, 1+r.IntN(len(ran.Accesses)+2))
	for range times {
		mutant, changed := mutate(r, *msg, state, ran)
		tw.run(Env{env.Block + r.Uint64N(2), env.Time + r.Uint64N(2)}, mutant, changed, 0)
	}
	return ran
}

func messageOf(tx *workload.Tx) *Message {
	msg := &Message{From: tx.From.Address, To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data}
	if tx.Value != nil {
		msg.Value.SetFromBig(tx.Value)
	}
	return msg
}

// forEachWorkload runs a test on the state after each workload's setup, and again with Uniswap if it is installed.
func forEachWorkload(t *testing.T, transactions int, test func(*testing.T, *memory, *workload.Stream)) {
	for _, name := range workload.Names() {
		if name == "fill" { // it needs a network
			continue
		}
		for _, uniswap := range slices.Compact([]string{"", os.Getenv("WEFT_UNISWAP")}) {
			t.Run(name+strings.Repeat(" on Uniswap", min(1, len(uniswap))), func(t *testing.T) {
				t.Parallel()
				plan, err := workload.NewPlan(workload.Config{
					Workload: name, Uniswap: uniswap, Rate: float64(transactions), Duration: time.Second, Senders: 1000, Contracts: 100,
				})
				if err != nil {
					t.Fatal(err)
				}
				state, machine := newMemory(), NewMachine(1)
				state.values[entry.Key{Address: plan.Treasury.Address, Kind: entry.Balance}] = common.BigToHash(plan.Funding)
				for _, stage := range plan.Setup {
					for i := range stage {
						state.apply(machine.Trace(Env{}, messageOf(&stage[i]), state, nil))
					}
				}
				test(t, state, plan.Stream())
			})
		}
	}
}

func TestProgramsOnWorkloads(t *testing.T) {
	forEachWorkload(t, 150, func(t *testing.T, state *memory, stream *workload.Stream) {
		tw, r := newTwins(t, straight.NewCache(reckless)), rand.New(rand.NewPCG(1, 1))
		for d := stream.Next(); d != nil; d = stream.Next() {
			env, msg := Env{1, uint64(d.Index / 4)}, messageOf(&d.Tx)
			if d.Index%25 == 0 {
				tw.sweepGas(r, env, *msg, state, 100)
			}
			state.apply(tw.shake(r, env, msg, state, 6))
		}
		if !strings.Contains(t.Name(), "factory") { // a run that creates is not recorded
			tw.wantHits(0.3)
		}
	})
}

func TestMachinesShareProgramsUnderANodesPolicy(t *testing.T) {
	forEachWorkload(t, 2000, func(t *testing.T, state *memory, stream *workload.Stream) {
		programs := straight.NewCache(straight.Careful)
		machines := []twins{newTwins(t, programs), newTwins(t, programs)}
		for d := stream.Next(); d != nil && d.Gas <= 2_000_000; d = stream.Next() {
			var results [2]*Result
			var both sync.WaitGroup
			for i, tw := range machines {
				both.Go(func() { results[i] = tw.quick.Run(Env{1, uint64(d.Index / 500)}, messageOf(&d.Tx), state) })
			}
			if both.Wait(); !reflect.DeepEqual(results[0], results[1]) || !programs.On() {
				t.Fatalf("transaction %d: %+v and %+v", d.Index, results[0], results[1])
			}
			state.apply(results[0])
		}
		if programs.Misses.Load() > 0 {
			machines[0].wantHits(0)
		}
	})
}

func TestProgramsOnStateTests(t *testing.T) {
	path := os.Getenv("WEFT_STATE_TESTS")
	if path == "" {
		t.Skip("skipped: WEFT_STATE_TESTS does not name a .tar.gz of ethereum/tests' GeneralStateTests")
	}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Open(path)
	must(err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(err)
	tw, r, cases := newTwins(t, straight.NewCache(reckless)), rand.New(rand.NewPCG(1, 1)), 0
	for archive := tar.NewReader(unzipped); ; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		}
		if must(err); !strings.HasSuffix(header.Name, ".json") {
			continue
		}
		var tests map[string]struct {
			Pre  types.GenesisAlloc
			Post struct {
				Cancun []struct{ TxBytes hexutil.Bytes }
			}
			Transaction struct{ Sender common.Address }
		}
		must(json.NewDecoder(archive).Decode(&tests))
		for _, name := range slices.Sorted(maps.Keys(tests)) {
			test := tests[name]
			state := memoryOf(test.Pre)
			for _, c := range test.Post.Cancun {
				if tx, err := Decode(c.TxBytes, test.Transaction.Sender); err == nil {
					tx.Gas = min(tx.Gas, 2_000_000) // some spin until it is gone
					tw.shake(r, Env{1, 1000}, &tx.Message, state, 20)
					tw.sweepGas(r, Env{1, 1000}, tx.Message, state, 10)
					cases++
				}
			}
		}
	}
	t.Logf("%d cases", cases)
	tw.wantHits(0.2)
}

func memoryOf(accounts types.GenesisAlloc) *memory {
	m := newMemory()
	for address, account := range accounts {
		m.values[entry.Key{Address: address, Kind: entry.Balance}] = common.BigToHash(account.Balance)
		m.values[entry.Key{Address: address, Kind: entry.Nonce}] = common.BigToHash(new(big.Int).SetUint64(account.Nonce))
		if len(account.Code) > 0 {
			m.deploy(address, account.Code)
		}
		for slot, value := range account.Storage {
			m.values[entry.Key{Address: address, Kind: entry.Storage, Slot: slot}] = value
		}
	}
	return m
}

// Each case files the program of other code under the code that then runs.
func TestAWrongProgramIsCaught(t *testing.T) {
	right := func() *program.Program { return program.New().Sstore(1, 7) }
	for name, wrong := range map[string]*program.Program{
		"value":    program.New().Sstore(1, 8),
		"gas":      right().Op(vm.JUMPDEST),
		"question": program.New().Sstore(2, 7),
	} {
		t.Run(name, func(t *testing.T) {
			programs := straight.NewCache(straight.Careful)
			tw, msg := newTwins(t, programs), &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}
			key := straight.KeyOf(1, crypto.Keccak256Hash(right().Bytes()), nil)
			programs.Record(key, &straight.Call{From: sender, To: a}, &tw.plain.world, func(hooks *tracing.Hooks) bool {
				return !tw.plain.Trace(Env{}, msg, newMemory(wrong), hooks).Aborted
			})
			got, want := tw.quick.Run(Env{}, msg, newMemory(right())), tw.plain.Trace(Env{}, msg, newMemory(right()), nil)
			if !reflect.DeepEqual(got, want) || programs.On() || programs.Faults.Load() != 1 {
				t.Errorf("got %+v, want %+v; %d faults", got, want, programs.Faults.Load())
			}
		})
	}
}

func TestASenderCannotMakeRecordingTheMainCost(t *testing.T) {
	// Each value of the argument is a new path, thousands of opcodes long.
	p := program.New().Push(4).Op(vm.CALLDATALOAD, vm.CALLDATALOAD)
	for range 5000 {
		p.Op(vm.JUMPDEST)
	}
	programs := straight.NewCache(straight.Careful)
	tw, state := newTwins(t, programs), newMemory(p)
	const calls = 10_000
	for i := range uint64(calls) {
		tw.quick.Run(Env{}, &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000, Data: uint256.NewInt(i).PaddedBytes(36)}, state)
	}
	if n := programs.Recorded.Load(); n == 0 || n > calls/40 {
		t.Errorf("recorded %d of %d calls", n, calls)
	}
}
