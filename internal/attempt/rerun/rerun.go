// Package rerun makes the second run of an entry for another node, which sends all the inputs. Every node serves that: see protocol.Rerun.
package rerun

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// Answer makes the runs of a request, and also returns the gas that they took. It does not block.
// The executor must be from execute.NewIndependent.
func Answer(x *execute.Executor, codes cache.Codes, request *protocol.RerunRequest) (reply *protocol.RerunReply, gas uint64, err error) {
	for _, code := range request.Code {
		codes.Add(crypto.Keccak256Hash(code), code)
	}
	reply = &protocol.RerunReply{Runs: make([]protocol.Forerun, len(request.Wanted))}
	missing, library := map[common.Hash]bool{}, execute.Library(codes.Get)
	for i, bytes := 0, 0; i < len(request.Wanted) && bytes < limits.PageBytes; i++ {
		wanted, run := &request.Wanted[i], &reply.Runs[i]
		if wanted.Detail == protocol.Signers {
			run.State, run.Sum = protocol.RunDone, recoverSigners(wanted.Entry, x.ChainID())
			gas += wanted.Entry.GasClaim
			continue
		}
		work, err := wanted.Inputs.Unpack(wanted.Entry)
		if err != nil {
			return nil, gas, err
		}
		var message *evm.Message
		if tx, err := evm.Decode(work.Entry.Raw, work.Entry.Sender); err == nil { // an entry that holds none is void
			message = &tx.Message
		}
		switch o := x.Run(work, message, library); {
		case o != nil:
			run.State, run.Sum = protocol.RunDone, x.Sum(work, o)
			gas += min(o.GasUsed, cmp.Or(work.Entry.GasClaim, o.GasUsed)) // one that halts is charged for gas that it never ran
			if wanted.Detail == protocol.WithOutcome {
				run.Outcome = o.AppendRun(nil)
				bytes += len(run.Outcome)
			}
		case x.Crash != nil:
			run.State = protocol.RunSkipped
		default:
			for _, hash := range library.Lacking(work) {
				if !missing[hash] {
					missing[hash], reply.Missing = true, append(reply.Missing, hash)
				}
			}
		}
	}
	return reply, gas, nil
}

const (
	// An entry that may take more than LightGas is heavy, here as at a forerunner.
	LightGas = fair.GasBudget
	// RequestGas bounds a request for more than one run.
	RequestGas = 2 * LightGas
)

// IsHeavy reports whether a request has a heavy entry, or may take more than RequestGas.
func IsHeavy(request *protocol.RerunRequest) bool {
	var sum, most uint64
	for _, wanted := range request.Wanted {
		gas := MostGas(wanted.Entry)
		sum, most = sum+gas, max(most, gas)
	}
	return most > LightGas || sum > RequestGas
}

// MostGas returns what a run of an entry may take.
func MostGas(e *entry.Entry) uint64 {
	if e.GasClaim != 0 {
		return e.GasClaim
	}
	tx, err := evm.Skim(e.Raw)
	if err != nil {
		return 0
	}
	return tx.Gas
}
