package quota

import (
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A use is what one transaction is predicted to take.
type use struct {
	gas    int64
	growth entry.Growth

	// These hold whatever the state.
	signedGas int64
	mayDeploy bool
	tx        *evm.Tx
}

func predictedUse(tx *evm.Tx, r *evm.Result) use {
	return use{gas: int64(r.GasUsed), growth: r.Growth(), signedGas: int64(tx.Gas), mayDeploy: tx.To == nil && evm.MayDeploy(tx.Data), tx: tx}
}
