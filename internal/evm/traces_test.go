package evm

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

func callWith(gas, argument uint64) *Message {
	return &Message{From: sender, To: &a, Nonce: 1, Gas: gas, Data: uint256.NewInt(argument).PaddedBytes(32)}
}

// diamonds adds a branch for each of so many bits of the call's argument. One side of it sets that bit on the stack.
func diamonds(p *program.Program, bits int) *program.Program {
	p.Op(vm.PUSH0)
	for i := range bits {
		mask := uint256.NewInt(1 << i).PaddedBytes(4)
		past := p.Size() + 19
		p.Op(vm.PUSH0, vm.CALLDATALOAD, vm.PUSH4).Append(mask).Op(vm.AND, vm.ISZERO, vm.PUSH2, vm.OpCode(past>>8), vm.OpCode(past), vm.JUMPI)
		p.Op(vm.PUSH4).Append(mask).Op(vm.OR, vm.JUMPDEST)
	}
	return p.Op(vm.PUSH0, vm.SSTORE)
}

func TestPathsThatNeverRepeatShareTheirTraces(t *testing.T) {
	tw, state := newTwins(t), newMemory(diamonds(program.New(), 20))
	const calls = 5000
	for i := range uint64(calls) {
		argument := i * 7919 % (1 << 20)
		if r := tw.run(Env{}, callWith(100_000, argument), state, 0); r.Accesses[1].After != uint256.NewInt(argument).Bytes32() {
			t.Fatalf("%d gave %+v", argument, r)
		}
	}
	tw.wantHits(1)
	if traces := tw.quick.traces; traces.Compiled.Load() > 400 || traces.Checked.Load() > calls/20 {
		t.Errorf("%d traces and %d checks", traces.Compiled.Load(), traces.Checked.Load())
	}
}

// Each step leaves a mark in transient storage, which shows how far the run got.
func TestARunStopsSoonAfterItsGas(t *testing.T) {
	t.Parallel()
	for name, step := range map[string][]vm.OpCode{
		"a fixed price": {vm.DUP1, vm.DUP1, vm.DUP1, vm.MULMOD},
		"EXP":           {vm.DUP2, vm.SWAP1, vm.EXP},
		"KECCAK256":     {vm.PUSH2, 0x40, 0, vm.PUSH0, vm.KECCAK256, vm.ADD},
	} {
		p := program.New().Op(vm.PUSH0, vm.NOT, vm.PUSH0, vm.CALLDATALOAD)
		for range 2000 {
			p.Op(step...).Op(vm.DUP1, vm.PUSH0, vm.TSTORE)
			if name == "a fixed price" {
				p.Op(vm.POP)
			}
		}
		tw, state := newTwins(t), newMemory(p)
		for range 4 {
			tw.run(Env{}, callWith(MaxTxGas, 3), state, 0)
		}
		tw.wantHits(0.25)
		m, most := tw.quick, 0
		if name == "a fixed price" {
			most = 20
		}
		if r := m.runCompiled(Env{}, callWith(21_500, 3), state); r != nil || len(m.world.journal) > 2+most { // two for warming accounts
			t.Errorf("%s: %d steps, and then %+v", name, len(m.world.journal)-2, r)
		}
	}
}

func TestCompilingWaitsForGas(t *testing.T) {
	tw, state := newTwins(t), newMemory(program.New().Op(slices.Repeat([]vm.OpCode{vm.JUMPDEST}, params.MaxCodeSize)...))
	traces, runs := tw.quick.traces, 0
	for ; traces.Hits.Load() == 0 && runs < 100; runs++ {
		tw.run(Env{}, callWith(MaxTxGas, 0), state, 0)
	}
	if runs < 5 || runs == 100 {
		t.Errorf("it took %d runs to compile code that costs 1 gas an opcode", runs)
	}
}

