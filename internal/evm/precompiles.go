package evm

import (
	"bytes"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/packing"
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

// PrecompilesByName has the names of EIP-7910.
func PrecompilesByName() map[string]common.Address {
	byName := map[string]common.Address{}
	for address, p := range precompiles {
		byName[p.Name()] = address
	}
	return byName
}

// IsPrecompile reports whether a call of the address runs no code of the state.
func IsPrecompile(a common.Address) bool { return isPrecompile(a) }

func isPrecompile(a common.Address) bool { return precompileAt(a) != nil }

// A remembered precompile keeps its recent outputs. A gateway runs a transaction more than
// once, and checking its signatures or proofs can take far longer than all its opcodes.
type remembered struct {
	vm.PrecompiledContract
	address common.Address
	noted   *[]byte // the calls of the run in progress: see Machine.Verified
}

// rememberedPrecompiles returns the precompiles of one Machine.
func rememberedPrecompiles(noted *[]byte) vm.PrecompiledContracts {
	all := make(vm.PrecompiledContracts, len(precompiles))
	for address, p := range precompiles {
		all[address] = remembered{p, address, noted}
	}
	return all
}

type precompileCall struct {
	address common.Address
	input   [sha256.Size]byte
}

// recentOutputs lasts two seconds of one core's ECRECOVERs, in about 10 MB.
var recentOutputs = lru.NewCache[precompileCall, []byte](1 << 15)

const (
	maxRememberedBytes = 128 // of an output
	// A run notes no more calls once they take maxNotedBytes, which is over 700 signatures.
	maxNotedBytes = 64 << 10
)

// isWorthKeeping goes by the price. ECRECOVER's is the least that is worth it, and the price must also cover going through the input.
func isWorthKeeping(p vm.PrecompiledContract, input []byte) bool {
	return p.RequiredGas(input) >= max(params.EcrecoverGas, uint64(len(input)))
}

func (p remembered) Run(input []byte) ([]byte, error) {
	if !isWorthKeeping(p, input) {
		return p.PrecompiledContract.Run(input)
	}
	call := precompileCall{p.address, sha256.Sum256(input)}
	output, ok := recentOutputs.Get(call)
	if !ok {
		var err error
		if output, err = p.PrecompiledContract.Run(input); err != nil || len(output) > maxRememberedBytes {
			return output, err
		}
		output = bytes.Clone(output)
		recentOutputs.Add(call, output)
	}
	if len(*p.noted) < maxNotedBytes {
		*p.noted = packing.AppendBytes(append(append(*p.noted, call.address[:]...), call.input[:]...), output)
	}
	return bytes.Clone(output), nil
}

// Remember takes what Machine.Verified has returned in another process, so that no run here repeats those checks.
// In a process that calls it, the second run of an entry must be on a NewIndependentMachine.
func Remember(verified []byte) error {
	r := packing.Read(verified)
	for r.Left() > 0 {
		var call precompileCall
		copy(call.address[:], r.Take(len(call.address)))
		copy(call.input[:], r.Take(len(call.input)))
		if output := r.Bytes(); r.Failed() || len(output) > maxRememberedBytes {
			r.Fail()
		} else {
			recentOutputs.Add(call, append([]byte(nil), output...))
		}
	}
	return r.Close()
}
