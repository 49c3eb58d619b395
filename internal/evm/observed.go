package evm

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// An observedWorld is the state as a tracer sees it. To save reads, the EVM gets made-up answers wherever no contract can tell.
// A tracer may ask for anything at any time, also after the run, so it gets true ones.
//
// One stand-in is left to the caller of Trace: State says of a signer's nonce only whether it is zero.
type observedWorld struct{ *world }

func (w observedWorld) GetBalance(a common.Address) *uint256.Int { return w.balance(a) }

func (w observedWorld) GetNonce(a common.Address) uint64 {
	for _, applied := range slices.Backward(w.authorized) {
		if applied.Authority == a && a != w.sender {
			return applied.Nonce + 1 // no creation raises it further: see keepsNonce
		}
	}
	return w.nonce(a)
}

// Exist is false for an empty account, as since EIP-161.
func (w observedWorld) Exist(a common.Address) bool {
	return w.codeHash(w.account(a)) != nil || !w.balance(a).IsZero() || w.GetNonce(a) != 0
}
