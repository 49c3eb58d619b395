package compiled

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// The limits of one path. Work is counted in opcodes, plus the words that they copy.
const (
	maxWork         = 60_000
	maxInstructions = 8192
	maxMemoryBytes  = 64 << 10
)

// unrecordable says why a run is left to the interpreter. As a panic, it ends the recording at once.
type unrecordable string

func (u unrecordable) Error() string { return string(u) }

// A recorder follows the interpreter opcode by opcode, with a value in place of each word on its stack.
type recorder struct {
	builder
	call     *Call
	world    World
	frames   []*frame
	entered  uint32 // frames so far
	verified map[common.Hash]bool
	work     int
	// busy is set within a hook. A hook that finds it set is being called by a panic's unwinding.
	busy bool
}

type frame struct {
	self, caller, value id
	static              bool
	code                *Code
	number              uint32 // among the run's frames
	stack               []id
	memory              []cell
	input, output       []cell
	returned            []cell // by the last call
	returnAt, returnMax int    // where the call in progress puts its output
	// awaiting is set if the top of the stack is to be filled in from the interpreter's:
	// the word of an effect, or a constant in place of no id.
	awaiting bool
}

// record returns the path of the run that trace makes on world.
func record(call *Call, world World, trace func(*tracing.Hooks) bool) (path []instruction, work int, err error) {
	r := &recorder{builder: newBuilder(), call: call, world: world, verified: map[common.Hash]bool{}}
	defer func() {
		work = r.work
		if p := recover(); p != nil {
			var expected bool
			if err, expected = p.(unrecordable); !expected {
				err = fmt.Errorf("recording: %v", p)
			}
		}
	}()
	if !trace(&tracing.Hooks{OnEnter: r.onEnter, OnOpcode: r.onOpcode, OnExit: r.onExit}) {
		return nil, 0, errors.New("a run asked for other state when it was repeated")
	}
	return r.code, 0, nil
}

func (r *recorder) spend(work int) {
	if r.work += work; r.work > maxWork {
		panic(unrecordable("too long"))
	}
}

func (r *recorder) onEnter(depth int, _ byte, _, to common.Address, _ []byte, _ uint64, _ *big.Int) {
	r.busy = true
	code, hash := r.world.GetCode(to), r.world.GetCodeHash(to)
	// Programs are shared, so one run's State must not be trusted about what a hash stands for.
	if !r.verified[hash] {
		r.spend(len(code) / 64)
		if r.verified[hash] = crypto.Keccak256Hash(code) == hash; !r.verified[hash] {
			panic(unrecordable("code that does not match its hash"))
		}
	}
	if depth == 0 {
		r.frames = append(r.frames, r.outermost())
	}
	f := r.frames[depth]
	f.code, f.number = r.codeAt(to), r.entered
	r.entered++
	r.busy = false
}

func (r *recorder) codeAt(address common.Address) *Code {
	code := r.world.CodeAt(address)
	if code == nil || r.world.IsPrecompile(address) || len(code.immutables) > 1<<16 {
		panic(unrecordable("a precompile, a delegation or odd code"))
	}
	return code
}

func (r *recorder) immutable(f *frame, i int) id {
	return r.define(formula{op: opImmutable, n: f.number<<16 | uint32(i)}, f.code.immutables[i], 31)
}

// copyCode fills to with the frame's bytecode from an offset within it.
func (r *recorder) copyCode(f *frame, to []cell, bytecode []byte, from int) {
	for i := range min(len(to), len(bytecode)-from) {
		to[i] = cell(bytecode[from+i])
	}
	first, _ := slices.BinarySearch(f.code.offsets, uint32(max(0, from-31)))
	for i := first; i < len(f.code.offsets) && int(f.code.offsets[i]) < from+len(to); i++ {
		cells, at := r.split(r.immutable(f, i)), int(f.code.offsets[i])-from
		copy(to[max(0, at):], cells[max(0, -at):])
	}
}

// outermost takes the selector and the length of the calldata for constants: they are in the Key.
func (r *recorder) outermost() *frame {
	data := r.call.Data
	r.spend(len(data) / 8)
	f := &frame{
		self:   r.define(formula{op: vm.ADDRESS}, *new(uint256.Int).SetBytes20(r.call.To[:]), 20),
		caller: r.origin(),
		value:  r.define(formula{op: vm.CALLVALUE}, r.call.Value, 32),
	}
	for _, known := range data[:min(len(data), selectorBytes)] {
		f.input = append(f.input, cell(known))
	}
	for at := selectorBytes; at < len(data); at += 32 {
		cells := r.split(r.define(formula{op: vm.CALLDATALOAD, n: uint32(at)}, wordAt(data, at), 32))
		f.input = append(f.input, cells[:min(32, len(data)-at)]...)
	}
	return f
}

func (r *recorder) origin() id {
	return r.define(formula{op: vm.ORIGIN}, *new(uint256.Int).SetBytes20(r.call.From[:]), 20)
}

