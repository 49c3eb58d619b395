package evm

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// Authorities recovers the signer of each of a message's authorizations. None is valid yet: see entry.Decide.
func (msg *Message) Authorities(chainID uint64) []entry.Authorization {
	list := make([]entry.Authorization, len(msg.Authorizations))
	for i := range list {
		signed := &msg.Authorizations[i]
		isForThisChain := signed.ChainID.IsZero() || signed.ChainID.CmpUint64(chainID) == 0
		if !isForThisChain || signed.Nonce == math.MaxUint64 {
			continue
		}
		if authority, err := signed.Authority(); err == nil && authority != entry.SystemAddress { // whose key is public
			list[i] = entry.Authorization{Authority: authority, Nonce: signed.Nonce}
		}
	}
	return list
}

// authorizationGas is what a message pays for its authorizations, before refunds. That covers the recovery of their signers.
func (msg *Message) authorizationGas() uint64 {
	return uint64(len(msg.Authorizations)) * params.CallNewAccountGas
}

// WithAuthorities returns the transaction, ready for a run with a budget. That may take the recovery of hundreds
// of signatures, so it belongs to the run's cost. It is left out if it has been done, or the run would stop at its budget before it needs them.
//
// It takes each authority's first authorization to be valid, unless that authority is the sender, or is thought to have used the nonce.
// leastNonce returns what an account's next nonce is thought to be at least.
func (tx *Tx) WithAuthorities(chainID, budget uint64, leastNonce func(common.Address) uint64) *Tx {
	if len(tx.Authorizations) == 0 || tx.Delegations.HasAuthorizations() || tx.authorizationGas() > budget {
		return tx
	}
	list := tx.Authorities(chainID)
	entry.Decide(list, tx.From, tx.Nonce, func(first entry.Authorization) uint64 { return max(first.Nonce, leastNonce(first.Authority)) })
	return tx.With(entry.NewDelegations(tx.Delegations.SenderHasDelegated(), list))
}

// With returns a copy of the transaction that has other Delegations.
func (tx *Tx) With(d entry.Delegations) *Tx {
	changed := *tx
	changed.Delegations = d
	return &changed
}

// authorize applies a message's authorizations. It precedes every snapshot, and writes past the journal, so no failure of the run undoes them.
func (m *Machine) authorize(msg *Message) {
	if len(msg.Authorizations) == 0 {
		return
	}
	if m.meter.on && msg.authorizationGas() > m.meter.budget {
		panic(overBudget{})
	}
	w, list := &m.world, msg.Delegations.Authorizations()
	if len(list) != len(msg.Authorizations) {
		panic(fmt.Sprintf("evm: a message has %d authorizations, and its Delegations has %d", len(msg.Authorizations), len(list)))
	}
	for i, a := range list {
		if w.mark(a.Authority, warm); !a.Valid { // the zero address is warm anyway
			continue
		}
		row := w.account(a.Authority)
		code := w.fetch(&row.code, a.Authority, entry.Code)
		if entry.IsCodeHash(code.After) { // the sequencers bar contracts, but a call may have overrides
			continue
		}
		hadCode := !isZero(&code.After)
		code.After, row.bytecode = entry.PointerTo(msg.Authorizations[i].Address), nil
		if a.Nonce > 0 || hadCode || !w.balance(a.Authority).IsZero() { // the account exists
			w.refund += params.CallNewAccountGas - params.TxAuthTupleGas
		}
		if a.Authority == w.sender {
			w.senderNonce++
		}
		if w.hooks != nil {
			w.authorized = append(w.authorized, a)
		}
		if a.Nonce == 0 || msg.Call { // the state keeps only "has sent", but a call stores nothing, and the next one of a simulation wants the true nonce
			w.fetch(&row.nonce, a.Authority, entry.Nonce).After = uint256.NewInt(a.Nonce + 1).Bytes32()
		}
	}
}

// skipped returns authorizations that go-ethereum charges for, and passes over without a look at their signatures.
func skipped(n int) (list []types.SetCodeAuthorization) {
	for range n {
		list = append(list, types.SetCodeAuthorization{Nonce: math.MaxUint64})
	}
	return list
}

// keepsNonce reports whether a creator is a delegated account that runs its delegate's code. The sequencers count such an account's
// nonce without running anything, so no creation raises it. CREATE2 does without. CREATE would take the address that belongs
// to one of the account's transactions, so it fails, as if that address were taken.
func (w *world) keepsNonce(creator common.Address, nonce uint64) bool {
	code := w.account(creator).code
	isTransaction := creator == w.sender && w.senderNonce == w.firstNonce
	if code == 0 || isTransaction || !entry.IsPointer(w.accesses[code-1].After) {
		return false
	}
	w.forbidden = new(crypto.CreateAddress(creator, nonce))
	return true
}

func (w *world) isForbidden(a common.Address) bool { return w.forbidden != nil && *w.forbidden == a }
