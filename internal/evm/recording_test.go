package evm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

func everyKey(*entry.Key) bool { return true }

// A recorded is a run and its recording.
type recorded struct {
	*Recording
	env    Env
	msg    *Message
	varies func(*entry.Key) bool
	result *Result
}

// record returns nil if the run can't be recorded.
func (tw twins) record(env Env, msg *Message, state State, varies func(*entry.Key) bool) *recorded {
	rec, result := tw.quick.Record(env, msg, state, varies)
	if !tw.quick.traces.On() {
		tw.Fatalf("%+v: a fault", msg)
	}
	if rec == nil {
		return nil
	}
	return &recorded{rec, env, msg, varies, withoutContents(result)}
}

// withoutContents leaves what a replay vouches for.
func withoutContents(r *Result) *Result {
	r.Output = nil
	for i := range r.Logs {
		r.Logs[i] = entry.Log{Address: r.Logs[i].Address}
	}
	return r
}

// replay demands that a replay either fails, or has the interpreter's result. It reports which. A key that was not to vary fails it.
func (tw twins) replay(rec *recorded, state State) (held bool) {
	tw.Helper()
	got := *rec.result
	got.Accesses = slices.Clone(got.Accesses)
	for _, access := range got.Accesses {
		if value, _ := state.Get(access.Key); value != access.Before && !rec.varies(&access.Key) {
			return false
		}
	}
	read := func(i int) *common.Hash {
		got.Accesses[i].Before, _ = state.Get(got.Accesses[i].Key)
		return &got.Accesses[i].Before
	}
	if !tw.quick.Replay(rec.Recording, read, func(i int, after common.Hash) { got.Accesses[i].After = after }) {
		return false
	}
	if want := withoutContents(tw.plain.Trace(rec.env, rec.msg, state, nil)); !got.equal(want) {
		tw.Fatalf("%+v\nreplayed %+v\n    want %+v", rec.msg, got, want)
	}
	return true
}

// shakeRecording records a run, and replays it on changed values: mostly by a little, so that guards often hold. It returns how often they did.
func (tw twins) shakeRecording(r *rand.Rand, env Env, msg *Message, state *memory, ran *Result, times int) (held int) {
	env.Budget = NoLimit
	odd := byte(r.IntN(2))
	varies := pick(r, everyKey, everyKey, func(k *entry.Key) bool { return (k.Slot[31]^k.Address[19])&1 == odd })
	rec := tw.record(env, msg, state, varies)
	if rec == nil {
		return 0
	}
	if !tw.replay(rec, state) {
		tw.Fatalf("%+v: a guard failed on the recorded values", msg)
	}
	for range 2 * times * min(1, len(ran.Accesses)) {
		changed := overlay{state, map[entry.Key]common.Hash{}}
		for range 1 + r.IntN(3) {
			x, other := pick(r, ran.Accesses...), pick(r, ran.Accesses...)
			word := new(uint256.Int).SetBytes32(x.Before[:])
			near := word.Add(word, pick(r, uint256.NewInt(1), uint256.NewInt(r.Uint64N(1000)), new(uint256.Int).SetAllOne())).Bytes32()
			if x.Key.Kind == entry.Storage || x.Key.Kind == entry.Balance {
				changed.values[x.Key] = pick[common.Hash](r, near, near, near, randomWord(r).Bytes32(), randomWord(r).Bytes32(), x.After, other.Before, common.Hash{})
			}
		}
		if tw.replay(rec, changed) && len(changed.values) > 0 {
			held++
		}
	}
	return held
}

// shakeStatefulContracts replays calls of the contracts that a seed makes. A replay has no output, so these leave all their words in the state.
func (tw twins) shakeStatefulContracts(seed uint64) (held int) {
	defer func() {
		if tw.Failed() {
			tw.Logf("the seed was %d", seed)
		}
	}()
	r := rand.New(rand.NewPCG(seed, 0))
	state, _ := randomWorld(r, seed, true)
	for range 10 {
		msg := &Message{From: sender, To: new(pick(r, contracts...)), Nonce: r.Uint64N(2), Gas: 1_000_000, Value: uint256.Int{r.Uint64N(2)}, Data: []byte{1, 2, 3, 4}}
		for range 4 {
			msg.Data = append(msg.Data, randomWord(r).PaddedBytes(32)...)
		}
		env := Env{Block: 300, Time: 7, Ancestry: ancestries()[300]}
		ran := tw.run(env, msg, state, 0)
		held += tw.shakeRecording(r, env, msg, state, ran, 8)
		state.apply(ran)
	}
	return held
}

