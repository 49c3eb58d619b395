package txpool

import (
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/admission"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A bill is a job's dealings with its client's quota.
//
// What is admitted is what is submitted: until the job is saved, an admission is good for one run, and the lane is told its bounds.
// The sequencers charge the payer of a transaction's first attempt. The gateway's own charge only stands in for that until it has read the accounts.
type bill struct {
	charge   func(*entry.Outcome) // of its last admission, until that is settled
	payer    protocol.Payer       // likewise
	key      protocol.APIKeyID    // under which it is submitted: that of one of its client's requests
	admitted *protocol.Addition   // see protocol.Offered
	needs    protocol.Addition    // the most that a lane has returned it for

	unread       time.Duration      // see Request
	wasPostponed bool               // so its delay may be its client's doing
	isUnadmitted bool               // from when it is postponed until it is sent. See holdsBack
	postponedIn  *step.FIFO[jobRef] // from then until it passes its turn on

	overQuota *protocol.Refusal // the last for its quota or its key, which is for the job's own client alone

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
	predicted := j.prepared.Run.FullResult()
	charge, refusal := p.admitRun(j, predicted)
	if refusal != nil {
		return refusal
	}
	if p.config.Charged != nil {
		j.payer = p.config.Charged(j.client.name, j.tx)
		j.payer.Key = j.key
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
	p.passTurn(j)
	return nil
}

func (p *Pool) admitRun(j *job, result *evm.Result) (charge func(*entry.Outcome), refusal *protocol.Refusal) {
	if j.exposure == unsent {
		j.settle(nil)
	}
	p.noteDelay(j)
	needsTurn := p.lacksSpareGas(j)
	if needsTurn && !p.catchUps.TakeTurn(p.payerOf(j), p.clock.Now()) {
		return nil, protocol.Postponed
	}
	charge, refusal = p.config.Admit(j.client.name, j.tx, result)
	if refusal == protocol.Postponed && j.charge != nil { // it must not wait for its own earlier admission to end
		j.settle(nil)
		charge, refusal = p.config.Admit(j.client.name, j.tx, result)
	}
	if needsTurn && refusal == nil {
		p.payForBacklogTurn(j, result.GasUsed)
	}
	isOverRate := refusal != nil && refusal.Counted != nil && refusal.Retry && !refusal.OfSpace
	if isOverRate && (p.isCatchingUp(j.client) || p.catchUps.HasBacklog(p.payerOf(j), p.clock.Now())) {
		refusal.Counted.Withdraw()
		return nil, protocol.Postponed
	}
	return charge, refusal
}

func (p *Pool) mayLead(j *job) bool {
	return j.exposure == saved || p.config.MayLead == nil || p.config.MayLead(j.client.name, j.tx, j.tx.Nonce-j.sender.next)
}

// postpone has a job wait until its client has less at stake. Each try costs a run, so such jobs don't poll: they queue for each payer, and the
// first is woken when a job with a stake ends, or one from the queue passes its turn on. A stake also shrinks in other ways, so one tries at each tick.
func (p *Pool) postpone(j *job) {
	j.postponedIn = nil // the next would fare no better
	j.isUnadmitted = true
	if p.config.IsInquiring != nil && p.config.IsInquiring(j.client.name, j.tx) { // it needs none of the others to end
		p.rest(j, forOwners)
		return
	}
	j.wasPostponed = true
	p.setState(j, resting)
	c, payer := j.client, p.payerOf(j)
	if c.postponed == nil {
		c.postponed = map[string]*step.FIFO[jobRef]{}
	}
	if c.postponed[payer] == nil {
		c.postponed[payer] = new(step.FIFO[jobRef])
		p.retryPostponed(c, payer)
	}
	j.nature.restsFor, j.postponedIn = forStake, c.postponed[payer]
	j.postponedIn.Push(j.ref())
}

func (p *Pool) payerOf(j *job) string {
	if p.config.Payer == nil {
		return ""
	}
	return p.config.Payer(j.client.name, j.tx)
}

func (p *Pool) retryPostponed(c *client, payer string) {
	p.clock.After(tickEvery, func() {
		if p.wakePostponed(c.postponed[payer]) {
			p.retryPostponed(c, payer)
		} else {
			delete(c.postponed, payer)
		}
	})
}

// passTurn is called when a job is admitted, ends, or comes to wait for something else, such as a group that is down.
func (p *Pool) passTurn(j *job) {
	p.wakePostponed(j.postponedIn)
	j.postponedIn = nil
}

// wakePostponed reports whether there was one to wake. The queue may be nil.
func (p *Pool) wakePostponed(queue *step.FIFO[jobRef]) bool {
	for queue != nil && queue.Len() > 0 {
		if j := queue.Pop().job(); j != nil {
			p.wake(j)
			return true
		}
	}
	return false
}

// noteDelay is called when a job comes to the quota, passes its nonce on, and ends: one that is held up after its admission holds up others too.
func (p *Pool) noteDelay(j *job) {
	if !j.wasPostponed {
		now := p.clock.Now()
		p.catchUps.NoteDelay(j.client.name, now-max(j.timeline.Arrived, j.freedAt), now)
	}
}

func (p *Pool) isCatchingUp(c *client) bool { return p.catchUps.Has(c.name, p.clock.Now()) }

// lacksSpareGas reports whether a job is part of a backlog, and should leave the gas to new transactions for now.
func (p *Pool) lacksSpareGas(j *job) bool {
	wasHeldUp := j.wasPostponed || j.nature.lateFlow != 0 || j.unread+p.age(j) > admission.HeldUpAfter
	return wasHeldUp && j.charge == nil && p.isCatchingUp(j.client) && p.config.HasSpareGas != nil && !p.config.HasSpareGas(j.client.name, j.tx)
}

func (p *Pool) payForBacklogTurn(j *job, gas uint64) {
	if perSecond := p.config.Charged(j.client.name, j.tx).GasPerSecond; perSecond > 0 {
		p.catchUps.PayForTurn(p.payerOf(j), p.clock.Now(), time.Duration(gas)*time.Second/time.Duration(perSecond))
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
	case b.author == perhapsThisJob && place.Position <= b.logEnd:
		return nil
	}
	return o
}

func (b *bill) settle(o *entry.Outcome) {
	if b.charge != nil {
		b.charge(o)
		b.charge = nil
	}
}
