package compiled

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// A World is the state that the interpreter runs on, with shortcuts.
type World interface {
	vm.StateDB
	// WarmSlot is SlotInAccessList, AddSlotToAccessList and GetStateAndCommittedState in one.
	WarmSlot(common.Address, common.Hash) (current, original common.Hash, wasCold bool)
	// Log is AddLog.
	Log(from common.Address, topics []common.Hash, data []byte)
	IsPrecompile(common.Address) bool
	// CodeAt is GetCode, taken apart. It is nil for a delegation, and for code that belies its hash.
	CodeAt(common.Address) *Code
}

// A Call is the inputs of a transaction's outermost frame.
type Call struct {
	From, To    common.Address
	Value       uint256.Int
	Data        []byte
	Gas         uint64 // without the intrinsic gas
	Block, Time uint64
}

// An Exit is how the outermost frame ended.
type Exit struct {
	Reverted bool
	Output   []byte
	GasLeft  uint64
	// Uses counts the runs that have taken this path, with this one.
	Uses uint64
}

// A Runner runs programs one at a time. Its zero value is ready.
type Runner struct {
	world     World
	gas       uint64 // of the running frame
	frames    []caller
	codes     []*Code // of every frame so far
	registers []uint256.Int
	buffer    []byte
	hasher    crypto.KeccakState
	hashes    [128]hashed
}

type caller struct {
	gas      uint64 // what it kept
	snapshot int
}

// Runs that follow each other hash many of the same mapping keys.
type hashed struct {
	size int
	data [96]byte
	hash common.Hash
}

// Run runs p, which must be the program for call's Key, on a world that has been prepared
// for the transaction. If it gives up, the world is left half changed.
func (r *Runner) Run(p *Program, call *Call, world World) (exit Exit, ok bool) {
	r.world, r.gas = world, call.Gas
	r.frames = append(r.frames[:0], caller{snapshot: world.Snapshot()})
	r.codes = append(r.codes[:0], world.CodeAt(call.To))
	if !r.transfer(call.From, call.To, &call.Value) {
		return Exit{}, false
	}
	for p != nil {
		var last *instruction
		switch last = r.follow(p, call); {
		case last == nil:
			return Exit{}, false
		case last.isGuard():
			p = last.branch.Load()
		default:
			if exit.Reverted = last.op == vm.REVERT; exit.Reverted {
				world.RevertToSnapshot(r.frames[0].snapshot)
			}
			exit.Output, exit.GasLeft, exit.Uses = r.copyData(last), r.gas, p.uses.Add(1)
			return exit, true
		}
	}
	return Exit{}, false
}

// follow returns the guard that failed or the instruction that ended the call, or nil to give up.
func (r *Runner) follow(p *Program, call *Call) *instruction {
	if missing := p.start + len(p.code) - len(r.registers); missing > 0 {
		r.registers = append(r.registers, make([]uint256.Int, missing)...)
	}
	registers := r.registers
	for i := range p.code {
		in := &p.code[i]
		z, a := &registers[p.start+i], &registers[in.a]
		switch in.op {
		case opConstant:
			*z = in.word
		case opGuardWord:
			if !a.Eq(&in.word) {
				return in
			}
		case opGuardTruth:
			if a.IsZero() != (in.n == 0) {
				return in
			}
		case opImmutable:
			*z = r.codes[in.n>>16].immutables[in.n&0xffff]
		case vm.CALLDATALOAD:
			*z = wordAt(call.Data, int(in.n))
		case vm.ORIGIN:
			z.SetBytes20(call.From[:])
		case vm.ADDRESS:
			z.SetBytes20(call.To[:])
		case vm.CALLVALUE:
			*z = call.Value
		case vm.NUMBER:
			z.SetUint64(call.Block)
		case vm.TIMESTAMP:
			z.SetUint64(call.Time)
		case vm.KECCAK256:
			z.SetBytes32(r.keccak(r.data(in))[:])
		case vm.RETURN, vm.REVERT:
			if !r.pay(uint64(in.gas)) {
				return nil
			}
			return in
		default:
			if in.op < vm.KECCAK256 && in.op != opLeave {
				compute(in.op, z, a, &registers[in.b], &registers[in.c])
			} else if !r.pay(uint64(in.gas)) || !r.effect(in, z, a, &registers[in.b]) {
				return nil
			}
		}
	}
	panic("a program has no end")
}

