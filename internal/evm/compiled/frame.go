package compiled

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// A frame serves every call at its depth.
type frame struct {
	scope
	depth     int
	memory    []byte // all of its capacity beyond its length is zero
	returned  []byte // by its last call
	registers [registerCount]uint256.Int
}

// A scope is the part of a frame that is new for each call.
type scope struct {
	gas     int64
	floor   int64 // below which the run is out of gas or over its budget
	waiting int64 // the gas that its callers hold

	account      Account // self's
	self, caller uint256.Int
	value        uint256.Int
	input        []byte
	static       bool
	bytecode     []byte
	shape        *shape
}

func (f *frame) pay(gas uint64) {
	if f.gas -= int64(gas); f.gas < f.floor {
		f.stop()
	}
}

func (f *frame) stop() {
	if f.gas < 0 {
		panic(GaveUp)
	}
	panic(OverBudget)
}

// lend is pay for gas of which some may come back, and so does not yet count against the budget.
func (f *frame) lend(gas uint64) {
	if f.gas -= int64(gas); f.gas < 0 {
		panic(GaveUp)
	}
}

func (f *frame) mustWrite() {
	if f.static {
		panic(GaveUp)
	}
}

// area pays for a range of memory and returns it. It is valid until memory grows again.
func (f *frame) area(offset, size *uint256.Int) []byte {
	if size.IsZero() {
		return nil
	}
	if (offset[0]|size[0])>>32|offset[1]|offset[2]|offset[3]|size[1]|size[2]|size[3] != 0 {
		panic(GaveUp)
	}
	end := offset[0] + size[0]
	if have := uint64(len(f.memory)); end > have && !f.grow(end) {
		f.pay(memoryPrice(words(end)) - memoryPrice(have/32))
		f.memory = append(f.memory, make([]byte, 32*words(end)-have)...)
		clear(f.memory[len(f.memory):cap(f.memory)])
	}
	return f.memory[offset[0]:end:end]
}

// grow pays for more memory, and reports whether there was the gas for that, and the capacity.
func (f *frame) grow(end uint64) bool {
	old, count := uint64(len(f.memory))/32, (end+31)/32
	gas := f.gas - int64((count-old)*params.MemoryGas+count*count/params.QuadCoeffDiv-old*old/params.QuadCoeffDiv)
	if 32*count > uint64(cap(f.memory)) || gas < f.floor {
		return false
	}
	f.gas, f.memory = gas, f.memory[:32*count]
	return true
}

func words(bytes uint64) uint64 { return (bytes + 31) / 32 }

func memoryPrice(words uint64) uint64 {
	return words*params.MemoryGas + words*words/params.QuadCoeffDiv
}

// copyArea is area for an opcode that also pays for each word that it copies.
func (f *frame) copyArea(offset, size *uint256.Int) []byte {
	area := f.area(offset, size)
	f.pay(params.CopyGas * words(uint64(len(area))))
	return area
}

// copyPadded fills to from an offset in data, which is followed by zeros.
func copyPadded(to, data []byte, offset *uint256.Int) {
	if offset.LtUint64(uint64(len(data))) {
		to = to[copy(to, data[offset[0]:]):]
	}
	clear(to)
}

// call runs CALL, DELEGATECALL or STATICCALL, and reports whether the callee returned.
func (r *Runner) call(f *frame, op vm.OpCode, gasLimit, to *uint256.Int) bool {
	var sent uint256.Int
	areas := f.registers[:4]
	if op == vm.CALL {
		sent, areas = f.registers[0], f.registers[1:5]
	}
	account := r.warm(f, to)
	// If the second area moves the memory, the first stays a true copy: the callee can't change it.
	input, output := f.area(&areas[0], &areas[1]), f.area(&areas[2], &areas[3])
	var stipend int64
	if !sent.IsZero() {
		f.mustWrite()
		if f.lend(params.CallValueTransferGas); r.world.Empty(to.Bytes20()) {
			f.lend(params.CallNewAccountGas)
		}
		stipend = int64(params.CallStipend)
	}
	source, price := r.sourceOf(account)
	f.lend(price)
	given := f.gas - f.gas/64 // EIP-150
	if gasLimit.LtUint64(uint64(given)) {
		given = int64(gasLimit[0])
	}
	f.gas -= given

	if op == vm.CALL {
		r.world.Calls(&f.self, to)
	}
	callee := r.frame(f.depth + 1)
	callee.gas, callee.waiting, callee.input, callee.static = given+stipend, f.waiting+f.gas, input, f.static || op == vm.STATICCALL
	if op == vm.DELEGATECALL {
		callee.account, callee.self, callee.caller, callee.value = f.account, f.self, f.caller, f.value
	} else {
		callee.account, callee.self, callee.caller, callee.value = account, uint256.Int{to[0], to[1], uint64(uint32(to[2]))}, f.self, sent
	}
	returned, reverted := r.enter(callee, account, source, !sent.IsZero())
	r.running, f.gas = f, f.gas+callee.gas
	f.returned = append(f.returned[:0], returned...)
	copy(output, f.returned)
	return !reverted
}

