package verify

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// codeLimit is how many different codes one message may look at, not counting what it deploys.
// Beyond that it fails as a whole, and uses all its gas.
const codeLimit = 2048

var errCodeLimit = errors.New("the message looks at too much code")

// Empty is how EXTCODEHASH, SELFDESTRUCT and a call with value first look at an account's code.
func (r *recorder) Empty(address common.Address) bool {
	if r.isEmitter(address) {
		return false
	}
	r.inspected = append(r.inspected, address)
	return r.StateDB.Empty(address)
}

// sawTooMuchCode judges the message that has just run to its end.
func (r *recorder) sawTooMuchCode() bool {
	if len(r.inspected) <= codeLimit {
		return false
	}
	codes := map[common.Hash]bool{}
	for _, address := range r.inspected {
		if _, hasDelegated := r.delegateOf(address); hasDelegated {
			continue
		}
		if hash := r.StateDB.GetCodeHash(address); hash != (common.Hash{}) && hash != types.EmptyCodeHash && !r.IsNewContract(address) {
			codes[hash] = true
		}
	}
	return len(codes) > codeLimit
}
