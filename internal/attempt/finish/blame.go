package finish

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
)

// mostSuspects bounds the runs that are spent on finding why one attempt was void.
const mostSuspects = 4

// blameKeys blames the keys that other nodes wrote behind the back of a predicted attempt that is void.
// If it is the first of a chain to go wrong, the contracts that have several of those keys are suspects.
func (a *Attempt) blameKeys() (suspects []common.Address) {
	if a.Inputs == nil {
		return nil
	}
	fromOwn := make([]bool, len(a.Claims))
	for i := range a.inputs {
		if in := &a.inputs[i]; in.claim != previousAttempt {
			fromOwn[in.claim] = in.from.isOwn
		}
	}
	last, isFirst := (*entry.Claim)(nil), !a.Independent
	for i, value := range entry.Unpack(a.outcome.Inputs, len(a.Claims)) {
		switch c := &a.Claims[i]; {
		case value == a.Inputs[i]:
		case fromOwn[i]:
			isFirst = false
		default:
			a.blamed = append(a.blamed, c.Key)
			if last != nil && last.Address == c.Address { // claims are sorted
				suspects = append(suspects, c.Address)
			}
			last = c
		}
	}
	if !isFirst {
		return nil
	}
	if a.IsLoose != nil {
		suspects = slices.DeleteFunc(suspects, a.IsLoose)
	}
	return slices.Compact(suspects)
}

// blameStructures blames each whole contract whose real inputs alone make the attempt void: that contract probably holds a structure.
// See Attempt.Structure. It returns the gas of its runs, whose outcomes are thrown away.
func (a *Attempt) blameStructures(x *execute.Executor, library execute.Library, suspects []common.Address) (gas uint64) {
	for _, contract := range suspects[:min(len(suspects), mostSuspects)] {
		trial := &entry.Work{Entry: a.entry, Inputs: slices.Clone(a.Inputs)}
		for i, value := range entry.Unpack(a.outcome.Inputs, len(a.Claims)) {
			if a.Claims[i].Address == contract {
				trial.Inputs[i] = value
			}
		}
		o := x.Run(trial, &a.Tx.Message, library)
		if o == nil {
			continue
		}
		if gas += o.GasUsed; o.Verdict == entry.Void {
			a.blamed = append(a.blamed, entry.Key{Address: contract, Kind: entry.Code})
		}
	}
	return gas
}
