package evm

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

var sender, a, b, nobody = common.Address{'S'}, common.Address{'A'}, common.Address{'B'}, common.Address{'N'}

type memory struct {
	values map[entry.Key]common.Hash
	code   map[common.Hash][]byte
	refuse *entry.Key
}

// newMemory gives the sender 100 wei, and the programs to a and b.
func newMemory(programs ...*program.Program) *memory {
	m := &memory{values: map[entry.Key]common.Hash{{Address: sender, Kind: entry.Balance}: {31: 100}}, code: map[common.Hash][]byte{}}
	for i, p := range programs {
		hash := crypto.Keccak256Hash(p.Bytes())
		m.values[entry.Key{Address: []common.Address{a, b}[i], Kind: entry.Code}], m.code[hash] = hash, p.Bytes()
	}
	return m
}

func (m *memory) Get(k entry.Key) (common.Hash, bool) {
	return m.values[k], m.refuse == nil || k != *m.refuse
}

func (m *memory) Code(_ common.Address, hash common.Hash) ([]byte, bool) { return m.code[hash], true }

// describe writes accesses as "A.code A.1=7": the key, and the new value if it changed.
func describe(accesses []Access) string {
	var words []string
	for _, x := range accesses {
		who := "new"
		if slices.Contains([]common.Address{sender, a, b, nobody}, x.Key.Address) {
			who = string(x.Key.Address[:1])
		}
		word := who + "." + []string{x.Key.Slot.Big().String(), "balance", "nonce", "code"}[x.Key.Kind]
		if x.After != x.Before {
			word += "=" + x.After.Big().String()
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// What a run computes is compared with go-ethereum by the state tests. This is about what it touches.
func TestAccesses(t *testing.T) {
	p := program.New
	revert := func(p *program.Program) *program.Program { return p.Push(0).Push(0).Op(vm.REVERT) }
	codeHash := func(of common.Address) *program.Program { return p().Push(of).Op(vm.EXTCODEHASH) }
	shortLived := p().Sstore(1, 1).Selfdestruct(b).Bytes()
	machine := NewMachine(1)
	for name, c := range map[string]struct {
		a, b *program.Program
		msg  Message
		want string
		err  error
	}{
		"a sender is not touched":  {a: p().Sstore(1, 7), msg: Message{Nonce: 5}, want: "A.code A.1=7"},
		"but by its first":         {a: revert(p()), want: "S.nonce=1 A.code", err: ErrExecutionReverted},
		"and not by a call":        {a: p().Op(vm.STOP), msg: Message{Call: true, Gas: 1 << 30}, want: "A.code"},
		"value":                    {a: p().Op(vm.STOP), msg: Message{Nonce: 5, Value: uint256.Int{30}}, want: "S.balance=70 A.code A.balance=30"},
		"value that is lacking":    {a: p().Op(vm.STOP), msg: Message{Value: uint256.Int{101}}, want: "S.nonce=1 S.balance", err: ErrInsufficientFunds},
		"a reverted frame":         {a: p().Call(nil, b, 0, 0, 0, 0, 0), b: revert(p().Sstore(2, 2)), msg: Message{Nonce: 5}, want: "A.code B.code B.2"},
		"a precompile":             {a: p().StaticCall(nil, 4, 0, 0, 0, 0), msg: Message{Nonce: 5}, want: "A.code"},
		"transient storage":        {a: p().Tstore(1, 1), msg: Message{Nonce: 5}, want: "A.code"},
		"the sender is not empty":  {a: codeHash(sender), msg: Message{Nonce: 5}, want: "A.code"},
		"nor is a contract":        {a: codeHash(b), b: p().Op(vm.STOP), msg: Message{Nonce: 5}, want: "A.code B.code"},
		"an empty account":         {a: codeHash(nobody), msg: Message{Nonce: 5}, want: "A.code N.code N.nonce N.balance"},
		"created, then destructed": {a: p().Create2(shortLived, 0), b: p().Op(vm.STOP), msg: Message{Nonce: 5}, want: "A.code A.nonce=1 new.code new.nonce new.1 B.code new.balance"},
		"a call from a contract":   {a: p().Create2(nil, 0), msg: Message{From: a, Nonce: 5, Call: true}, want: "A.code A.nonce=2 new.code new.nonce=1"},
	} {
		if c.msg.To = &a; c.msg.From != a {
			c.msg.From = sender
		}
		c.msg.Gas = max(c.msg.Gas, 200_000)
		state := newMemory(slices.DeleteFunc([]*program.Program{c.a, c.b}, func(p *program.Program) bool { return p == nil })...)
		r := machine.Run(Env{}, &c.msg, state)
		if got := describe(r.Accesses); got != c.want || !errors.Is(r.Err, c.err) {
			t.Errorf("%s: got %q, %v; want %q, %v", name, got, r.Err, c.want, c.err)
		}
	}
}

// A gateway charges a client for a run by its gas at most, so work before an abort would otherwise be free.
func TestAnAbortedRunSaysWhatItSpent(t *testing.T) {
	const burnt = 400_000
	blake := program.New().Push(burnt).Push(224).Op(vm.SHL, vm.PUSH0, vm.MSTORE).StaticCall(nil, blake2F, 0, 213, 0, 0)
	state := newMemory(program.New().Call(nil, b, 0, 0, 0, 0, 0), blake.Op(vm.DUP1, vm.SSTORE))
	state.refuse = &entry.Key{Address: b, Slot: common.Hash{31: 1}}
	m, env, msg := NewMachine(1), Env{Budget: NoLimit}, &Message{From: sender, To: &a, Nonce: 1, Gas: 1_000_000}
	for name, run := range map[string]func() *Result{
		"interpreted": func() *Result { return m.Trace(env, msg, state, nil) },
		"compiled":    func() *Result { return m.runCompiled(env, msg, state) },
	} {
		if r := run(); !r.Aborted || m.Spent() < burnt || m.Spent() > burnt+50_000 {
			t.Errorf("%s: %+v, having spent %d", name, r, m.Spent())
		}
	}
}

func TestMachineOutlivesAnAbort(t *testing.T) {
	state := newMemory(program.New().StaticCall(nil, b, 0, 0, 0, 0).Sstore(1, 1), program.New().Push(2).Op(vm.SLOAD))
	machine, msg := NewMachine(1), &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}
	state.refuse = &entry.Key{Address: b, Slot: common.Hash{31: 2}}
	aborted := machine.Run(Env{}, msg, state)
	state.refuse = nil
	again, fresh := machine.Run(Env{}, msg, state), NewMachine(1).Run(Env{}, msg, state)
	if !aborted.Aborted || describe(aborted.Accesses) != "A.code B.code" {
		t.Errorf("the aborted run gave %+v", aborted)
	}
	if again.Err != nil || again.GasUsed != fresh.GasUsed || !slices.Equal(again.Accesses, fresh.Accesses) {
		t.Errorf("the next run gave %+v, want %+v", again, fresh)
	}
}

func TestCallTracer(t *testing.T) {
	state := newMemory(program.New().Call(nil, b, 0, 0, 0, 0, 0), program.New().Push(0).Push(0).Op(vm.LOG0))
	for value, want := range map[uint64]string{0: `"logs":[{"address":"0x42`, 101: `"error":"insufficient funds`} {
		tracer, err := tracers.DefaultDirectory.New("callTracer", new(tracers.Context), json.RawMessage(`{"withLog":true}`), ChainConfig(1))
		if err != nil {
			t.Fatal(err)
		}
		r := NewMachine(1).Trace(Env{}, &Message{From: sender, To: &a, Gas: 100_000, Value: uint256.Int{value}}, state, tracer.Hooks)
		trace, err := tracer.GetResult()
		if !strings.Contains(string(trace), want) || !strings.Contains(string(trace), fmt.Sprintf(`"gasUsed":"%#x"`, r.GasUsed)) {
			t.Errorf("trace %s, %v; want %s", trace, err, want)
		}
	}
}

// BenchmarkRun shows the fixed cost of a run, and that the cost of a key does not grow with their number.
func BenchmarkRun(bench *testing.B) {
	for _, keys := range []int{0, 10, 100, 7000} {
		p := program.New()
		for i := range keys {
			p.Push(i).Op(vm.SLOAD, vm.POP)
		}
		state, machine, msg := newMemory(p.Op(vm.STOP)), NewMachine(1), &Message{From: sender, To: &a, Nonce: 1, Gas: MaxTxGas}
		bench.Run(fmt.Sprint(keys, "keys"), func(bench *testing.B) {
			bench.ReportAllocs()
			for bench.Loop() {
				if r := machine.Run(Env{}, msg, state); r.Err != nil || len(r.Accesses) != keys+1 {
					bench.Fatal(r.Err, len(r.Accesses))
				}
			}
		})
	}
}

type panicking struct{ *memory }

func (panicking) Code(common.Address, common.Hash) ([]byte, bool) { panic("the caller's") }

func TestStatesPanicLeavesTracesOn(t *testing.T) {
	machine := NewMachine(1)
	defer func() {
		if r := recover(); r != "the caller's" || !machine.traces.On() {
			t.Errorf("recovered %v; traces are on: %v", r, machine.traces.On())
		}
	}()
	machine.Run(Env{}, &Message{From: sender, To: &a, Gas: 100_000}, panicking{newMemory(program.New().Op(vm.STOP))})
}
