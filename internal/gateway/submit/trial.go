package submit

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	triedBits = 1 << 22
	// A call with less gas is never heavy.
	trialGas = 400_000
	// A job waits for only so many trials: they may all be stuck on a group that it does not need.
	mostTrials = 3
)

// trials has one call of an unknown function predicted ahead of the others. A gateway that starts in a flood
// of heavy calls would otherwise have hundreds share its cores, and take many seconds to finish one and learn that they are.
type trials struct {
	tried    [triedBits / 32]atomic.Uint32 // functions share bits, which may spare one its trial
	underWay sync.Map                      // a function's digest to a channel that closes at the end
}

func (t *trials) bit(function uint64) (*atomic.Uint32, uint32) {
	return &t.tried[function%triedBits/32], 1 << (function % 32)
}

func (t *trials) had(function uint64) bool {
	word, bit := t.bit(function)
	return word.Load()&bit != 0
}

// note records that a function's cost is known.
func (t *trials) note(function uint64) {
	if word, bit := t.bit(function); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

// begin starts a trial, or returns the one that is under way.
func (t *trials) begin(function uint64) (other <-chan struct{}) {
	over := make(chan struct{})
	if known, ok := t.underWay.LoadOrStore(function, over); ok {
		return known.(chan struct{})
	}
	time.AfterFunc(longestTurn, func() {
		if t.underWay.CompareAndDelete(function, over) {
			close(over)
		}
	})
	return nil
}

func (t *trials) end(function uint64) {
	if over, ok := t.underWay.LoadAndDelete(function); ok {
		close(over.(chan struct{}))
	}
}

// awaitsTrial reports whether the job has given up its turn to wait for another's trial.
func (s *sender) awaitsTrial(j *job) bool {
	if j.tx.Gas < trialGas || j.trials == mostTrials {
		return false
	}
	_, function := s.heavy.cell(&j.tx.Message)
	if s.heavy.trials.had(function) {
		return false
	}
	other := s.heavy.trials.begin(function)
	if other == nil {
		s.trial = function
		return false
	}
	j.trials++
	s.turn.end()
	<-other
	return true
}

// endTrial lets go those who wait for the sender's prediction, if any do.
func (s *sender) endTrial() {
	if s.trial != 0 {
		s.heavy.trials.end(s.trial)
		s.trial = 0
	}
}
