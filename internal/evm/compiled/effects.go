package compiled

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// effect runs an instruction that needs more than its operands. z may be one of those.
func (r *Runner) effect(f *frame, op vm.OpCode, z, a, b *uint256.Int) {
	w, c := r.world, &f.registers[0]
	switch op {
	case vm.EXP:
		f.pay(params.ExpByteEIP158 * uint64(b.ByteLen()))
		compute(op, z, a, b, nil)
	case vm.KECCAK256:
		data := f.area(a, b)
		f.pay(params.Keccak256WordGas * words(uint64(len(data))))
		z.SetBytes32(r.hashes.keccak(data)[:])

	case vm.ADDRESS:
		z.SetBytes20(f.self[:])
	case vm.CALLER:
		z.SetBytes20(f.caller[:])
	case vm.ORIGIN:
		z.SetBytes20(r.origin[:])
	case vm.CALLVALUE:
		*z = f.value
	case vm.GAS:
		z.SetUint64(uint64(f.gas))
	case vm.MSIZE:
		z.SetUint64(uint64(len(f.memory)))

	case vm.CALLDATALOAD:
		var word [32]byte
		copyPadded(word[:], f.input, a)
		z.SetBytes32(word[:])
	case vm.MSTORE8:
		f.area(a, &uint256.Int{1})[0] = byte(b[0])
	case vm.CALLDATACOPY:
		copyPadded(f.copyArea(a, c), f.input, b)
	case vm.CODECOPY:
		copyPadded(f.copyArea(a, c), f.bytecode, b)
	case vm.RETURNDATACOPY:
		to := f.copyArea(a, c)
		if len(to) > len(f.returned) || b.GtUint64(uint64(len(f.returned)-len(to))) {
			panic(GaveUp)
		}
		copy(to, f.returned[b[0]:])
	case vm.MCOPY:
		f.area(b, c) // first, so that neither area moves
		copy(f.copyArea(a, c), f.area(b, c))

	case vm.SLOAD:
		value := r.load(f, a.Bytes32())
		z.SetBytes32(value[:])
	case vm.SSTORE:
		r.store(f, a.Bytes32(), b.Bytes32())
	case vm.TLOAD:
		value := w.GetTransientState(f.self, a.Bytes32())
		z.SetBytes32(value[:])
	case vm.TSTORE:
		f.mustWrite()
		w.SetTransientState(f.self, a.Bytes32(), b.Bytes32())
	case vm.LOG0, vm.LOG1, vm.LOG2, vm.LOG3, vm.LOG4:
		f.mustWrite()
		data, topics := f.area(a, b), make([]common.Hash, op-vm.LOG0)
		f.pay(params.LogDataGas * uint64(len(data)))
		for i := range topics {
			f.registers[i].PutUint256(topics[i][:])
		}
		w.Log(f.self, topics, bytes.Clone(data))

	case vm.SELFBALANCE:
		*z = *w.GetBalance(f.self)
	case vm.BALANCE:
		*z = *w.GetBalance(r.warm(f, a.Bytes20()))
	case vm.EXTCODESIZE:
		z.SetUint64(uint64(w.GetCodeSize(r.warm(f, a.Bytes20()))))
	case vm.EXTCODEHASH:
		account := r.warm(f, a.Bytes20())
		if z.Clear(); !w.Empty(account) {
			z.SetBytes32(w.GetCodeHash(account).Bytes())
		}
	case vm.EXTCODECOPY:
		account, to := r.warm(f, a.Bytes20()), f.copyArea(b, &f.registers[1])
		copyPadded(to, w.GetCode(account), c)
	case vm.CALL, vm.DELEGATECALL, vm.STATICCALL:
		z.SetUint64(bit(r.call(f, op, a, b.Bytes20())))
	case vm.CREATE, vm.CREATE2:
		created := r.create(f, op, a, b)
		z.SetBytes20(created[:])
	default:
		r.readBlock(op, z, a)
	}
}

