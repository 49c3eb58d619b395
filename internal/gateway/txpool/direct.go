package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// lightGas and lightRun bound an entry that is answered ahead of its hosts. It must pass both to be left to them.
const (
	lightGas = fair.GasBudget / 3
	lightRun = fair.SlowRun / 6
)

// Attempts that queue on a narrow line for longer than a witness lasts are all turned down, and would queue again. So only staleBytes of those are on their way at once.
const staleBytes = limits.CodePieceBytes

// submit makes the attempt of a job whose keys are not hot, or that is steady.
func (p *Pool) submit(j *job) {
	d, run := j.prepared, j.prepared.Run
	if j.nature.wasStale && p.resubmittedBytes >= staleBytes {
		p.rest(j, forLine)
		return
	} else if j.nature.wasStale {
		j.resubmittedBytes = len(j.tx.Raw) + keyBytes*len(d.Reads)
	}
	a := &finish.Attempt{Tx: j.tx, Owner: j, GasClaim: run.GasClaim(j.tx), LogClaim: run.LogClaim, Replaces: j.replaces, Payer: j.payer, Deadline: j.runBy, Client: j.client.id}
	a.ByHosts = j.nature.heavy || run.Gas > lightGas && j.nature.cost > lightRun
	a.Time, a.Ancestry = run.Block()
	a.Independent = !j.nature.heavy && !j.nature.skipsLane // a heavy job has nowhere else to go
	n := len(d.Reads) + len(run.Extra)
	a.Claims, a.Inputs = make(entry.Claims, 0, n), make([]common.Hash, n)
	for at, i := range run.Order(make([]int32, 0, draft.MostSpareKeys)) {
		a.Claims, a.Inputs[at] = append(a.Claims, d.Claim(int(i))), run.Result.Accesses[i].Before
		if a.Claims[at].Write {
			d.Written = append(d.Written, d.Reads[i].Tag)
			p.writeOf(d.Reads[i].Tag).own++
		}
	}
	a.Claims = append(a.Claims, run.Extra...)
	if j.nature.isPaced {
		a.Inputs = nil // they will have changed
		p.counts.Skipped++
		p.permits.NoteSkipped(j.nature.shape)
	}
	p.setState(j, submitted)
	j.timeline.Predicted, j.timeline.Submitted, j.timeline.InLane = p.age(j), p.age(j), false
	j.noteSent()
	p.noteHeadStart(j)
	p.finisher.Submit(a)
	p.wakeSuccessors(j)
}

// submitExpired ends a saved job whose deadline has passed. Its entry reads nothing, so that waits for no group and no lane.
func (p *Pool) submitExpired(j *job) {
	p.setState(j, checking) // which gives up its run and its credit
	a := &finish.Attempt{Tx: j.tx, Owner: j, Replaces: j.replaces, Expires: true}
	if j.tx.Nonce == 0 {
		a.Claims = entry.Claims{predict.FirstSendClaim(j.tx)}
	}
	a.Inputs = make([]common.Hash, len(a.Claims))
	p.setState(j, submitted)
	j.noteSent()
	p.finisher.Submit(a)
}

// follow waits for the outcome of an attempt that this job did not get placed.
func (p *Pool) follow(j *job, place *entry.Place) {
	p.dropDraft(j)
	isDuplicate := j.exposure == unsent && j.client.name != adopter // which as a rule is settled, and costs a host only a read
	if p.order(j); isDuplicate {
		p.finisher.Follow(j.tx, place, j)
	} else {
		p.rescues.usual.add(rescue{j, place})
	}
}

func (p *Pool) order(j *job) {
	p.setState(j, ordered)
	j.exposure, j.timeline.Placed = saved, p.age(j)
	j.timeline.Attempts++
	p.noteAttempt(j)
	if j.prepared != nil {
		p.awaited.Push(awaitedOutcome{j.ref(), p.clock.Now()})
	}
}

// An awaitedOutcome is that of one of the pool's own attempts.
type awaitedOutcome struct {
	jobRef
	since time.Duration // it was placed, or last checked on
}

// checkOnParticipants sees whether the groups of the attempts that have long had no outcome are down.
func (p *Pool) checkOnParticipants() {
	for now := p.clock.Now(); p.awaited.Len() > 0; {
		first := p.awaited.Peek()
		j := first.job()
		if j != nil && now-first.since < fetch.CheckAfter {
			return
		}
		p.awaited.Pop()
		if j == nil {
			continue
		}
		for i := range j.prepared.Run.Result.Accesses {
			if access := &j.prepared.Run.Result.Accesses[i]; predict.Writes(access) {
				p.fetcher.CheckOn(access.Key.Address)
			}
		}
		p.awaited.Push(awaitedOutcome{first.jobRef, now})
	}
}

