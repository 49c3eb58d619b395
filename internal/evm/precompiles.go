package evm

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
)

var blake2F, pointEvaluation = common.Address{19: 9}, common.Address{19: 10}

// precompiles are go-ethereum's, but for two that would make other transactions wait.
var precompiles = func() vm.PrecompiledContracts {
	all := vm.ActivePrecompiledContracts(osaka)
	all[blake2F], all[pointEvaluation] = preemptibleBlake2F{all[blake2F]}, promptPointEvaluation{all[pointEvaluation]}
	return all
}()

func precompileAt(a common.Address) vm.PrecompiledContract {
	if [18]byte(a[:18]) != [18]byte{} {
		return nil
	}
	return precompiles[a]
}

func isPrecompile(a common.Address) bool { return precompileAt(a) != nil }
