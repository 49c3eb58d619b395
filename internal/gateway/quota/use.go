package quota

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A use is what one transaction is predicted to take.
type use struct {
	gas         int64
	growth      entry.Growth
	cleared     []entry.Key
	walletCalls []common.Address // see evm.Result

	// These hold whatever the state.
	signedGas int64
	mayDeploy bool
	tx        *evm.Tx
}

func predictedUse(tx *evm.Tx, r *evm.Result) use {
	var cleared []entry.Key
	for i := range r.Accesses {
		if a := &r.Accesses[i]; a.Key.IsClearable() && a.Before != (common.Hash{}) && a.After == (common.Hash{}) {
			cleared = append(cleared, a.Key)
		}
	}
	return use{gas: int64(r.GasUsed), growth: r.Growth(), cleared: cleared, walletCalls: r.WalletCalls,
		signedGas: int64(tx.Gas), mayDeploy: tx.To == nil && evm.MayDeploy(tx.Data), tx: tx}
}
