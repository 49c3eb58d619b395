package ethapi

import (
	"hash/maphash"
	"slices"

	"weft.dev/weft/internal/evm"
)

// effects sum up what a run leaves behind, so that runs with different gas can be compared.
type effects struct {
	shape struct {
		succeeded           bool
		writes, logs, parts int
	}
	// parts has a hash of each key that was written and of its value, and of each log's address, topics and words of data.
	parts        []uint32
	digest       uint64 // of the writes, in any order, and the logs
	failedFrames int
}

var digestSeed = maphash.MakeSeed()

func effectsOf(result *evm.Result) (e effects) {
	note := func(hash uint64) uint64 {
		e.parts = append(e.parts, uint32(hash))
		return hash
	}
	for i := range result.Accesses {
		if a := &result.Accesses[i]; a.After != a.Before {
			e.shape.writes++
			e.digest += maphash.Comparable(digestSeed, [2]uint64{note(maphash.Comparable(digestSeed, a.Key)), note(maphash.Comparable(digestSeed, a.After))})
		}
	}
	logged := func(part []byte) {
		e.digest = maphash.Comparable(digestSeed, [2]uint64{e.digest, note(maphash.Bytes(digestSeed, part))})
	}
	for _, log := range result.Logs {
		logged(append(log.Address.Bytes(), byte(len(log.Topics))))
		for _, topic := range log.Topics {
			logged(topic[:])
		}
		for word := range slices.Chunk(log.Data, 32) {
			logged(word)
		}
	}
	e.shape.succeeded, e.shape.logs, e.shape.parts, e.failedFrames = result.Err == nil, len(result.Logs), len(e.parts), result.FailedFrames
	return e
}

// differsOnlyInGas compares the effects with those of the run with all the gas, which have the same shape. A contract may record the gas
// that is left, so the parts that differ even with nearly all of it don't count. One of them might hide that a call has failed, so no more may.
func (e *effects) differsOnlyInGas(all, nearly *effects) bool {
	if nearly.shape != all.shape || e.failedFrames > all.failedFrames {
		return false
	}
	for i, part := range all.parts {
		if e.parts[i] != part && nearly.parts[i] == part {
			return false
		}
	}
	return true
}
