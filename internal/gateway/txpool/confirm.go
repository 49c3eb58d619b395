package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// Only a light entry is answered ahead of its hosts: waiting for them is what keeps a sender from outrunning them.
const lightRun = 500 * time.Microsecond

// After maxAssuming questions about an attempt, its host is left to find all the inputs. If predictions
// keep being wrong, each would cost a round trip, and a question about every attempt after it.
const maxAssuming = 4

// An inquiry is an ordered attempt's question to a host.
//
// The host is told to assume the inputs that come from this gateway's other attempts, so it need not wait
// for those. Its answer is final once each assumed input has been computed by a host, in the final outcome
// of the very entry that the sequencer named as its writer. So no receipt, settlement or witness rests on a prediction.
type inquiry struct {
	chained   bool // the entry's Previous is the attempt in previous
	asked     bool
	questions int    // so far
	number    uint32 // of the question, so that the answer to an earlier one is ignored
	assumed   entry.Assumptions
	outcome   *entry.Outcome
	final     bool
	// verified means that it is final, and that a host computed it.
	verified bool
}

// retract drops the question and its answer, because what was assumed has changed.
func (a *attempt) retract() {
	a.asked, a.outcome = false, nil
	a.number++
	for i := range a.uses {
		a.uses[i].inKnown, a.uses[i].outKnown = false, false
	}
}

// follow waits for the outcome of an attempt that is not in the overlay.
func (p *Pool) follow(j *job, place *entry.Place) {
	j.attempt = &attempt{job: j, serial: p.nextSerial(), place: *place, claims: entry.Claims{}, enteredAt: p.now}
	p.order(j)
	p.confirmable.push(j.attempt)
}

func (p *Pool) order(j *job) {
	p.wait(j, ordered)
	j.exposure = saved
	j.timeline.Attempts++
	j.timeline.Placed = p.now - j.timeline.Arrived
	j.sender.placed(j.tx.Nonce)
	p.setHeard(j.sender, j.tx.Nonce+1, j.attempt.place.Position)
	if len(j.sender.jobs) > 1 {
		p.wakeAt(j.sender, j.tx.Nonce)
		p.wakeAt(j.sender, j.tx.Nonce+1)
	}
}

// placed takes an attempt's position, and the writer of each of its inputs.
func (p *Pool) placed(a *attempt, place *entry.Place, writers []entry.Position, previous entry.Position) {
	a.place = *place
	p.order(a.job)
	if a.chained = previous != 0 && a.previous != nil && a.previous.place.Position == previous; !a.chained {
		if previous != 0 {
			p.leaseIfFast(a.job.sender)
		}
		if a.doomed() {
			p.markStale(a)
		}
		if a.previous != nil && a.previous.next == a {
			a.previous.next = nil
		}
		a.previous = nil
	}
	for i := range a.uses {
		u, claim := &a.uses[i], &a.claims[i]
		c := u.cell
		if writers != nil {
			u.writer = writers[i]
		}
		own := u.from != nil && u.writer == u.from.attempt.place.Position
		switch {
		case u.writer == 0: // so the witness still holds, and can serve again
			u.from = nil
			if p.setInput(u, claim.Value); claim.AsOf != entry.Forever {
				p.remember(c, entry.Witness{Value: claim.Value, AsOf: place.Position - 1}, true)
			}
		case own:
			u.carried = c.key.Kind != entry.Code
		default:
			if u.from = nil; u.writer != c.writer {
				p.overwritten(c, u.writer)
			}
			if u.writer <= c.valueAt && c.valueAt < place.Position {
				p.setInput(u, c.value)
			}
		}
		if c.last == u {
			c.dropOverwritten()
		}
	}
	// An exact entry's outcome follows from the entry alone, so there is no need to wait for its hosts.
	if writers == nil && previous == 0 && a.job.cost <= lightRun && !a.stale && !a.hasDependents() {
		a.asked = true
		p.work.answers.push(a)
	} else {
		p.confirmable.push(a)
	}
}

func (a *attempt) hasDependents() bool {
	for range a.dependents {
		return true
	}
	return false
}

func (p *Pool) attemptRan(t *Task) {
	a := t.attempt
	switch {
	case !t.answers:
		p.repaired(t)
	case t.outcome == nil || a.hasDependents(): // what they assume, a host has to compute
		a.asked = false
		p.confirmable.push(a)
	default:
		p.takeOutcome(a, t.outcome)
		p.finalize(a, false)
	}
}

// confirm takes an ordered attempt as far as it can go: to its question, or from the answer to its end.
func (p *Pool) confirm(a *attempt) {
	switch {
	case a.final || a.place.Position == 0:
	case a.isVoidByRule():
		p.takeOutcome(a, a.voidOutcome())
		p.finalize(a, true)
	case a.stale && a.outcome == nil:
	case !a.asked:
		p.ask(a)
	case a.outcome != nil:
		if waiting, holds := a.check(); !holds {
			a.retract()
			p.ask(a)
		} else if !waiting {
			p.finalize(a, true)
		}
	}
}

// isVoidByRule reports whether the attempt is chained to a void one, and hosts have computed what it finds in each key that it claims to write.
// It leaves those as they are, so there is nothing to ask. Its sender can then try all its void attempts again at once.
func (a *attempt) isVoidByRule() bool {
	if !a.chained || !a.previous.verified || !a.previous.void {
		return false
	}
	return !slices.ContainsFunc(a.uses, func(u use) bool {
		vouched := u.writer == 0 || u.from != nil && u.from.attempt.place.Position == u.writer && u.from.attempt.final && !u.from.isUnvouched()
		return u.write && (!vouched || u.cell.key.Kind == entry.Code)
	})
}

