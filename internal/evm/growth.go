package evm

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/entry"
)

// Growth returns how much state a finished run adds, less what it clears.
func (r *Result) Growth() (growth entry.Growth) {
	for i := range r.Accesses {
		access := &r.Accesses[i]
		existed, exists := !isZero(&access.Before), !isZero(&access.After)
		if existed == exists {
			continue
		}
		bytes := int64(entry.KeyBytes)
		if existed {
			bytes = -entry.KeyBytes
		}
		switch access.Key.Kind {
		case entry.Storage, entry.Balance:
			growth.Clearable = addBytes(growth.Clearable, access.Key.Contract(), bytes)
		case entry.Code:
			growth.Permanent += max(bytes, 0) // nobody is repaid for a pointer that is cleared
			if entry.IsCodeHash(access.After) {
				growth.Created = append(growth.Created, access.Key.Address)
			}
		default:
			growth.Permanent += bytes
		}
	}
	for _, code := range r.Code {
		growth.Permanent += int64(len(code))
	}
	return growth
}

func addBytes(list []entry.ContractBytes, contract common.Address, bytes int64) []entry.ContractBytes {
	// A contract's accesses mostly come together, so its element is near the end.
	for i := range slices.Backward(list) {
		if list[i].Contract == contract && (list[i].Bytes > 0) == (bytes > 0) {
			list[i].Bytes += bytes
			return list
		}
	}
	return append(list, entry.ContractBytes{Contract: contract, Bytes: bytes})
}

// LeastGasPerByte bounds a transaction's Growth by its gas. The cheapest state is the sender's nonce and the recipient's
// balance, for 21,000 gas, and then a new contract's nonce, code and balance, for 32,200.
const LeastGasPerByte = 100

// MayDeploy reports whether init code has an instruction that leaves a contract behind. Whether a run gets there may depend on the state.
func MayDeploy(initCode []byte) bool {
	for i := 0; i < len(initCode); i++ {
		switch op := vm.OpCode(initCode[i]); {
		case op == vm.RETURN, op == vm.CREATE, op == vm.CREATE2:
			return true
		case op.IsPush():
			i += int(op - vm.PUSH0)
		}
	}
	return false
}
