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
		*z = f.self
	case vm.CALLER:
		*z = f.caller
	case vm.ORIGIN:
		z.SetBytes20(r.origin[:])
	case vm.CALLVALUE:
		*z = f.value
	case vm.GAS:
		z.SetUint64(uint64(f.gas))
	case vm.MSIZE:
		z.SetUint64(uint64(len(f.memory)))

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
		r.load(f, a, z)
	case vm.SSTORE:
		r.store(f, a, b)
	case vm.TLOAD:
		value := w.GetTransientState(f.self.Bytes20(), a.Bytes32())
		z.SetBytes32(value[:])
	case vm.TSTORE:
		f.mustWrite()
		w.SetTransientState(f.self.Bytes20(), a.Bytes32(), b.Bytes32())
	case vm.LOG0, vm.LOG1, vm.LOG2, vm.LOG3, vm.LOG4:
		f.mustWrite()
		data := f.area(a, b)
		f.pay(params.LogDataGas * uint64(len(data)))
		w.Log(f.account, f.registers[:op-vm.LOG0], data)

	case vm.SELFBALANCE:
		*z = *w.GetBalance(f.self.Bytes20())
	case vm.BALANCE:
		r.warm(f, a)
		*z = *w.GetBalance(a.Bytes20())
	case vm.EXTCODESIZE:
		code, _ := w.Code(r.warm(f, a))
		z.SetUint64(uint64(len(code)))
	case vm.EXTCODEHASH:
		r.warm(f, a)
		address := a.Bytes20()
		if z.Clear(); !w.Empty(address) {
			z.SetBytes32(w.GetCodeHash(address).Bytes())
		}
	case vm.EXTCODECOPY:
		account, to := r.warm(f, a), f.copyArea(b, &f.registers[1])
		code, _ := w.Code(account)
		copyPadded(to, code, c)
	case vm.CALL, vm.DELEGATECALL, vm.STATICCALL:
		z.SetUint64(bit(r.call(f, op, a, b)))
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
func (r *Runner) warm(f *frame, address *uint256.Int) Account {
	account := r.world.Account(address)
	if r.world.Warm(account) {
		f.pay(params.ColdAccountAccessCostEIP2929 - params.WarmStorageReadCostEIP2929)
	}
	return account
}

func (r *Runner) load(f *frame, key, value *uint256.Int) {
	const cold, warm = params.ColdSloadCostEIP2929, params.WarmStorageReadCostEIP2929
	if f.gas < int64(cold) { // the interpreter asks for no slot that it can't pay for
		if _, isWarm := r.world.SlotInAccessList(f.self.Bytes20(), key.Bytes32()); !isWarm || f.gas < int64(warm) {
			panic(GaveUp)
		}
	}
	f.pay(warm + bit(r.world.Load(f.account, key, value))*(cold-warm))
}

func (r *Runner) store(f *frame, key, value *uint256.Int) {
	if f.mustWrite(); f.gas <= int64(params.SstoreSentryGasEIP2200) {
		panic(GaveUp)
	}
	price, wasCold := r.world.Store(f.account, key, value)
	f.pay(price + bit(wasCold)*params.ColdSloadCostEIP2929)
}

// StorePrice prices a write of a warm slot by EIPs 2200, 2929 and 3529.
func StorePrice(original, current, value *uint256.Int) (price uint64, refund int64) {
	const warm, clearing = params.WarmStorageReadCostEIP2929, int64(params.SstoreClearsScheduleRefundEIP3529)
	if value.Eq(current) {
		return warm, 0
	}
	price, firstWrite := warm, params.SstoreResetGasEIP2200-params.ColdSloadCostEIP2929
	switch {
	case original.IsZero():
		firstWrite = params.SstoreSetGasEIP2200
	case value.IsZero():
		refund = clearing
	case current.IsZero():
		refund = -clearing
	}
	if current.Eq(original) {
		price = firstWrite
	} else if value.Eq(original) {
		refund += int64(firstWrite - warm)
	}
	return price, refund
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
