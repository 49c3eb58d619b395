package serial

import (
	"slices"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An attempt whose writes are all loose hides them from the map (see isAllLoose). Its own sender's next call may need one of them all the same.
const (
	// The writes of so many of a sender's attempts are searched for that.
	searchedAttempts = 8
	// A sender that has needed its own writes hides none for so many nonces. A sender that has waited for them in vain does not wait again for as many.
	ownWritesFor = protocol.MaxPending
)

// hideWrites notes that the map will lack some of an attempt's writes until it has ended.
func (a *attempt) hideWrites() {
	if !a.hidesWrites {
		a.hidesWrites = true
		a.job.sender.hiding++
	}
}

// awaitsOwnWrites reports true, and has a job wait, if its run has failed without the hidden writes of its sender's attempts.
// One of those may be the approval that it needs.
func (l *Lane) awaitsOwnWrites(j *job, run *predict.Run) bool {
	s := j.sender
	if j.awaited != nil && s.hiding == 0 { // the wait is over, and was needless if the run has failed again
		if s.needsOwnWrites = run.Result.Err == nil; s.needsOwnWrites {
			l.steering.charge(j.awaited.Address, l.steering.penalty/lesserShare)
		} else {
			s.failsAnywayUntil = j.Tx.Nonce + ownWritesFor
		}
		j.awaited = nil
	}
	if run.Result.Err == nil || s.hiding == 0 || j.Tx.Nonce < s.failsAnywayUntil || j.previous() == nil || j.attempt != nil || l.isHeld(j) {
		return false
	}
	if j.awaited = j.hiddenWriteOf(run); j.awaited == nil {
		return false
	}
	s.neededOwnAt = j.Tx.Nonce
	s.needsOwnWrites = true
	l.admit(j)
	return true
}

// hiddenWriteOf returns a key that a run has read and that one of its sender's last few attempts writes unseen, or nil.
func (j *job) hiddenWriteOf(run *predict.Run) *entry.Key {
	for a, n := j.previous(), 0; a != nil && n < searchedAttempts; a, n = a.previous, n+1 {
		for i := 0; a.hidesWrites && a.phase != over && i < min(len(a.job.Keys), keptUses); i++ {
			if c := &a.job.Keys[i]; c.Write && slices.ContainsFunc(run.Result.Accesses, func(read evm.Access) bool { return read.Key == c.Key }) {
				return &c.Key
			}
		}
	}
	return nil
}