// effect returns false to give up. It may do so when the interpreter would go on, but never the reverse.
func (r *Runner) effect(in *instruction, z, a, b *uint256.Int) bool {
	w, address := r.world, common.Address(a.Bytes20())
	switch in.op {
	case vm.GAS:
		z.SetUint64(r.gas)
	case vm.SLOAD:
		if r.gas < params.ColdSloadCostEIP2929 {
			return false // the interpreter pays before it reads
		}
		value, _, cold := w.WarmSlot(address, b.Bytes32())
		z.SetBytes32(value[:])
		if cold {
			return r.pay(params.ColdSloadCostEIP2929)
		}
		return r.pay(params.WarmStorageReadCostEIP2929)
	case vm.SSTORE:
		return r.store(address, b.Bytes32(), r.registers[in.c].Bytes32())
	case vm.TLOAD:
		value := w.GetTransientState(address, b.Bytes32())
		z.SetBytes32(value[:])
	case vm.TSTORE:
		w.SetTransientState(address, b.Bytes32(), r.registers[in.c].Bytes32())
	case vm.BALANCE, vm.SELFBALANCE: // a running contract is warm
		if !r.warm(address) {
			return false
		}
		*z = *w.GetBalance(address)
	case vm.EXTCODESIZE:
		if !r.warm(address) {
			return false
		}
		z.SetUint64(uint64(w.GetCodeSize(address)))
	case vm.EXTCODEHASH:
		if !r.warm(address) {
			return false
		}
		if z.Clear(); !w.Empty(address) {
			z.SetBytes32(w.GetCodeHash(address).Bytes())
		}
	case vm.LOG0:
		topics := make([]common.Hash, len(in.topics))
		for i, topic := range in.topics {
			r.registers[topic].PutUint256(topics[i][:])
		}
		w.Log(address, topics, r.copyData(in))
	case vm.CALL: // of any kind; its result is the shape of the callee's code
		if !r.enter(r.registers[in.data[0]].Bytes20(), address, b, &r.registers[in.c]) {
			return false
		}
		*z = r.codes[len(r.codes)-1].shape
	case opLeave:
		caller := r.frames[len(r.frames)-1]
		r.frames, r.gas = r.frames[:len(r.frames)-1], r.gas+caller.gas
		if in.n == 1 {
			w.RevertToSnapshot(caller.snapshot)
		}
	default:
		panic("no such instruction: " + in.op.String())
	}
	return true
}

func (r *Runner) pay(gas uint64) bool {
	enough := r.gas >= gas
	r.gas -= gas
	return enough
}

// warm pays what a cold account costs more than a warm one (EIP-2929).
func (r *Runner) warm(address common.Address) bool {
	if r.world.AddressInAccessList(address) {
		return true
	}
	r.world.AddAddressToAccessList(address)
	return r.pay(params.ColdAccountAccessCostEIP2929 - params.WarmStorageReadCostEIP2929)
}

// store prices a write by EIPs 2200, 2929 and 3529.
func (r *Runner) store(address common.Address, slot, value common.Hash) bool {
	const (
		warm     = params.WarmStorageReadCostEIP2929
		clearing = params.SstoreClearsScheduleRefundEIP3529
	)
	if r.gas <= params.SstoreSentryGasEIP2200 {
		return false
	}
	w, zero := r.world, common.Hash{}
	current, original, cold := w.WarmSlot(address, slot)
	price, firstWrite := warm, params.SstoreResetGasEIP2200-params.ColdSloadCostEIP2929
	if original == zero {
		firstWrite = params.SstoreSetGasEIP2200
	}
	if value != current {
		if current == original {
			price = firstWrite
		} else if value == original {
			w.AddRefund(firstWrite - warm)
		}
		if original != zero && value == zero {
			w.AddRefund(clearing)
		} else if original != zero && current == zero {
			w.SubRefund(clearing)
		}
		w.SetState(address, slot, value)
	}
	return r.pay(price + bit(cold)*params.ColdSloadCostEIP2929)
}

// enter starts a frame.
func (r *Runner) enter(from, to common.Address, value, gasLimit *uint256.Int) bool {
	w := r.world
	if !r.warm(to) || w.IsPrecompile(to) {
		return false
	}
	if !value.IsZero() && (!r.pay(params.CallValueTransferGas) || w.Empty(to) && !r.pay(params.CallNewAccountGas)) {
		return false
	}
	code := w.CodeAt(to)
	if code == nil {
		return false
	}
	r.codes = append(r.codes, code)
	given := r.gas - r.gas/64 // EIP-150
	if gasLimit.LtUint64(given) {
		given = gasLimit.Uint64()
	}
	r.frames = append(r.frames, caller{r.gas - given, w.Snapshot()})
	r.gas = given + bit(!value.IsZero())*params.CallStipend
	return r.transfer(from, to, value)
}

func (r *Runner) transfer(from, to common.Address, value *uint256.Int) bool {
	if value.IsZero() {
		return true
	}
	// The interpreter moves nothing for the system address.
	if from == params.SystemAddress || r.world.GetBalance(from).Lt(value) {
		return false
	}
	r.world.SubBalance(from, value, tracing.BalanceChangeTransfer)
	r.world.AddBalance(to, value, tracing.BalanceChangeTransfer)
	return true
}

// data is valid until the next call.
func (r *Runner) data(in *instruction) []byte {
	r.buffer = slices.Grow(r.buffer[:0], 32*len(in.data))[:32*len(in.data)]
	for i, word := range in.data {
		r.registers[word].PutUint256(r.buffer[32*i:])
	}
	return r.buffer[:in.n]
}

func (r *Runner) copyData(in *instruction) []byte {
	if in.n == 0 {
		return nil
	}
	return bytes.Clone(r.data(in))
}

func (r *Runner) keccak(data []byte) *common.Hash {
	h := &r.hashes[xxhash.Sum64(data)%uint64(len(r.hashes))]
	// data is never empty: the hash of nothing is a constant.
	if !bytes.Equal(h.data[:h.size], data) {
		if r.hasher == nil {
			r.hasher = crypto.NewKeccakState()
		}
		r.hasher.Reset()
		r.hasher.Write(data)
		r.hasher.Read(h.hash[:])
		if h.size = 0; len(data) <= len(h.data) {
			h.size = copy(h.data[:], data)
		}
	}
	return &h.hash
}

// wordAt pads data with zeros.
func wordAt(data []byte, offset int) (word uint256.Int) {
	if len(data)-offset >= 32 {
		word.SetBytes32(data[offset:])
		return word
	}
	var padded [32]byte
	copy(padded[:], data[offset:])
	word.SetBytes32(padded[:])
	return word
}
