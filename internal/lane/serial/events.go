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
	// One that was given up for spoiled has a position after all if its requests were sent twice.
	l.chain.wrong = l.chain.wrong || a.phase == spoiled
	a.phase, a.place, a.after, a.placedAt = placed, &admission.Place, nil, l.clock.Now()
	if admission.Previous == 0 {
		a.previous = nil
	}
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
		for i := range a.uses {
			j.mustReach[a.uses[i].cell.key] = admission.Writers[i]
		}
	case protocol.UnknownCode:
		missing = a.codeOf(admission.Missing)
	}
	l.remove(a)
	l.chain.wrong = true

	switch status {
	case protocol.Duplicate, protocol.NonceUsed, protocol.NonceGap, protocol.UnknownCode, protocol.BlockFull: // a client can arrange these
		if isOwnFault {
			l.chain.blame(j, false)
		}
	}
	switch status {
	case 0:
		l.giveBack(j, protocol.TryAgain, nil)
	case protocol.Duplicate, protocol.NonceUsed:
		l.giveBack(j, protocol.NonceTaken, nil)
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
	for i := range a.uses {
		if c := a.uses[i].cell; c.key.Kind == entry.Code && slices.Contains(hashes, c.witness.Value) {
			code = append(code, protocol.CodeRef{Address: c.key.Address, Hash: c.witness.Value})
		}
	}
	return code
}

// ended moves an attempt's writes from the chain to the cells' bases.
func (l *Lane) ended(a *attempt, e *finish.Event) {
	j, o, position := a.job, e.Outcome, a.place.Position
	if e.Err != nil {
		l.remove(a)
		l.chain.wrong, j.ambiguous = true, true
		l.giveBack(j, protocol.NonceTaken, nil)
		return
	}
	wasVoid := a.void
	if a.setOutputs(o) {
		l.chain.wrong = true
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
	doomed := a.previous != nil && a.previous.void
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
		s.window = max(s.window/4, leastSenderWindow)
		if !wasVoid {
			l.chain.blame(j, false)
		}
	}
	j.Replaces, j.voids, j.followsBlock = position, j.voids+1, j.followsBlock || j.wasFreed && !doomed
	l.retry(j, nil)
}

func (l *Lane) finish(a *attempt, e *finish.Event) {
	l.Counts.Finished++
	j, o := a.job, e.Outcome
	report := l.reportTo(j.gateway, 0)
	report.Finished = append(report.Finished, protocol.Finished{
		Ticket: j.Ticket, Place: *e.Place, Voids: j.voids,
		Outcome:     &entry.Outcome{Position: o.Position, Verdict: o.Verdict, GasUsed: o.GasUsed, Logs: o.Logs, Output: o.Output, Growth: o.Growth},
		QueueMicros: micros(a.predictedAt - j.offeredAt), HoldMicros: micros(a.sentAt - a.predictedAt),
		OrderMicros: micros(a.placedAt - a.sentAt), ExecuteMicros: micros(l.clock.Now() - a.placedAt),
	})
	l.forget(j)
}