func (r *recorder) onExit(depth int, _ []byte, _ uint64, err error, reverted bool) {
	if r.busy {
		return
	}
	r.busy = true
	if err != nil && !errors.Is(err, vm.ErrExecutionReverted) {
		panic(unrecordable("a frame that failed"))
	}
	output := r.frames[depth].output
	if r.frames = r.frames[:depth]; depth > 0 {
		r.effect(formula{op: opLeave, n: uint32(bit(reverted))}, nil)
		f := r.frames[depth-1]
		f.returned = output
		copy(f.memory[f.returnAt:f.returnAt+f.returnMax], output)
		f.push(r.number(bit(!reverted)))
	} else if reverted {
		r.withData(formula{op: vm.REVERT}, nil, output)
	} else {
		r.withData(formula{op: vm.RETURN}, nil, output)
	}
	r.busy = false
}

func (r *recorder) withData(f formula, topics []id, data []cell) {
	f.n = uint32(len(data))
	r.effect(f, &extra{topics: r.placeAll(topics), data: r.placeAll(r.words(data))})
}

// onOpcode is called after an opcode has been paid for, and before it runs.
func (r *recorder) onOpcode(pc uint64, op byte, _, cost uint64, scope tracing.OpContext, _ []byte, _ int, err error) {
	if r.busy {
		return
	}
	r.busy = true
	if err != nil {
		panic(unrecordable("a frame that failed"))
	}
	r.spend(1)
	f, stack := r.frames[len(r.frames)-1], scope.StackData()
	if top := len(stack) - 1; top >= 0 {
		if f.awaiting && f.stack[top] == 0 {
			f.stack[top] = r.constant(stack[top])
		} else if f.awaiting {
			r.values[f.stack[top]].word = stack[top]
		}
		if f.awaiting = false; len(f.stack) != len(stack) || r.values[f.stack[top]].word != stack[top] {
			panic("the recorder's stack is not the interpreter's")
		}
	}
	r.step(f, pc, vm.OpCode(op), cost, scope)
	r.busy = false
}

func (f *frame) push(x id) { f.stack = append(f.stack, x) }

func (f *frame) await(x id) { f.stack, f.awaiting = append(f.stack, x), true }

func (f *frame) pop() id {
	x := f.stack[len(f.stack)-1]
	f.stack = f.stack[:len(f.stack)-1]
	return x
}

func (r *recorder) step(f *frame, pc uint64, op vm.OpCode, cost uint64, scope tracing.OpContext) {
	// With its sizes and offsets pinned, any other opcode costs in every run what it did in this one.
	switch op {
	case vm.SLOAD, vm.SSTORE:
	case vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH, vm.CALL, vm.STATICCALL, vm.DELEGATECALL:
		r.gas += params.WarmStorageReadCostEIP2929
	default:
		r.gas += cost
	}

	switch top := len(f.stack) - 1; {
	case op == vm.PUSH32:
		if i, found := slices.BinarySearch(f.code.offsets, uint32(pc+1)); found {
			f.push(r.immutable(f, i))
		} else {
			f.await(0)
		}
	case op.IsPush():
		f.await(0)
	case vm.DUP1 <= op && op <= vm.DUP16:
		f.push(f.stack[top-int(op-vm.DUP1)])
	case vm.SWAP1 <= op && op <= vm.SWAP16:
		other := top - 1 - int(op-vm.SWAP1)
		f.stack[top], f.stack[other] = f.stack[other], f.stack[top]
	case vm.LOG0 <= op && op <= vm.LOG4:
		data, topics := r.area(f, f.pop(), f.pop()), make([]id, op-vm.LOG0)
		for i := range topics {
			topics[i] = f.pop()
		}
		r.withData(formula{op: vm.LOG0, a: f.self}, topics, data)
	case operands(op) > 0:
		var args [3]id
		for i := range operands(op) {
			args[i] = f.pop()
		}
		if op == vm.EXP {
			r.pin(args[1]) // for its price
		}
		f.push(r.arithmetic(op, args[0], args[1], args[2]))
	default:
		r.stepOther(f, op, scope)
	}
}

