package evm

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// Each case records a call to a, and then changes something that random contracts seldom depend on.
func TestProgramsNoticeRareChanges(t *testing.T) {
	p := program.New
	argument := func(p *program.Program) *program.Program { return p.Push(4).Op(vm.CALLDATALOAD) }
	landings := func(p *program.Program) *program.Program { // at 16 and 17
		return p.Append(make([]byte, 16-p.Size())).Op(vm.JUMPDEST, vm.JUMPDEST).Sstore(1, 1) // which lifts the gas above its floor
	}
	pay := func(to common.Address) *program.Program {
		return argument(p().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0)).Push(to).Op(vm.GAS, vm.CALL)
	}
	setArgument := func(to byte) func(*Message, *memory) { return func(m *Message, _ *memory) { m.Data[35] = to } }
	for name, c := range map[string]struct {
		a, b     *program.Program
		argument byte
		change   func(*Message, *memory)
	}{
		"a jump's target":               {landings(argument(p()).Op(vm.JUMP)), p(), 16, setArgument(17)},
		"a branch's target":             {landings(argument(p().Push(1)).Op(vm.JUMPI)), p(), 16, setArgument(17)},
		"value in a static frame":       {argument(p()).Push(4).Op(vm.MSTORE).StaticCall(nil, b, 0, 36, 0, 0), pay(sender), 0, setArgument(1)},
		"the recipient is a precompile": {p(), p(), 0, func(m *Message, _ *memory) { m.To = &common.Address{19: 4} }},
		"the system address pays": {p(), p(), 0, func(m *Message, s *memory) {
			m.From, m.Value = params.SystemAddress, uint256.Int{1}
			s.values[entry.Key{Address: m.From, Kind: entry.Balance}] = common.Hash{31: 1}
		}},
		"the callee delegates, and the gas ends there": {pay(b), p().Op(vm.STOP), 1, func(m *Message, s *memory) {
			s.deploy(b, types.AddressToDelegation(nobody))
			m.Gas = 34_000
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tw, state := newTwins(t, compiled.NewCache(reckless)), newMemory(c.a, c.b)
			if c.a.Size() == 0 {
				state = newMemory()
			}
			state.values[entry.Key{Address: a, Kind: entry.Balance}] = common.Hash{31: 1}
			state.values[entry.Key{Address: b, Kind: entry.Balance}] = common.Hash{31: 1}
			msg := &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000, Data: append(make([]byte, 35), c.argument)}
			tw.run(Env{}, msg, state, 0)
			tw.run(Env{}, msg, state, 0)
			tw.wantHits(0.5)
			c.change(msg, state)
			tw.run(Env{}, msg, state, 0)
		})
	}
}

func TestChainsShareNoProgram(t *testing.T) {
	programs, state := compiled.NewCache(reckless), newMemory(program.New().Op(vm.CHAINID, vm.PUSH0, vm.SSTORE))
	for _, chainID := range []uint64{1, 2} {
		tw := twins{t, NewMachine(chainID), NewMachine(chainID)}
		tw.quick.use(programs)
		tw.run(Env{}, &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}, state, 0)
	}
}

func TestAStateWithTheWrongCodeSpoilsNoOtherRun(t *testing.T) {
	right := program.New().Sstore(1, 7)
	lying := newMemory(right)
	lying.code[crypto.Keccak256Hash(right.Bytes())] = program.New().Sstore(1, 8).Bytes()
	tw := newTwins(t, compiled.NewCache(reckless))
	for _, state := range []State{lying, newMemory(right)} {
		tw.run(Env{}, &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}, state, 0)
	}
}

// Each case files the program of other code under the code that then runs.
func TestAWrongProgramIsCaught(t *testing.T) {
	right := func() *program.Program { return program.New().Sstore(1, 7).Push(1).Push(0).Push(0).Op(vm.LOG1) }
	for name, wrong := range map[string]*program.Program{
		"value":    program.New().Sstore(1, 8).Push(1).Push(0).Push(0).Op(vm.LOG1),
		"log":      program.New().Sstore(1, 7).Push(2).Push(0).Push(0).Op(vm.LOG1),
		"gas":      right().Op(vm.JUMPDEST),
		"question": program.New().Sstore(2, 7),
	} {
		t.Run(name, func(t *testing.T) {
			programs := compiled.NewCache(compiled.Careful)
			tw, msg := newTwins(t, programs), &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000}
			key := compiled.KeyOf(1, programs.Code(crypto.Keccak256Hash(right().Bytes()), right().Bytes()), nil)
			programs.Record(key, &compiled.Call{From: sender, To: a}, &tw.plain.world, func(hooks *tracing.Hooks) bool {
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
	programs := compiled.NewCache(compiled.Careful)
	tw, state := newTwins(t, programs), newMemory(p)
	const calls = 10_000
	for i := range uint64(calls) {
		tw.quick.Run(Env{}, &Message{From: sender, To: &a, Nonce: 1, Gas: 100_000, Data: uint256.NewInt(i).PaddedBytes(36)}, state)
	}
	if n := programs.Recorded.Load(); n == 0 || n > calls/40 {
		t.Errorf("recorded %d of %d calls", n, calls)
	}
}

// Each case records one contract, and then runs another that differs in the last byte of a word.
func TestContractsShareAProgramOnlyIfJustTheirImmutablesDiffer(t *testing.T) {
	push32 := func(first, last byte) *program.Program {
		return program.New().Op(vm.PUSH32).Append(common.Hash{0: first, 31: last}.Bytes())
	}
	store := func(p *program.Program) *program.Program { return p.Op(vm.PUSH0, vm.SSTORE) }
	copying := func(from, size int) func(byte) *program.Program {
		return func(n byte) *program.Program {
			return store(push32(0, n).Push(size).Push(from).Op(vm.PUSH0, vm.CODECOPY).Push(64).Op(vm.PUSH0, vm.KECCAK256))
		}
	}
	for name, c := range map[string]struct {
		code   func(byte) *program.Program
		shared bool
	}{
		"an immutable":   {func(n byte) *program.Program { return store(push32(0, n)) }, true},
		"copied whole":   {copying(0, 64), true},
		"copied in part": {copying(32, 1), true},
		"a literal":      {func(n byte) *program.Program { return store(push32(1, n)) }, false},
		"within a push": {func(n byte) *program.Program {
			return store(program.New().Push(0x7f00).Push(n)).Append(make([]byte, 32))
		}, false},
		"a jump's target": {func(n byte) *program.Program {
			return push32(0, 33+n).Op(vm.JUMP, vm.JUMPDEST, vm.JUMPDEST).Sstore(1, 1)
		}, false},
	} {
		for _, to := range []common.Address{a, b} { // through a caller, and directly
			t.Run(name, func(t *testing.T) {
				programs := compiled.NewCache(reckless)
				tw := newTwins(t, programs)
				for _, n := range []byte{1, 2} {
					state := newMemory(program.New().Call(nil, b, 0, 0, 0, 0, 0), c.code(n))
					tw.run(Env{}, &Message{From: sender, To: &to, Nonce: 1, Gas: 100_000}, state, 0)
				}
				if shared := programs.Hits.Load() == 1; shared != c.shared {
					t.Errorf("shared is %v", shared)
				}
			})
		}
	}
}