// create runs CREATE or CREATE2, and returns the new contract's address, or zero.
func (r *Runner) create(f *frame, op vm.OpCode, value, offset *uint256.Int) common.Address {
	f.mustWrite()
	c := Creation{Creator: f.self.Bytes20(), Value: *value, Code: f.area(offset, &f.registers[0])}
	if len(c.Code) > params.MaxInitCodeSize || r.gas > maxCreatingGas {
		panic(GaveUp)
	}
	perWord := params.InitCodeWordGas
	if op == vm.CREATE2 {
		perWord, c.Salt = perWord+params.Keccak256WordGas, &f.registers[1]
	}
	f.pay(perWord * words(uint64(len(c.Code))))
	given := f.gas - f.gas/64
	f.gas -= given
	c.Gas, c.Waiting = uint64(given), uint64(f.waiting+f.gas)
	created, reverted, gasLeft := r.interpret(&c)
	f.gas, f.returned = f.gas+int64(gasLeft), append(f.returned[:0], reverted...)
	return created
}

// sourceOf returns the account whose code a call of an account runs. That is its delegate if it has one (EIP-7702), whose access has a price.
func (r *Runner) sourceOf(account Account) (source Account, price uint64) {
	bytecode, _ := r.world.Code(account)
	delegate, hasDelegated := types.ParseDelegation(bytecode)
	if !hasDelegated {
		return account, 0
	}
	if source = r.world.Account(new(uint256.Int).SetBytes20(delegate[:])); r.world.Warm(source) {
		return source, params.ColdAccountAccessCostEIP2929
	}
	return source, params.WarmStorageReadCostEIP2929
}

// enter moves f's value if that is sent, and runs the code of an account's source in f. The output is valid until f is entered again.
func (r *Runner) enter(f *frame, account, source Account, sends bool) (output []byte, reverted bool) {
	w := r.world
	r.running = f
	snapshot := w.Snapshot()
	if sends {
		r.transfer(f)
	}
	bytecode, hash := w.Code(source)
	f.floor, f.bytecode = max(0, r.floor-f.waiting), bytecode
	if _, delegated := types.ParseDelegation(f.bytecode); delegated { // a delegate's own pointer is not followed, but run, and fails
		panic(GaveUp)
	}
	if len(bytecode) > 0 {
		f.shape = r.shape(f, hash)
	}
	if precompile := w.Precompile(account); precompile != nil {
		f.pay(min(precompile.RequiredGas(f.input), math.MaxInt64))
		output, err := precompile.Run(f.input)
		if err != nil {
			panic(GaveUp)
		}
		return output, false
	}
	if len(f.bytecode) == 0 {
		return nil, false
	}
	clear(f.memory)
	f.memory, f.returned = f.memory[:0], f.returned[:0]
	if output, reverted = r.execute(f); reverted {
		w.RevertToSnapshot(snapshot)
	}
	return output, reverted
}

func (r *Runner) transfer(f *frame) {
	w, from := r.world, common.Address(f.caller.Bytes20())
	// The interpreter moves nothing for the system address.
	if from == params.SystemAddress || w.GetBalance(from).Lt(&f.value) {
		panic(GaveUp)
	}
	w.SubBalance(from, &f.value, tracing.BalanceChangeTransfer)
	w.AddBalance(f.self.Bytes20(), &f.value, tracing.BalanceChangeTransfer)
}