func (r *recorder) stepOther(f *frame, op vm.OpCode, scope tracing.OpContext) {
	switch op {
	case vm.JUMPDEST, vm.STOP:
	case vm.POP:
		f.pop()
	case vm.JUMP:
		r.pin(f.pop())
	case vm.JUMPI:
		if target := f.pop(); r.decide(f.pop()) {
			r.pin(target)
		}
	case vm.RETURN, vm.REVERT:
		f.output = r.area(f, f.pop(), f.pop())
	case vm.CALL, vm.STATICCALL, vm.DELEGATECALL:
		r.enter(f, op)

	case vm.PC, vm.MSIZE, vm.CODESIZE, vm.CALLDATASIZE, vm.RETURNDATASIZE, // fixed by the path
		vm.CHAINID, vm.COINBASE, vm.PREVRANDAO, vm.GASLIMIT, vm.GASPRICE, vm.BASEFEE, vm.BLOBBASEFEE: // and by the chain
		f.await(0)
	case vm.ADDRESS:
		f.push(f.self)
	case vm.CALLER:
		f.push(f.caller)
	case vm.CALLVALUE:
		f.push(f.value)
	case vm.ORIGIN:
		f.push(r.origin())
	case vm.NUMBER:
		f.push(r.define(formula{op: op}, uint256.Int{r.call.Block}, 8))
	case vm.TIMESTAMP:
		f.push(r.define(formula{op: op}, uint256.Int{r.call.Time}, 8))

	case vm.GAS:
		f.await(r.effect(formula{op: op}, nil))
	case vm.SELFBALANCE:
		f.await(r.effect(formula{op: op, a: f.self}, nil))
	case vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH:
		f.await(r.effect(formula{op: op, a: f.pop()}, nil))
	case vm.SLOAD, vm.TLOAD:
		f.await(r.effect(formula{op: op, a: f.self, b: f.pop()}, nil))
	case vm.SSTORE, vm.TSTORE:
		slot, word := f.pop(), f.pop()
		r.effect(formula{op: op, a: f.self, b: slot, c: word}, nil)

	case vm.KECCAK256:
		f.push(r.keccak(r.area(f, f.pop(), f.pop())))
	case vm.MLOAD:
		f.push(r.join([32]cell(r.area(f, f.pop(), r.number(32)))))
	case vm.MSTORE:
		to, cells := r.area(f, f.pop(), r.number(32)), r.split(f.pop())
		copy(to, cells[:])
	case vm.MSTORE8:
		to := r.area(f, f.pop(), r.number(1))
		to[0] = r.split(f.pop())[31]
	case vm.MCOPY:
		to, from, size := f.pop(), f.pop(), f.pop()
		source := slices.Clone(r.area(f, from, size))
		copy(r.area(f, to, size), source)
	case vm.CALLDATALOAD:
		var cells [32]cell
		copy(cells[:], after(f.input, r.pin(f.pop())))
		f.push(r.join(cells))
	case vm.CALLDATACOPY, vm.RETURNDATACOPY, vm.CODECOPY:
		at, from := f.pop(), r.pin(f.pop())
		to := r.area(f, at, f.pop())
		switch clear(to); op {
		case vm.CALLDATACOPY:
			copy(to, after(f.input, from))
		case vm.RETURNDATACOPY:
			copy(to, after(f.returned, from))
		default:
			if bytecode := scope.ContractCode(); from.LtUint64(uint64(len(bytecode))) {
				r.copyCode(f, to, bytecode, int(from.Uint64()))
			}
		}
	default:
		panic(unrecordable(op.String()))
	}
}

func after[T any](data []T, offset *uint256.Int) []T {
	if offset.LtUint64(uint64(len(data))) {
		return data[offset.Uint64():]
	}
	return nil
}

// area pins a range of memory and returns it. It is valid until memory grows again.
func (r *recorder) area(f *frame, offset, size id) []cell {
	n := r.pin(size).Uint64() // it has been paid for, so it fits
	if n == 0 {
		return nil
	}
	end := r.pin(offset).Uint64() + n
	if end > maxMemoryBytes {
		panic(unrecordable("too much memory"))
	}
	more := max(0, int(end+31)/32*32-len(f.memory))
	r.spend((int(n) + more) / 16)
	f.memory = append(f.memory, make([]cell, more)...)
	return f.memory[end-n : end]
}

func memoryPrice(memory []cell) uint64 {
	words := uint64(len(memory) / 32)
	return words*params.MemoryGas + words*words/params.QuadCoeffDiv
}

func (r *recorder) enter(f *frame, op vm.OpCode) {
	gas, to, sent := f.pop(), f.pop(), r.number(0)
	if op == vm.CALL {
		if sent = f.pop(); f.static {
			r.pin(sent) // to zero
		}
	}
	r.gas -= memoryPrice(f.memory)
	// The callee can't change its caller's memory, so its input needs no copy.
	input := r.area(f, f.pop(), f.pop())
	returnAt := f.pop()
	if f.returnAt, f.returnMax = 0, len(r.area(f, returnAt, f.pop())); f.returnMax > 0 {
		f.returnAt = int(r.pin(returnAt).Uint64())
	}
	r.gas += memoryPrice(f.memory)

	callee := &frame{self: f.self, caller: f.caller, value: f.value, static: f.static || op == vm.STATICCALL, input: input}
	if op != vm.DELEGATECALL {
		address := r.split(to)
		clear(address[:32-common.AddressLength])
		callee.self, callee.caller, callee.value = r.join(address), f.self, sent
	}
	r.frames = append(r.frames, callee)

	shape := r.effect(formula{op: vm.CALL, a: to, b: sent, c: gas}, &extra{data: []register{r.place(f.self)}})
	r.values[shape].word = r.codeAt(r.values[to].word.Bytes20()).shape
	r.pin(shape)
}
