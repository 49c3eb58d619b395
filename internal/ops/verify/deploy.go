package verify

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// CreateContract begins every creation.
func (r *recorder) CreateContract(address common.Address) {
	r.created = append(r.created, address)
	r.StateDB.CreateContract(address)
}

// leftNewCode judges the message that has just run to its end.
func (r *recorder) leftNewCode() bool {
	return slices.ContainsFunc(r.created, func(address common.Address) bool {
		return r.StateDB.GetCodeSize(address) > 0 && !r.HasSelfDestructed(address)
	})
}
