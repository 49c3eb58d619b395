package txpool

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A bill is a job's dealings with its client's quota.
//
// What is admitted is what is submitted: until the job is saved, an admission is good for one run, and the lane is told its bounds.
// And only the client whose own attempt saved a transaction gains anything by it, since anybody can send another's bytes.
type bill struct {
	charge   func(*entry.Outcome) // of its last admission, until that is settled
	admitted *protocol.Addition   // see protocol.Offered
	needs    protocol.Addition    // the most that a lane has returned it for

	wasPostponed bool // since its last admission

	author author
	logEnd entry.Position // as the gateway knew it when the job arrived
}

// An author says whose attempt was a transaction's first in the log.
type author uint8

const (
	notThisJob author = iota
	perhapsThisJob
	thisJob
)

// askQuota has a job's run admitted, unless the job is saved. A refusal leaves an earlier admission as it is.
func (p *Pool) askQuota(j *job) *protocol.Refusal {
	if j.admitted = nil; j.exposure == saved || p.config.Admit == nil {
		return nil
	}
	if j.exposure == unsent {
		j.settle(nil)
	}
	predicted := j.prepared.run.FullResult()
	charge, refusal := p.config.Admit(j.client.name, j.tx, predicted)
	if refusal == protocol.Postponed && j.charge != nil { // it must not wait for its own earlier admission to end
		j.settle(nil)
		charge, refusal = p.config.Admit(j.client.name, j.tx, predicted)
	}
	if refusal != nil {
		return refusal
	}
	if p.config.Extend != nil && j.isForLane() {
		own := protocol.AdditionOf(predicted.Growth())
		more := protocol.Addition{StateBytes: max(j.needs.StateBytes-own.StateBytes, 0), Deploys: j.needs.Deploys}
		spare, release, refusal := p.config.Extend(j.client.name, j.tx, more)
		if refusal != nil {
			charge(nil)
			return refusal
		}
		if !spare.Deploys || spare.StateBytes < protocol.AnyBytes {
			j.admitted = &protocol.Addition{StateBytes: own.StateBytes + spare.StateBytes, Deploys: spare.Deploys}
		}
		chargeRun := charge
		charge = func(o *entry.Outcome) {
			release()
			chargeRun(o)
		}
	}
	j.settle(nil)
	j.charge = charge
	if j.wasPostponed {
		j.wasPostponed = false
		p.wakePostponed(j.client)
	}
	return nil
}

func (p *Pool) mayLead(j *job) bool {
	return j.exposure == saved || p.config.MayLead == nil || p.config.MayLead(j.client.name, j.tx, j.tx.Nonce-j.sender.next)
}

// postpone has a job wait until its client has less at stake. Each try costs a run, so such jobs don't poll: they queue, and the first
// is woken when a job with a stake ends, or one from the queue is admitted. A stake also shrinks in other ways, so one tries at each tick.
func (p *Pool) postpone(j *job) {
	p.setState(j, resting)
	c := j.client
	j.nature.restsFor, j.wasPostponed = forStake, true
	if c.postponed.Push(j.ref()); !c.isRetrying {
		p.retryPostponed(c)
	}
}

func (p *Pool) retryPostponed(c *client) {
	if c.isRetrying = c.postponed.Len() > 0; c.isRetrying {
		p.clock.After(tickEvery, func() {
			p.wakePostponed(c)
			p.retryPostponed(c)
		})
	}
}

func (p *Pool) wakePostponed(c *client) {
	for c.postponed.Len() > 0 {
		if j := c.postponed.Pop().job(); j != nil {
			p.wake(j)
			return
		}
	}
}

func (b *bill) noteNeeds(needs protocol.Addition) {
	b.needs = protocol.Addition{StateBytes: max(b.needs.StateBytes, needs.StateBytes), Deploys: b.needs.Deploys || needs.Deploys}
}

// noteUnanswered takes note of a submission or offer that may yet be applied.
func (j *job) noteUnanswered() {
	if j.exposure == unsent {
		j.exposure, j.author = ambiguous, perhapsThisJob
	}
}

// notePlaced takes the word of the log, or of the lane, that an attempt which was made for this job has a position.
func (j *job) notePlaced() {
	if j.exposure != saved {
		j.author = thisJob
	}
}

// owedFor returns what to tell charge of an outcome, which is nil if the job ends without one. A duplicate is free.
func (b *bill) owedFor(place *entry.Place, o *entry.Outcome) *entry.Outcome {
	switch {
	case b.charge == nil || b.author == notThisJob:
		return nil
	case o == nil:
		return new(entry.Outcome)
	case b.author == thisJob:
		return o
	case place.Position <= b.logEnd:
		return nil
	}
	// In doubt the client pays, but neither owns the contracts nor is credited for the state that was cleared.
	added := slices.DeleteFunc(slices.Clone(o.Growth.Clearable), func(c entry.ContractBytes) bool { return c.Bytes < 0 })
	return &entry.Outcome{Position: o.Position, Verdict: o.Verdict, GasUsed: o.GasUsed, Growth: entry.Growth{Permanent: o.Growth.Permanent, Clearable: added}}
}

func (b *bill) settle(o *entry.Outcome) {
	if b.charge != nil {
		b.charge(o)
		b.charge = nil
	}
}