// A function that calls itself from two places has a different stack of return addresses each time.
func TestRecursionEndsUpCompiled(t *testing.T) {
	const function, second, leave, end = 9, 26, 37, 40
	p := program.New().Push(end).Op(vm.PUSH0, vm.CALLDATALOAD).Jump(function).Op(vm.STOP, vm.STOP)
	p.Op(vm.JUMPDEST, vm.DUP1, vm.ISZERO).Push(leave).Op(vm.JUMPI)
	p.Push(second).Push(1).Op(vm.DUP3, vm.SUB).Jump(function).Op(vm.STOP, vm.STOP)
	p.Op(vm.JUMPDEST).Push(leave).Push(1).Op(vm.DUP3, vm.SUB).Jump(function).Op(vm.STOP)
	p.Op(vm.JUMPDEST, vm.POP, vm.JUMP, vm.JUMPDEST)
	tw, state := newTwins(t), newMemory(p)
	for range 20 {
		if r := tw.run(Env{}, callWith(MaxTxGas, 15), state, 0); r.Err != nil {
			t.Fatal(r.Err)
		}
	}
	tw.wantHits(0.5)
	if n := tw.quick.traces.Compiled.Load(); n > 1<<14 {
		t.Errorf("%d traces", n)
	}
}

func TestTheFirstRunThroughEachTraceIsChecked(t *testing.T) {
	tw, state := newTwins(t), newMemory(diamonds(program.New(), 1))
	m := tw.quick
	for i, c := range []struct {
		argument uint64
		refuse   int
		want     bool
	}{{0, 3, true}, {0, 0, true}, {0, 0, false}, {1, 0, true}, {1, 0, false}} { // the aborted run does not count
		before := m.traces.Checked.Load()
		tw.run(Env{}, callWith(100_000, c.argument), state, c.refuse)
		if m.runner.Unchecked() != c.want || c.want && m.traces.Checked.Load() != before+1 {
			t.Errorf("run %d: due for a check: %v; %d checks", i, m.runner.Unchecked(), m.traces.Checked.Load()-before)
		}
	}
}

// lyingAbout returns a state that gives other code for the hash of the honest one's.
func lyingAbout(honest, other *program.Program) *memory {
	state := newMemory(honest)
	state.code[crypto.Keccak256Hash(honest.Bytes())] = other.Bytes()
	return state
}

// Once a hash has traces, a state that lies about its code makes them as good as wrong.
func TestAWrongTraceIsCaught(t *testing.T) {
	code := func(slot, value, topic int) *program.Program {
		return program.New().Sstore(slot, value).Push(topic).Push(0).Push(0).Op(vm.LOG1)
	}
	for name, other := range map[string]*program.Program{
		"question": code(2, 7, 1), "value": code(1, 8, 1), "log": code(1, 7, 2), "gas": code(1, 7, 1).Op(vm.JUMPDEST),
	} {
		for refuse, runs := range map[int]int{3: 1, 0: 100 * checkOneIn} { // at its first use, and by sampling
			tw, msg, lying := newTwins(t), callWith(100_000, 0), lyingAbout(code(1, 7, 1), other)
			tw.run(Env{}, msg, newMemory(code(1, 7, 1)), refuse)
			var got *Result
			for i := 0; i < runs && tw.quick.traces.On(); i++ {
				got = tw.quick.Run(Env{}, msg, lying)
			}
			if want := tw.plain.Trace(Env{}, msg, lying, nil); !reflect.DeepEqual(got, want) || tw.quick.traces.Faults.Load() != 1 {
				t.Errorf("%s: got %+v, want %+v; %d faults", name, got, want, tw.quick.traces.Faults.Load())
			}
		}
	}
}

func TestAStateWithTheWrongCodeSpoilsNoOtherRun(t *testing.T) {
	tw, right := newTwins(t), program.New().Sstore(1, 7)
	for _, state := range []State{lyingAbout(right, program.New().Sstore(1, 8)), newMemory(right)} {
		tw.run(Env{}, callWith(100_000, 0), state, 0)
	}
}

func TestContractsShareTracesOnlyIfJustTheirImmutablesDiffer(t *testing.T) {
	push32 := func(first, last byte) *program.Program {
		return program.New().Op(vm.PUSH32).Append(common.Hash{0: first, 1: first, 2: first, 31: last}.Bytes())
	}
	for name, c := range map[string]struct {
		code   func(byte) *program.Program
		traces uint64
	}{
		"an immutable":  {func(n byte) *program.Program { return push32(0, n) }, 1},
		"a hash":        {func(n byte) *program.Program { return push32(1, n) }, 1},
		"a literal":     {func(n byte) *program.Program { return push32(0xff, n) }, 2},
		"within a push": {func(n byte) *program.Program { return program.New().Push(0x7f00).Push(n) }, 2},
	} {
		tw := newTwins(t)
		for _, n := range []byte{1, 2} {
			tw.run(Env{}, callWith(100_000, 0), newMemory(c.code(n).Op(vm.PUSH0, vm.SSTORE).Append(make([]byte, 32))), 0)
		}
		if n := tw.quick.traces.Compiled.Load(); n != c.traces {
			t.Errorf("%s: %d traces", name, n)
		}
	}
}

