package evm

import (
	"bytes"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

var blake2F, pointEvaluation = common.Address{19: 9}, common.Address{19: 10}

// precompiles are go-ethereum's, but for two that would make other transactions wait.
var precompiles = func() vm.PrecompiledContracts {
	all := vm.ActivePrecompiledContracts(osaka)
	all[blake2F], all[pointEvaluation] = preemptibleBlake2F{all[blake2F]}, promptPointEvaluation{all[pointEvaluation]}
	for address, p := range all {
		all[address] = remembered{p, address}
	}
	return all
}()

func precompileAt(a common.Address) vm.PrecompiledContract {
	if [18]byte(a[:18]) != [18]byte{} {
		return nil
	}
	return precompiles[a]
}

// IsPrecompile reports whether a call of the address runs no code of the state.
func IsPrecompile(a common.Address) bool { return isPrecompile(a) }

func isPrecompile(a common.Address) bool { return precompileAt(a) != nil }

// isHashOrCopy reports whether a precompile is SHA-256, RIPEMD-160 or the identity, which are cheap.
func isHashOrCopy(precompile common.Address) bool {
	return precompile[18] == 0 && precompile[19] >= 2 && precompile[19] <= 4
}

// A remembered precompile keeps its recent outputs. A gateway runs a transaction more than
// once, and checking its signatures or proofs can take far longer than all its opcodes.
type remembered struct {
	vm.PrecompiledContract
	address common.Address
}

type precompileCall struct {
	address common.Address
	input   [sha256.Size]byte
}

// recentOutputs lasts two seconds of one core's ECRECOVERs, in about 10 MB.
var recentOutputs = lru.NewCache[precompileCall, []byte](1 << 15)

const maxRememberedBytes = 128 // of an output

func (p remembered) Run(input []byte) ([]byte, error) {
	// ECRECOVER's price is the least that is worth it, and the price must also cover hashing the input.
	if p.RequiredGas(input) < max(params.EcrecoverGas, uint64(len(input))) {
		return p.PrecompiledContract.Run(input)
	}
	call := precompileCall{p.address, sha256.Sum256(input)}
	if output, ok := recentOutputs.Get(call); ok {
		return bytes.Clone(output), nil
	}
	output, err := p.PrecompiledContract.Run(input)
	if err == nil && len(output) <= maxRememberedBytes {
		recentOutputs.Add(call, bytes.Clone(output))
	}
	return output, err
}