func (a *attempt) voidOutcome() *entry.Outcome {
	values := make([]common.Hash, len(a.claims))
	for i := range a.uses {
		if u := &a.uses[i]; u.write && u.writer != 0 {
			values[i] = u.from.out
		} else {
			values[i] = a.claims[i].Value
		}
	}
	e := entry.Entry{Attempt: entry.Attempt{Claims: a.claims[:len(a.uses)]}}
	return &entry.Outcome{Position: a.place.Position, Verdict: entry.Void, Outputs: e.PackOutputs(values)}
}

// check compares what the host was told to assume with the final outcomes of the writers.
func (a *attempt) check() (waiting, holds bool) {
	for i, value := range entry.Unpack(a.assumed.Inputs, len(a.uses)) {
		from := a.uses[i].from
		switch writer := from.attempt; {
		case from.isUnvouched():
			return false, false
		case !writer.final:
			waiting = true
		case from.out != value || writer.place.Position != a.uses[i].writer:
			return false, false
		}
	}
	switch {
	case a.assumed.Previous == 0:
	case !a.previous.final:
		waiting = true
	case !a.previous.verified || a.previous.void != (a.assumed.Previous == entry.Void):
		return false, false
	}
	return waiting, true
}

// isUnvouched reports whether no host is going to say what a write's value is. An outcome from a host's disk does not.
func (u *use) isUnvouched() bool {
	a := u.attempt
	return a.final && !a.verified || (a.final || a.outcome != nil) && !u.outKnown
}

func (p *Pool) ask(a *attempt) {
	a.asked, a.assumed = true, entry.Assumptions{}
	a.questions++
	assumes := a.questions <= maxAssuming
	for i := range a.uses {
		u := &a.uses[i]
		if !u.carried {
			continue
		}
		// What no host has vouched for, the host has to find for itself.
		if !assumes || u.from.isUnvouched() {
			u.carried = false
			continue
		}
		u.in = u.from.out
		a.assumed.Assume(i, &u.in)
	}
	if assumes && a.chained && (!a.previous.final || a.previous.verified) {
		if a.assumed.Previous = entry.Committed; a.previous.void {
			a.assumed.Previous = entry.Void
		}
	}
	p.Counts.RoundTrips++
	number := a.number
	p.world.Outcome(&a.place, a.assumed, func(outcome *entry.Outcome, err error) {
		switch {
		case a.number != number:
		case err != nil:
			j := a.job
			p.conclude(a)
			p.end(j, err)
		default:
			p.takeOutcome(a, outcome)
			if p.confirmable.push(a); len(outcome.Outputs) == 0 { // or a chain would take a round trip for each link
				for dependent := range a.dependents {
					p.confirmable.push(dependent)
				}
			}
		}
	})
}

func (p *Pool) takeOutcome(a *attempt, o *entry.Outcome) {
	for i, value := range entry.Unpack(o.Inputs, len(a.uses)) {
		if u := &a.uses[i]; !u.carried {
			u.in, u.inKnown = value, true
		}
	}
	for i := range entry.Unpack(o.Outputs, len(a.uses)) {
		a.uses[i].outKnown = true
	}
	a.outcome = o
	p.setOutputs(a, o)
}

// finalize ends an attempt whose outcome can't change.
func (p *Pool) finalize(a *attempt, verified bool) {
	j, o, position := a.job, a.outcome, a.place.Position
	a.verified = verified
	for i := range a.uses {
		switch u, c := &a.uses[i], a.uses[i].cell; {
		case !u.linked:
		case u.write && u.outKnown:
			c.writer = max(c.writer, position)
			p.remember(c, entry.Witness{Value: u.out, AsOf: position}, verified)
		case u.write:
			if c.foreign = max(c.foreign, position); c.valueAt < position && c.last == u {
				c.value = u.out // as a guess
			}
		case u.inKnown:
			p.learn(c, entry.Witness{Value: u.in, AsOf: position}, verified)
		}
	}
	if p.chargeOutcome(a); o.Verdict == entry.Void && !a.doomed() {
		p.leaseWhatMisled(a)
		j.sender.shrinkWindow()
	}
	if took := p.now - a.enteredAt; p.admission.baseline.isExceeded(took) && !a.held {
		p.admission.slow++
	} else {
		p.admission.quick++
	}
	p.settle(o.Settlement(j.tx.From, j.tx.Nonce))
	if p.conclude(a); o.Verdict != entry.Void {
		if j.timeline.Ended = p.now - j.timeline.Arrived; a.uses != nil && p.config.Ended != nil {
			p.config.Ended(j.tx.Hash, j.timeline)
		}
		p.finish(j, &a.place, o)
		return
	}
	p.Counts.Voids++
	j.replaces, j.run = position, nil
	p.stoppedAt(j.sender, min(j.sender.next, j.tx.Nonce))
	p.setState(j, resting)
	p.refresh(j)
}

// conclude takes an ordered attempt out of the overlay, and has those that relied on it checked.
func (p *Pool) conclude(a *attempt) {
	a.final = true
	for dependent := range a.dependents {
		p.confirmable.push(dependent)
	}
	p.leaveOverlay(a)
	a.number++
	a.job.attempt, a.next, a.run, a.outcome = nil, nil, nil, nil
}