// The second contract runs on the first one's traces, and must not get its immutable.
func TestSharedTracesSeeEachContractsOwnCode(t *testing.T) {
	push32 := func(n byte) *program.Program { return program.New().Op(vm.PUSH32).Append(common.Hash{31: n}.Bytes()) }
	copying := func(from, size int) func(byte) *program.Program {
		return func(n byte) *program.Program {
			return push32(n).Push(size).Push(from).Op(vm.PUSH0, vm.CODECOPY).Push(64).Op(vm.PUSH0, vm.KECCAK256, vm.PUSH0, vm.SSTORE)
		}
	}
	for name, code := range map[string]func(byte) *program.Program{
		"copied whole":    copying(0, 64),
		"copied in part":  copying(32, 1),
		"a jump's target": func(n byte) *program.Program { return push32(33+n).Op(vm.JUMP, vm.JUMPDEST, vm.JUMPDEST).Sstore(1, 1) },
	} {
		for _, to := range []common.Address{a, b} { // through a caller, and directly
			t.Run(name, func(t *testing.T) {
				tw := newTwins(t)
				for _, n := range []byte{1, 2} {
					state := newMemory(program.New().Call(nil, b, 0, 0, 0, 0, 0), code(n))
					tw.run(Env{}, &Message{From: sender, To: &to, Nonce: 1, Gas: 100_000}, state, 0)
				}
				tw.wantHits(1)
			})
		}
	}
}

func TestChainsThatShareTracesKeepTheirIDs(t *testing.T) {
	traces, state := compiled.NewCache(), newMemory(program.New().Op(vm.CHAINID, vm.PUSH0, vm.SSTORE))
	for _, chainID := range []uint64{1, 2} {
		tw := twins{t, NewMachine(chainID), NewMachine(chainID)}
		tw.quick.UseTraces(traces)
		tw.run(Env{}, callWith(100_000, 0), state, 0)
		tw.wantHits(1)
	}
}

// Each case compiles a call to a, and then changes something that random contracts seldom depend on.
func TestTracesNoticeRareChanges(t *testing.T) {
	p := program.New
	argument := func(p *program.Program) *program.Program { return p.Op(vm.PUSH0, vm.CALLDATALOAD) }
	landings := func(p *program.Program) *program.Program { // at 16 and 17
		return p.Append(make([]byte, 16-p.Size())).Op(vm.JUMPDEST, vm.JUMPDEST).Sstore(1, 1) // which lifts the gas above its floor
	}
	pay := func(to common.Address) *program.Program {
		return argument(p().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0)).Push(to).Op(vm.GAS, vm.CALL)
	}
	setArgument := func(to byte) func(*Message, *memory) { return func(m *Message, _ *memory) { m.Data[31] = to } }
	for name, c := range map[string]struct {
		a, b     *program.Program
		argument uint64
		change   func(*Message, *memory)
	}{
		"a jump's target":               {landings(argument(p()).Op(vm.JUMP)), p(), 16, setArgument(17)},
		"a branch's target":             {landings(argument(p().Push(1)).Op(vm.JUMPI)), p(), 16, setArgument(17)},
		"value in a static frame":       {argument(p()).Op(vm.PUSH0, vm.MSTORE).StaticCall(nil, b, 0, 32, 0, 0), pay(sender), 0, setArgument(1)},
		"the recipient is a precompile": {p().Op(vm.STOP), p(), 0, func(m *Message, _ *memory) { m.To = &common.Address{19: 4} }},
		"the callee delegates, and the gas ends there": {pay(b), p().Op(vm.STOP), 1, func(m *Message, s *memory) {
			s.deploy(b, types.AddressToDelegation(nobody))
			m.Gas = 34_000
		}},
	} {
		t.Run(name, func(t *testing.T) {
			tw, state, msg := newTwins(t), newMemory(c.a, c.b), callWith(100_000, c.argument)
			state.values[entry.Key{Address: a, Kind: entry.Balance}] = common.Hash{31: 1}
			state.values[entry.Key{Address: b, Kind: entry.Balance}] = common.Hash{31: 1}
			tw.run(Env{}, msg, state, 0)
			tw.wantHits(1)
			c.change(msg, state)
			tw.run(Env{}, msg, state, 0)
		})
	}
}

