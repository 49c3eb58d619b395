package quota

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A use is what one transaction takes.
type use struct {
	gas    int64
	growth entry.Growth
	// clearedBytes is what growth has for the contracts that really shrank. A prediction has none.
	clearedBytes int64

	// Only a prediction has these, which hold whatever the state:
	signedGas int64
	mayDeploy bool
	tx        *evm.Tx
}

func predictedUse(tx *evm.Tx, r *evm.Result) use {
	return use{gas: int64(r.GasUsed), growth: r.Growth(), signedGas: int64(tx.Gas), mayDeploy: tx.To == nil && evm.MayDeploy(tx.Data), tx: tx}
}

// isIndirect reports whether somebody who lacks the sender's key might have created a contract that the predicted transaction has.
// Even a creation's init code may call a public factory.
func (u use) isIndirect(created common.Address) bool {
	return u.tx != nil && (u.tx.To != nil || created != crypto.CreateAddress(u.tx.From, u.tx.Nonce) || evm.IsUnprotected(u.tx.Raw))
}

// actualUse measures what really ran. A void attempt takes nothing.
func actualUse(o *entry.Outcome) use {
	if o == nil || o.Verdict == entry.Void {
		return use{}
	}
	actual := use{gas: int64(o.GasUsed), growth: o.Growth}
	for _, c := range o.Growth.Clearable {
		actual.clearedBytes += max(-c.Bytes, 0)
	}
	return actual
}

// deposit returns what is charged for a prediction until the outcome is known. Nothing is credited in advance.
func (u use) deposit() use {
	clears := func(c entry.ContractBytes) bool { return c.Bytes < 0 }
	if slices.ContainsFunc(u.growth.Clearable, clears) {
		u.growth.Clearable = slices.DeleteFunc(slices.Clone(u.growth.Clearable), clears)
	}
	return u
}

// less returns the difference of two uses. Most predictions are right, and leave nothing to account for.
func (u use) less(other use) use {
	difference := use{gas: u.gas - other.gas, clearedBytes: u.clearedBytes - other.clearedBytes}
	difference.growth.Permanent = u.growth.Permanent - other.growth.Permanent
	if !slices.Equal(u.growth.Clearable, other.growth.Clearable) {
		clearable := slices.Clone(u.growth.Clearable)
		for _, c := range other.growth.Clearable {
			clearable = append(clearable, entry.ContractBytes{Contract: c.Contract, Bytes: -c.Bytes})
		}
		difference.growth.Clearable = clearable
	}
	return difference
}
