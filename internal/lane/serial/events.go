package serial

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Handle takes the finisher's events.
func (l *Lane) Handle(events []finish.Event) {
	for i := range events {
		e := &events[i]
		if e.Kind == finish.Heard {
			l.log.Hear(*e.News)
			continue
		}
		a := e.Attempt.Owner.(*attempt)
		a.job.ambiguous = a.job.ambiguous || e.Ambiguous
		if e.Admission != nil && e.Kind != finish.Ended {
			l.chain.noteDelay(l.log.Delay(a.sentAt))
		}
		switch e.Kind {
		case finish.Placed:
			l.placed(a, e.Admission)
		case finish.TurnedDown:
			l.turnedDown(a, e.Admission)
		case finish.Ended:
			l.ended(a, e)
		}
	}
	for unanswered := &l.chain.unanswered; unanswered.Len() > 0 && unanswered.Peek().phase >= placed; {
		unanswered.Pop()
	}
}

func (l *Lane) placed(a *attempt, admission *protocol.Admission) {
	if a.phase == spoiled { // it has a position after all, if its requests were sent twice
		l.chain.markStale(a)
	}
	a.phase, a.place, a.position, a.after, a.placedAt = placed, &admission.Place, admission.Place.Position, nil, l.clock.Now()
	if a.isStale || a.position <= l.chain.newestBase || len(a.run.Result.Code) > 0 { // a witness of that code is as of no position
		l.chain.passOnWrites(a)
	}
	if admission.Previous == 0 {
		a.previous = nil
	}
	l.noteStamp(a.job, a.place)
	l.endReservation(a.job)
	l.advanceSender(a.job.sender, a.job.Tx.Nonce+1)
}

// turnedDown acts on the sequencers' reason. It has none if they have rejected the whole request.
func (l *Lane) turnedDown(a *attempt, admission *protocol.Admission) {
	l.Counts.TurnedDown++
	j, status := a.job, protocol.Status(0)
	if admission != nil {
		status = admission.Status
	}
	isOwnFault := a.phase == sent && !anyHasNoPlace(a.after)
	var missing []protocol.CodeRef
	switch status {
	case 0:
		a.doubtWitnesses()
	case protocol.NonceGap:
		j.sender.next = min(j.sender.next, admission.Next)
		l.advanceSender(j.sender, admission.Next)
	case protocol.OtherBlock:
		if l.log.Head.Block >= a.run.Env.Block {
			l.Counts.Late++
			l.chain.wasLate(a)
		}
		if j.holds > 0 && j.isHeldUntilSent() { // it left in time, so its hold has done its work
			j.holds--
		}
	case protocol.Inexact:
		j.Exact, j.mustReach = true, map[entry.Key]entry.Position{}
		for i, writer := range admission.Writers {
			j.mustReach[a.submitted.Claims[i].Key] = writer
		}
	case protocol.UnknownCode:
		missing = a.codeOf(admission.Missing)
	case protocol.OtherDelegations:
		j.Tx, j.wasCorrected = j.Tx.With(admission.Delegations), true
	}
	l.remove(a)

	switch status {
	case protocol.Duplicate, protocol.NonceUsed, protocol.NonceGap, protocol.UnknownCode, protocol.OtherDelegations, protocol.NonceHeld, protocol.BlockFull, protocol.TooLate: // a client can arrange these
		if isOwnFault {
			l.chain.blame(j, false)
		}
	}
	switch status {
	case 0, protocol.TooLate:
		l.giveBack(j, protocol.TryAgain, nil)
	case protocol.Duplicate, protocol.NonceUsed:
		l.giveBack(j, protocol.NonceTaken, nil)
	case protocol.NonceHeld:
		l.giveBack(j, protocol.AuthorityHeld, nil)
	case protocol.Revoked:
		l.giveBack(j, protocol.KeyRevoked, nil)
	case protocol.BlockFull:
		l.giveBack(j, protocol.NextBlock, nil)
	case protocol.Full:
		l.giveBack(j, protocol.LogFull, nil)
	case protocol.UnknownCode:
		l.giveBack(j, protocol.CodeMissing, missing)
	default:
		l.retry(j, nil)
	}
}

