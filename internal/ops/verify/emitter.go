package verify

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// The emitter's code is part of the rules and no part of the state, so the recorder answers for it.
// It is not among the accounts touched, and does not count against the limit on code.

func (r *recorder) isEmitter(address common.Address) bool {
	return r.hasEmitter && address == entry.Emitter
}

func (r *recorder) Exist(address common.Address) bool {
	return r.isEmitter(address) || r.StateDB.Exist(address)
}
