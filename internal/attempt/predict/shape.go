package predict

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/fair"
)

// A run with more gas or keys than these has no shape. The lane predicts such calls, which keeps them from outrunning those who finish them.
const (
	mostShapedGas  = fair.GasBudget / 3
	mostShapedKeys = 128
)

// Shape names a kind of call: those of one function of one address, which succeed with about as much gas, and read and write the same
// contracts in the same pattern. It is 0 for a call that must always be predicted on the writes before it, if its keys are hot.
func (r *Run) Shape(tx *evm.Tx) uint64 {
	accesses := r.Result.Accesses
	isLarge := r.Gas > mostShapedGas || entry.ClaimedLogs(r.LogClaim) > limits.OrdinaryLogs || len(accesses) > mostShapedKeys
	if isLarge || tx.To == nil || tx.Delegations != "" || r.Result.Err != nil || !r.IsWhole() {
		return 0
	}
	var selector [8]byte
	copy(selector[:4], tx.Data)
	id := entry.Mix(0, binary.LittleEndian.Uint64(selector[:])|uint64(bits.Len64(r.Gas))<<32)
	id = entry.Mix(mixAddress(id, tx.To), uint64(r.LogClaim))
	var contract *common.Address
	for i := range accesses {
		a := &accesses[i]
		word, writes := uint64(a.Key.Kind), Writes(a)
		if writes && a.Key.Kind == entry.Code { // later calls have to find the new code in the lane's map
			return 0
		} else if writes {
			word = ^word
		}
		// Other keys may be users' own accounts.
		if id = entry.Mix(id, word); a.Key.Kind == entry.Storage && (contract == nil || *contract != a.Key.Address) {
			contract = &a.Key.Address
			id = mixAddress(id, contract)
		}
	}
	return id | 1
}

func mixAddress(id uint64, a *common.Address) uint64 {
	return entry.Mix(entry.Mix(id, binary.LittleEndian.Uint64(a[:])), binary.LittleEndian.Uint64(a[12:]))
}