func TestReplaysOnRandomContracts(t *testing.T) {
	t.Parallel()
	const seeds = 1500
	tw, held := newTwins(t), 0
	for seed := range uint64(seeds) {
		held += tw.shakeStatefulContracts(seed)
	}
	if t.Logf("%d replays on changed values held", held); held < 10*seeds {
		t.Error("that is too few")
	}
}

func FuzzReplays(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { newTwins(t).shakeStatefulContracts(seed) })
}

// Random contracts seldom come to these. Slot 0 of a and all balances vary, between every two of a few values.
func TestReplaysInRareCases(t *testing.T) {
	p := program.New
	slot := func(p *program.Program) *program.Program { return p.Op(vm.PUSH0, vm.SLOAD) }
	keep := func(p *program.Program) *program.Program { return p.Op(vm.PUSH1, 7, vm.ADD, vm.PUSH1, 1, vm.SSTORE) }
	pay := func(to common.Address) *program.Program {
		return slot(p().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0)).Push(to).Op(vm.GAS, vm.CALL)
	}
	inMemory := func() *program.Program { return slot(p()).Op(vm.PUSH0, vm.MSTORE) }
	// onlyOutermost makes a call without data run inner instead.
	onlyOutermost := func(outer, inner *program.Program) *program.Program {
		return p().Op(vm.CALLDATASIZE, vm.PUSH1, vm.OpCode(5+inner.Size()), vm.JUMPI).Append(inner.Bytes()).Op(vm.STOP, vm.JUMPDEST).Append(outer.Bytes())
	}
	for name, c := range map[string]struct {
		a, b    *program.Program
		follows bool // a change of the slot from 1 to 2
	}{
		"a value is sent":           {keep(pay(b)), keep(p().Op(vm.CALLVALUE)), true},
		"a delegate sees the value": {onlyOutermost(pay(b), keep(p().Op(vm.CALLVALUE))), p().DelegateCall(nil, a, 0, 0, 0, 0), true},
		"a contract pays itself":    {onlyOutermost(keep(pay(a).Op(vm.SELFBALANCE)), p()), p(), true},
		"an empty account is paid":  {keep(pay(nobody).Push(nobody).Op(vm.EXTCODEHASH)), p(), true},
		"a precompile's input":      {keep(inMemory().StaticCall(nil, 2, 0, 32, 0, 32).Op(vm.PUSH0, vm.MLOAD)), p(), false},
		"a transient key":           {keep(slot(p().Push(5)).Op(vm.TSTORE, vm.PUSH1, 1, vm.TLOAD)), p(), false},
		"a transient value":         {keep(slot(p()).Op(vm.PUSH0, vm.TSTORE, vm.PUSH0, vm.TLOAD)), p(), true},
		"a reverted write":          {p().DelegateCall(nil, b, 0, 0, 0, 0), keep(slot(p())).Op(vm.PUSH0, vm.PUSH0, vm.REVERT), true},
		"a precompile after a call": {keep(p().DelegateCall(nil, b, 0, 0, 0, 0).StaticCall(nil, 2, 0, 0, 0, 32).Op(vm.PUSH0, vm.MLOAD)), inMemory().Return(0, 32), true},
	} {
		t.Run(name, func(t *testing.T) {
			tw, env := newTwins(t), Env{Budget: NoLimit}
			c.b.Op(vm.STOP)
			stateOf := func(n byte) State {
				state := newMemory(c.a, c.b)
				state.values[entry.Key{Address: a}] = common.Hash{31: n % 3}
				state.values[entry.Key{Address: a, Kind: entry.Balance}] = common.Hash{31: 3 - n/3%4}
				state.values[entry.Key{Address: nobody, Kind: entry.Balance}] = common.Hash{31: n / 12}
				state.values[entry.Key{Address: b, Kind: entry.Balance}] = common.Hash{31: n / 12}
				return state
			}
			for recorded := range byte(48) {
				varies := func(k *entry.Key) bool { return recorded < 24 || k.Kind == entry.Storage }
				rec := tw.record(env, callWith(200_000, 0), stateOf(recorded%24), varies)
				if recorded == 1 && (rec == nil || tw.replay(rec, stateOf(2)) != c.follows) {
					t.Fatalf("the replay should hold: %v", c.follows)
				}
				for replayed := byte(0); rec != nil && replayed < 24; replayed++ {
					tw.replay(rec, stateOf(replayed))
				}
			}
		})
	}
}

// No input is known that makes a replay panic, so this one has lost its steps.
func TestAReplayThatPanicsOnlyFails(t *testing.T) {
	if newTwins(t).quick.Replay(new(Recording), nil, nil) {
		t.Error("it holds")
	}
}
