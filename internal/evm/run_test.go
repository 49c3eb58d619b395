package evm

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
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
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/workload"
	"weft.dev/weft/lab/workload/protocols"
)

// twins run each message as compiled traces and on the bare interpreter. A failed self-check fails the test, so it hides nothing.
type twins struct {
	*testing.T
	quick, plain *Machine
}

func newTwins(t *testing.T) twins {
	tw := twins{t, NewMachine(1), NewMachine(1)}
	tw.quick.UseTraces(compiled.NewCache())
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
	same := reflect.DeepEqual(got, want) && slices.Equal(quick.asked, plain.asked)
	if got.OverBudget || want.OverBudget { // either may have stopped first
		n := min(len(quick.asked), len(plain.asked))
		same = (got.OverBudget || got.Aborted) && (want.OverBudget || want.Aborted) && slices.Equal(quick.asked[:n], plain.asked[:n])
	}
	if !same || !tw.quick.traces.On() {
		tw.Fatalf("%+v\n got %+v after %d questions\nwant %+v after %d", msg, got, len(quick.asked), want, len(plain.asked))
	}
	return want
}

// checkBudget demands that both ways of running stop exactly if the peak is over the budget. An entry's verdict depends on that.
func (tw twins) checkBudget(env Env, msg *Message, state State, peak uint64) {
	tw.Helper()
	for env.Budget = max(peak, 2) - 1; env.Budget <= peak; env.Budget++ {
		if r := tw.run(env, msg, state, 0); r.OverBudget != (peak > env.Budget) {
			tw.Fatalf("%+v\nhas a peak of %d gas, but a budget of %d gives %+v", msg, peak, env.Budget, r)
		}
	}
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

// wantHits fails a test that hardly ran a trace.
func (tw twins) wantHits(least float64) {
	p := tw.quick.traces
	hits, misses := float64(p.Hits.Load()), float64(p.Misses.Load())
	tw.Logf("%.0f hits and %.0f misses (%.1f%% hit), on %d traces", hits, misses, 100*hits/(hits+misses), p.Compiled.Load())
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

// shake runs msg, and then variations of it on the traces that this leaves.
func (tw twins) shake(r *rand.Rand, env Env, msg *Message, state *memory, times int) *Result {
	ran := tw.run(env, msg, state, 0)
	tw.run(env, msg, state, 0)
	tw.run(env, msg, state, 1+r.IntN(len(ran.Accesses)+2))
	tw.checkBudget(env, msg, state, ran.PeakGas)
	for range times {
		mutant, changed := mutate(r, *msg, state, ran)
		later := Env{Block: env.Block + r.Uint64N(2), Time: env.Time + r.Uint64N(2), Ancestry: env.Ancestry, Budget: pick(r, 0, 0, NoLimit, ran.PeakGas, r.Uint64N(ran.PeakGas+1))}
		if result := tw.run(later, mutant, changed, 0); later.Budget == 0 {
			tw.checkBudget(later, mutant, changed, result.PeakGas)
		}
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

// workloads yields each workload, and again with Uniswap if that is installed. Those on real bytecode need npm.
func workloads(yield func(string, workload.Config) bool) {
	if _, err := protocols.Fetch(""); !errors.Is(err, protocols.ErrNoNPM) {
		for _, name := range protocols.Names() {
			if !yield(name, workload.Config{Workload: name, Duration: time.Second, Senders: 1000, Contracts: 100}) {
				return
			}
		}
	}
	for _, name := range workload.Names() {
		config := workload.Config{Workload: name, Duration: time.Second, Senders: 1000, Contracts: 100}
		if name == "fill" { // it needs a network
			continue
		}
		if !yield(name, config) {
			return
		}
		if config.Uniswap = os.Getenv("WEFT_UNISWAP"); config.Uniswap != "" && !yield(name+" on Uniswap", config) {
			return
		}
	}
}

// setUp returns the state after a workload's setup, and its load.
func setUp(t testing.TB, config workload.Config) (*memory, *workload.Stream) {
	plan, err := workload.NewPlan(config)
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
	return state, plan.Stream()
}

func forEachWorkload(t *testing.T, transactions float64, test func(*testing.T, *memory, *workload.Stream)) {
	for name, config := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.Rate = transactions
			state, stream := setUp(t, config)
			test(t, state, stream)
		})
	}
}

func TestTracesOnWorkloads(t *testing.T) {
	forEachWorkload(t, 150, func(t *testing.T, state *memory, stream *workload.Stream) {
		tw, r := newTwins(t), rand.New(rand.NewPCG(1, 1))
		for d := stream.Next(); d != nil; d = stream.Next() {
			env, msg := Env{Block: 1, Time: uint64(d.Index / 4)}, messageOf(&d.Tx)
			if d.Index%25 == 0 {
				tw.sweepGas(r, env, *msg, state, 100)
			}
			state.apply(tw.shake(r, env, msg, state, 6))
		}
		tw.wantHits(0.5)
	})
}

func TestMachinesShareTraces(t *testing.T) {
	forEachWorkload(t, 2000, func(t *testing.T, state *memory, stream *workload.Stream) {
		machines := []twins{newTwins(t), newTwins(t)}
		traces := machines[0].quick.traces
		machines[1].quick.UseTraces(traces)
		for d := stream.Next(); d != nil; d = stream.Next() {
			var results [2]*Result
			var both sync.WaitGroup
			for i, tw := range machines {
				both.Go(func() { results[i] = tw.quick.Run(Env{Block: 1, Time: uint64(d.Index / 500)}, messageOf(&d.Tx), state) })
			}
			if both.Wait(); !reflect.DeepEqual(results[0], results[1]) || !traces.On() {
				t.Fatalf("transaction %d: %+v and %+v", d.Index, results[0], results[1])
			}
			state.apply(results[0])
		}
		machines[0].wantHits(0.5)
	})
}

func TestTracesOnStateTests(t *testing.T) {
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
	tw, r, cases := newTwins(t), rand.New(rand.NewPCG(1, 1)), 0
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
					tw.shake(r, Env{Block: 1, Time: 1000}, &tx.Message, state, 20)
					tw.sweepGas(r, Env{Block: 1, Time: 1000}, tx.Message, state, 10)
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