// Random contracts seldom come to these.
func TestTracesInRareCases(t *testing.T) {
	p := program.New
	fill := func(words int) *program.Program { return p().Op(slices.Repeat([]vm.OpCode{vm.PUSH0}, words)...) }
	for name, c := range map[string]struct {
		code *program.Program
		msg  Message
	}{
		"the system address pays":             {p().Op(vm.STOP), Message{From: params.SystemAddress, Call: true, Gas: 100_000, Value: uint256.Int{1}}},
		"a jump far beyond the code":          {p().Op(vm.JUMPDEST, vm.MSIZE).Push(21).Op(vm.JUMPI, vm.PUSH0, vm.MLOAD).Push(&uint256.Int{0, 1}).Op(vm.JUMP, vm.STOP, vm.STOP, vm.STOP, vm.JUMPDEST), Message{From: sender, Gas: 100_000}},
		"a payment to a delegator":            {p().Call(nil, delegator, 1, 0, 0, 0, 0), Message{From: sender, Gas: 100_000}},
		"too little gas for a warm slot":      {p().Op(vm.PUSH0, vm.SLOAD), Message{From: sender, Gas: 25_350, AccessList: types.AccessList{{Address: a, StorageKeys: []common.Hash{{}}}}}},
		"a full stack":                        {fill(1024), Message{From: sender, Gas: 100_000}},
		"a stack that overflows":              {fill(1025), Message{From: sender, Gas: 100_000}},
		"the deepest call":                    {p().Call(nil, a, 0, 0, 0, 0, 0), Message{From: sender, Call: true, Gas: 1 << 50}},
		"the sender is the address to create": {p().Create2(nil, 0).Op(vm.PUSH0, vm.SSTORE), Message{From: crypto.CreateAddress2(a, [32]byte{}, crypto.Keccak256(nil)), Call: true, Gas: 1_000_000}},
		"the deepest call from a constructor": {
			p().Op(vm.CALLER, vm.ORIGIN, vm.EQ, vm.PUSH1, 20, vm.JUMPI).Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.CALL).
				Append(make([]byte, 6)).Op(vm.JUMPDEST).Create2(p().Call(nil, a, 0, 0, 0, 0, 0).Bytes(), 0), Message{From: sender, Call: true, Gas: 1 << 50}},
		"all the gas there is": {p().Op(vm.GAS, vm.PUSH0, vm.SSTORE), Message{From: sender, Call: true, Gas: 1<<64 - 1}},
	} {
		t.Run(name, func(t *testing.T) {
			state := newMemory(c.code)
			state.values[entry.Key{Address: c.msg.From, Kind: entry.Balance}] = common.Hash{31: 1}
			state.deploy(delegator, types.AddressToDelegation(b))
			c.msg.To = &a
			newTwins(t).run(Env{}, &c.msg, state, 0)
		})
	}
}

// The operands come from the calldata, so that nothing is computed in advance.
func TestArithmeticAtTheEdges(t *testing.T) {
	edges := []*uint256.Int{{2}, {7}, {30}, {31}, {255}, {257}}
	for _, bits := range []uint{0, 5, 8, 64, 128, 129, 255, 256} {
		power := new(uint256.Int).Lsh(&uint256.Int{1}, bits)
		edges = append(edges, power, new(uint256.Int).SubUint64(power, 1))
	}
	p := program.New()
	for _, span := range [][2]vm.OpCode{{vm.ADD, vm.SIGNEXTEND}, {vm.LT, vm.CLZ}} {
		for op := span[0]; op <= span[1]; op++ {
			p.Push(64).Op(vm.CALLDATALOAD).Push(32).Op(vm.CALLDATALOAD, vm.PUSH0, vm.CALLDATALOAD, op, vm.MSIZE, vm.MSTORE)
		}
	}
	tw, state := newTwins(t), newMemory(p.Op(vm.MSIZE, vm.PUSH0, vm.RETURN))
	for _, x := range edges {
		for _, y := range edges {
			for _, modulus := range edges {
				msg := callWith(100_000, 0)
				msg.Data = slices.Concat(x.PaddedBytes(32), y.PaddedBytes(32), modulus.PaddedBytes(32))
				tw.run(Env{}, msg, state, 0)
			}
		}
	}
	tw.wantHits(1)
}
