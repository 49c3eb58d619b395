package evm

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/stateless"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

var _ vm.StateDB = (*world)(nil)

var boundless = new(uint256.Int).SetAllOne()

func (w *world) GetBalance(a common.Address) *uint256.Int {
	if w.buyingGas {
		return boundless // gas is free, and the value has been checked
	}
	return w.balance(a)
}

func (w *world) AddBalance(a common.Address, amount *uint256.Int, _ tracing.BalanceChangeReason) (before uint256.Int) {
	if !amount.IsZero() {
		before = *w.balance(a)
		*w.change(w.account(a).balance) = new(uint256.Int).Add(&before, amount).Bytes32()
	}
	return before
}

func (w *world) SubBalance(a common.Address, amount *uint256.Int, why tracing.BalanceChangeReason) uint256.Int {
	return w.AddBalance(a, new(uint256.Int).Neg(amount), why)
}

func (w *world) GetNonce(a common.Address) uint64 {
	if w.forbidden != nil { // this ends the check
		isTaken := w.isForbidden(a)
		if w.forbidden = nil; isTaken {
			return 1
		}
	}
	return w.nonce(a)
}

func (w *world) nonce(a common.Address) uint64 {
	if w.hasLocalNonce(a) {
		return w.senderNonce
	}
	access := w.fetch(&w.account(a).nonce, a, entry.Nonce)
	nonce := binary.BigEndian.Uint64(access.After[24:])
	if a == w.sender && access.After == access.Before { // the call raised it before its code was known
		nonce += w.senderNonce - w.firstNonce
	}
	return nonce
}

func (w *world) SetNonce(a common.Address, nonce uint64, why tracing.NonceChangeReason) {
	if why == tracing.NonceChangeContractCreator && w.keepsNonce(a, nonce-1) {
		return
	}
	if w.hasLocalNonce(a) {
		w.senderNonce = nonce
		return
	}
	row := w.account(a)
	w.fetch(&row.nonce, a, entry.Nonce)
	*w.change(row.nonce) = uint256.NewInt(nonce).Bytes32()
}

func (w *world) GetCodeHash(a common.Address) common.Hash {
	if w.isForbidden(a) {
		return types.EmptyCodeHash
	}
	switch hash := w.codeHash(w.account(a)); {
	case hash == nil:
		return types.EmptyCodeHash
	case entry.IsPointer(*hash):
		return crypto.Keccak256Hash(w.GetCode(a))
	default:
		return *hash
	}
}

func (w *world) GetCode(a common.Address) []byte {
	code, _ := w.code(w.account(a))
	return code
}

func (w *world) GetCodeSize(a common.Address) int { return len(w.GetCode(a)) }

// SetCode is only called for a new contract, with code that is not empty.
func (w *world) SetCode(a common.Address, code []byte, _ tracing.CodeChangeReason) []byte {
	row := w.account(a)
	w.fetch(&row.code, a, entry.Code)
	*w.change(row.code) = crypto.Keccak256Hash(code)
	row.bytecode = code
	return nil
}

// Empty looks at the keys that change least first, and stops as soon as it knows.
func (w *world) Empty(a common.Address) bool {
	return a != w.sender && w.codeHash(w.account(a)) == nil && w.GetNonce(a) == 0 && w.balance(a).IsZero()
}

// Exist changes nothing that a contract can see since EIP-161, and an honest answer would cost three reads.
func (w *world) Exist(common.Address) bool { return true }

func (w *world) GetState(a common.Address, key common.Hash) common.Hash {
	current, _ := w.GetStateAndCommittedState(a, key)
	return current
}

func (w *world) GetStateAndCommittedState(a common.Address, key common.Hash) (current, committed common.Hash) {
	access := w.fetchSlot(w.findSlot(&a, &key))
	return access.After, access.Before
}

func (w *world) SetState(a common.Address, key, value common.Hash) common.Hash {
	i := w.findSlot(&a, &key)
	before := w.fetchSlot(i).After
	if value != before {
		*w.change(w.slots[i].value) = value
	}
	return before
}

func (w *world) GetTransientState(a common.Address, key common.Hash) common.Hash {
	return w.slot(&a, &key).transient
}

func (w *world) SetTransientState(a common.Address, key, value common.Hash) {
	i := w.findSlot(&a, &key)
	row := &w.slots[i]
	w.journal = append(w.journal, undo{kind: undoTransient, index: i, value: row.transient})
	row.transient = value
}

// Prepare is go-ethereum's first call after it has bought gas.
func (w *world) Prepare(_ params.Rules, sender, _ common.Address, to *common.Address, _ []common.Address, list types.AccessList) {
	w.buyingGas = false
	w.mark(sender, warm)
	if to != nil {
		w.mark(*to, warm)
	}
	for _, tuple := range list {
		w.mark(tuple.Address, warm)
		for _, key := range tuple.StorageKeys {
			w.AddSlotToAccessList(tuple.Address, key)
		}
	}
}

func (w *world) AddressInAccessList(a common.Address) bool { return w.has(a, warm) }

func (w *world) SlotInAccessList(a common.Address, key common.Hash) (addressWarm, slotWarm bool) {
	return w.AddressInAccessList(a), w.slot(&a, &key).warm
}

// AddSlotToAccessList leaves the address alone: it is a running contract's, so it is warm.
func (w *world) AddSlotToAccessList(a common.Address, key common.Hash) {
	w.warmSlot(w.findSlot(&a, &key))
}

func (w *world) AddLog(log *types.Log) {
	if w.hooks != nil && w.hooks.OnLog != nil {
		traced := *log
		traced.Index = uint(len(w.logs))
		w.hooks.OnLog(&traced)
	}
	w.logs = append(w.logs, entry.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
}

func (w *world) AddAddressToAccessList(a common.Address) {
	if !w.isForbidden(a) {
		w.mark(a, warm)
	}
}

func (w *world) CreateContract(a common.Address)         { w.mark(a, created) }
func (w *world) IsNewContract(a common.Address) bool     { return w.has(a, created) }
func (w *world) SelfDestruct(a common.Address)           { w.mark(a, destructed) }
func (w *world) HasSelfDestructed(a common.Address) bool { return w.has(a, destructed) }
func (w *world) AddRefund(gas uint64)                    { w.refund += gas }
func (w *world) SubRefund(gas uint64)                    { w.refund -= gas }
func (w *world) GetRefund() uint64                       { return w.refund }

// The rest serves tries, blocks and later forks.

func (w *world) CreateAccount(common.Address)                           {}
func (w *world) Touch(common.Address)                                   {}
func (w *world) AddPreimage(common.Hash, []byte)                        {}
func (w *world) SetTxContext(common.Hash, int, uint32)                  {}
func (w *world) Witness() *stateless.Witness                            { return nil }
func (w *world) AccessEvents() *state.AccessEvents                      { return nil }
func (w *world) Finalise(params.Rules) *bal.ConstructionBlockAccessList { return nil }