// handle takes one of the finisher's events.
func (p *Pool) handle(e *finish.Event) {
	if e.Kind == finish.Heard {
		p.followLanes()
		return
	}
	j := e.Attempt.Owner.(*job)
	if e.Ambiguous {
		j.noteUnanswered()
	}
	if e.Kind == finish.Placed {
		j.notePlaced()
		j.proveNovelty()
		p.order(j)
		return
	}
	if j.endRescue(); e.Outcome != nil {
		p.learn(e.Attempt, e.Outcome)
		if j.leftLaneAt != 0 && e.Place.Position <= j.lateUpTo && e.Outcome.Verdict != entry.Void && p.clock.Now()-j.leftLaneAt < silentAfter/2 { // the hosts had it, and the lane had not
			p.missedOutcome(j.link)
		}
	}
	own := j.prepared != nil
	if own {
		for _, tag := range j.prepared.Written {
			p.writeOf(tag).own--
			p.wakeListeners(tag)
		}
	}
	switch {
	case e.Err != nil:
		p.end(j, e.Err)
	case e.Kind == finish.TurnedDown:
		p.turnedDown(j, e.Attempt, e.Admission)
	case e.Outcome.Verdict == entry.Void:
		if p.counts.Voids++; own && j.nature.skipsLane && !e.Doomed {
			p.counts.SteadyVoids++
			p.permits.NoteVoid(j.nature.shape, p.clock.Now())
		}
		p.noteVoid(j, e.Place.Position)
		j.search = search{}
		p.tryAgain(j)
	default:
		if own {
			p.noteEnd(j)
			p.noteTrip(j)
		}
		p.finish(j, e.Place, e.Outcome)
	}
}

// tryAgain has a job begin anew. It is not in a state that it could stay in.
func (p *Pool) tryAgain(j *job) {
	p.setState(j, checking)
	p.wake(j)
}

func (p *Pool) noteEnd(j *job) {
	j.timeline.Ended, j.timeline.IsOrdinary = p.age(j), j.isOrdinary()
	if p.config.Ended != nil {
		p.config.Ended(j.tx.Hash, &j.timeline)
	}
}

// learn tells the cache of an outcome, a little sooner than the updates would. A void one has all its inputs.
func (p *Pool) learn(a *finish.Attempt, o *entry.Outcome) {
	if o.Verdict == entry.Void {
		for i := range o.Changes {
			p.cache.Learn(p.cache.Tag(&o.Changes[i].Key), o.Changes[i].After, o.Position)
		}
		return
	}
	for i, value := range entry.Unpack(o.Outputs, len(a.Claims)) {
		p.cache.Learn(p.cache.Tag(&a.Claims[i].Key), value, o.Position)
	}
	for i := range a.Claims { // no output tells of new code, and the client may use it before any update comes
		if c := &a.Claims[i]; c.Write && c.Key.Kind == entry.Code {
			p.cache.LearnWriter(p.cache.Tag(&c.Key), o.Position)
		}
	}
}

// noteVoid takes the position of a job's attempt that was void.
func (p *Pool) noteVoid(j *job, position entry.Position) {
	if position > j.replaces {
		j.exposure, j.replaces, j.nature.hot = saved, position, true
		j.nature.setbacks++
		j.nature.isSteady, j.nature.skipsLane, j.nature.isPaced = false, false, false
		bytes := attemptBytes + len(j.tx.Raw)
		j.client.void, j.voidBytes = j.client.void+bytes-j.voidBytes, bytes
	}
	p.stopSender(j.sender, min(j.sender.next, j.tx.Nonce))
}

// turnedDown acts on the sequencers' reason.
func (p *Pool) turnedDown(j *job, a *finish.Attempt, admission *protocol.Admission) {
	switch s := j.sender; admission.Status {
	case protocol.Duplicate:
		p.follow(j, &admission.Place)
	case protocol.NonceUsed:
		p.raiseFree(s, j.tx.Nonce+1)
		p.stopSender(s, admission.Next)
		p.findOriginal(j)
	case protocol.NonceGap:
		if j.headStart.isAhead { // the updates may have told of more since
			p.counts.TooSoon++
			p.advanceSender(s, admission.Next)
		} else {
			p.stopSender(s, admission.Next)
		}
		if admission.Next == j.tx.Nonce { // too many of the sender's attempts are unsettled
			p.rest(j, forSender)
		} else {
			p.tryAgain(j)
		}
	case protocol.OtherDelegations:
		p.takeDelegations(j, admission.Delegations)
	case protocol.NonceHeld:
		p.rest(j, forAuthority)
	case protocol.Revoked:
		p.keyRevoked(j)
	case protocol.NotExpired: // the deadline was only a resend's
		j.runBy = entry.Deadline{}
		p.tryAgain(j)
	case protocol.BlockFull:
		p.restFor(j, forBlock, entry.BlockInterval)
	case protocol.Full:
		p.refuse(j, protocol.RefuseFull())
	case protocol.UnknownCode:
		var missing []protocol.CodeRef
		for i := range a.Claims {
			if c := &a.Claims[i]; c.Kind == entry.Code && slices.Contains(admission.Missing, c.Value) {
				missing = append(missing, protocol.CodeRef{Address: c.Address, Hash: c.Value})
			}
		}
		p.sendCode(j, missing)
	case protocol.Stale:
		j.nature.wasStale = true
		p.tryAgain(j)
	case protocol.OtherBlock:
		p.arrivedLate(j)
		p.tryAgain(j)
	case protocol.Dependent: // this round trip was its one wait for a write
		j.nature.hot, j.search.listened = j.search.listened, true
		p.tryAgain(j)
	case protocol.Inexact:
		j.nature.exact, j.nature.hot = true, true
		p.tryAgain(j)
	default:
		p.tryAgain(j)
	}
}

func (p *Pool) sendCode(j *job, missing []protocol.CodeRef) {
	p.setState(j, checking)
	wake := p.waker(j)
	p.world.SendCode(missing, func(rest [][]byte) {
		p.finisher.AddCode(rest)
		wake()
	})
}