func (r *Runner) readBlock(op vm.OpCode, z, a *uint256.Int) {
	switch block := r.block; op {
	case vm.TIMESTAMP:
		r.exit.ReadTime = true
		z.SetUint64(block.Time)
	case vm.NUMBER:
		r.exit.ReadNumber = true
		z.SetFromBig(block.BlockNumber)
	case vm.BLOCKHASH:
		r.exit.ReadNumber = true
		var hash common.Hash
		if number := block.BlockNumber.Uint64(); a.LtUint64(number) && number-a[0] <= 256 {
			hash = block.GetHash(a[0])
		}
		z.SetBytes32(hash[:])
	case vm.CHAINID:
		z.SetUint64(r.chainID)
	case vm.COINBASE:
		z.SetBytes20(block.Coinbase[:])
	case vm.GASLIMIT:
		z.SetUint64(block.GasLimit)
	case vm.PREVRANDAO:
		r.exit.ReadNumber = true
		z.SetBytes32(block.Random[:])
	case vm.BASEFEE:
		z.SetFromBig(block.BaseFee)
	case vm.BLOBBASEFEE:
		z.SetFromBig(block.BlobBaseFee)
	case vm.GASPRICE, vm.BLOBHASH:
		z.Clear()
	default:
		panic("no such instruction: " + op.String())
	}
}

// warm pays what a cold account costs more than a warm one (EIP-2929), and returns the account.
func (r *Runner) warm(f *frame, account common.Address) common.Address {
	if !r.world.AddressInAccessList(account) {
		r.world.AddAddressToAccessList(account)
		f.pay(params.ColdAccountAccessCostEIP2929 - params.WarmStorageReadCostEIP2929)
	}
	return account
}

func (r *Runner) load(f *frame, slot common.Hash) common.Hash {
	const cold, warm = params.ColdSloadCostEIP2929, params.WarmStorageReadCostEIP2929
	if f.gas < int64(cold) { // the interpreter asks for no slot that it can't pay for
		if _, isWarm := r.world.SlotInAccessList(f.self, slot); !isWarm || f.gas < int64(warm) {
			panic(GaveUp)
		}
	}
	value, _, wasCold := r.world.WarmSlot(f.self, slot)
	f.pay(warm + bit(wasCold)*(cold-warm))
	return value
}

// store prices a write by EIPs 2200, 2929 and 3529.
func (r *Runner) store(f *frame, slot, value common.Hash) {
	const warm, clearing = params.WarmStorageReadCostEIP2929, params.SstoreClearsScheduleRefundEIP3529
	if f.mustWrite(); f.gas <= int64(params.SstoreSentryGasEIP2200) {
		panic(GaveUp)
	}
	w, zero := r.world, common.Hash{}
	current, original, wasCold := w.WarmSlot(f.self, slot)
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
		w.SetState(f.self, slot, value)
	}
	f.pay(price + bit(wasCold)*params.ColdSloadCostEIP2929)
}

// hashes remembers short inputs of Keccak-256. Runs that follow each other hash many of the same mapping keys.
type hashes struct {
	hasher crypto.KeccakState
	recent [512]struct {
		size int
		data [96]byte
		hash common.Hash
	}
}

// keccak's result is valid until its next call.
func (hs *hashes) keccak(data []byte) *common.Hash {
	h := &hs.recent[xxhash.Sum64(data[:min(len(data), 96)])%uint64(len(hs.recent))]
	if len(data) == 0 || !bytes.Equal(h.data[:h.size], data) {
		if hs.hasher == nil {
			hs.hasher = crypto.NewKeccakState()
		}
		hs.hasher.Reset()
		hs.hasher.Write(data)
		hs.hasher.Read(h.hash[:])
		if h.size = 0; len(data) <= len(h.data) {
			h.size = copy(h.data[:], data)
		}
	}
	return &h.hash
}