func anyHasNoPlace(attempts []*attempt) bool {
	return slices.ContainsFunc(attempts, (*attempt).hasNoPlace)
}

// codeOf says which of the attempt's contracts have these hashes.
func (a *attempt) codeOf(hashes []common.Hash) (code []protocol.CodeRef) {
	for i := range a.submitted.Claims {
		if c := &a.submitted.Claims[i]; c.Kind == entry.Code && slices.Contains(hashes, c.Value) {
			code = append(code, protocol.CodeRef{Address: c.Address, Hash: c.Value})
		}
	}
	return code
}

// ended moves an attempt's writes from the chain to the cells' bases.
func (l *Lane) ended(a *attempt, e *finish.Event) {
	j, o, position := a.job, e.Outcome, a.place.Position
	if e.Err != nil {
		l.remove(a)
		j.ambiguous = true
		l.giveBack(j, protocol.NonceTaken, nil)
		return
	}
	wasVoid := a.void
	if a.setOutputs(o) {
		for i, value := range entry.Unpack(o.Inputs, len(a.uses)) {
			l.learn(a.uses[i].cell, value, position-1)
		}
	}
	for i := 0; a.void && i < len(o.Changes); i++ { // a void outcome has all its inputs there, even code
		l.learn(l.table.cellOf(&o.Changes[i].Key, nil), o.Changes[i].Before, position)
	}
	for i := range a.uses {
		if u := &a.uses[i]; u.write && position > u.cell.baseAt {
			u.cell.base, u.cell.baseAt = u.out, position
		}
	}
	l.chain.newestBase = max(l.chain.newestBase, position)
	if !a.void && o.Outputs != nil {
		l.ownEnds.add(position)
		l.learnAuthorities(a)
		if c := j.sender.cell; c != nil {
			l.learn(c, protocol.NonceValue(j.Tx.Nonce+1), position)
		}
	}
	doomed := e.Doomed || a.previous != nil && a.previous.void
	if a.void && !doomed && !wasVoid {
		l.chargeVoid(a, o)
	}
	l.remove(a)

	s := j.sender
	if !a.void {
		s.window = min(s.window+1, mostSenderWindow)
		j.client.makeUp(l.clock.Now())
		l.finish(a, e)
		return
	}
	l.Counts.Voids++
	if !doomed {
		s.window, s.failsAnywayUntil = max(s.window/4, leastSenderWindow), 0
		if !wasVoid {
			l.chain.blame(j, false)
		}
	}
	j.mayNotDeploy = a.place.NoDeploy
	j.Replaces, j.voids, j.followsBlock = position, j.voids+1, j.followsBlock || j.wasFreed && !doomed
	l.retry(j, nil)
}

func (l *Lane) finish(a *attempt, e *finish.Event) {
	l.Counts.Finished++
	j, o := a.job, e.Outcome
	isSteady := j.isSteady && j.voids == 0 && l.shapes.isSteady(j.Run.Shape)
	if isSteady {
		l.Counts.Steady++
	}
	report := l.reportTo(j.gateway, 0)
	report.Finished = append(report.Finished, protocol.Finished{
		Ticket: j.Ticket, Place: *e.Place, Voids: j.voids, IsSteady: isSteady,
		Outcome:     &entry.Outcome{Position: o.Position, Verdict: o.Verdict, GasUsed: o.GasUsed, Logs: o.Logs, Output: o.Output, Growth: o.Growth},
		QueueMicros: micros(a.predictedAt - j.offeredAt), HoldMicros: micros(a.sentAt - a.predictedAt),
		OrderMicros: micros(a.placedAt - a.sentAt), ExecuteMicros: micros(l.clock.Now() - a.placedAt),
	})
	l.forget(j)
}
