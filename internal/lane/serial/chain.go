package serial

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// Runs aim at the block that begins a little ahead. The lead grows with each block that is missed. With each other it shrinks
// by its share of leadShrinks, since the wait that it causes goes with its square.
const (
	leastLead   = 4 * time.Millisecond
	mostLead    = 60 * time.Millisecond
	leadShrinks = 400 * time.Millisecond
)

// An attempt that reaches the leader after its block takes a round trip's worth of others with it. So it must leave by a margin before
// the block's end. That is a quarter more than the longest delay that attempts have lately had on their way,
// up to mostMargin, less one part in marginFades for each sweep since.
const mostMargin, marginFades = mostLead - leastLead, 64

// With mostUnfinished attempts the finisher is far behind, and other nodes wait for its settlements. The lane
// then takes only trickle jobs in each sweepEvery. It does not stop, since those others may be waiting for a group that is down.
const mostUnfinished, trickle = 8192, 16

// An attempt may be sent ahead of mostPassed that wait for witnesses, if it does not depend on them.
const mostPassed = 1024

// An attempt whose witnesses are overdue is withdrawn as soon as it holds up a bystander. Otherwise it waits mostPatience times
// as long, since all behind it would be run again, and then wait for the same group.
const mostPatience = 2

// Unsent attempts are numbered from firstUnsent, and anew from 1 as they are sent.
const firstUnsent = 1 << 62

// So many attempts leave their memory to later ones, unless they had very many keys.
const keptSpares, keptUses = 4096, 128

// A chain is the lane's unfinished attempts, in the order of the log: those that have been sent, and then the others as they were predicted.
type chain struct {
	sent, unsent []*attempt          // both may still have attempts that are over
	unanswered   step.FIFO[*attempt] // those of sent that may have no answer yet
	unfinished   int
	newestBase   entry.Position // of any cell. No use of an attempt with a later position is passed
	numbered     uint64         // the last attempt's number
	numberedSent uint64         // and that of the last to be sent
	begun        int            // jobs that have left a queue since the last sweep
	stale        byNumber       // those that may no longer stand
	walking      fair.Debt      // see walkShare
	culprit      culprit
	overwritten  []entry.Key   // see noteOverwritten
	walked       time.Duration // what the last walk has spent on running unsent attempts again

	// aim never goes back, so that no attempt has to wait for one that aims at a later block. So it must
	// never be far ahead: by the lead, and one walk at most. No job's own aim moves it.
	aim        time.Duration
	waitsUntil time.Duration // the latest aim of an attempt that was early. Nothing behind that is sent in an earlier block
	lead       time.Duration
	margin     time.Duration // less than lead
	adjusted   uint64        // the last block for which the lead shrank
	missed     uint64        // and grew

	core      *core // the loop's own
	executor  *execute.Executor
	spareUses [][]use
}

// all returns the attempts that are not over, in order.
func (c *chain) all() iter.Seq[*attempt] {
	return func(yield func(*attempt) bool) {
		for _, attempts := range [...][]*attempt{c.sent, c.unsent} {
			for _, a := range attempts {
				if a.phase != over && !yield(a) {
					return
				}
			}
		}
	}
}

func (c *chain) sweep() {
	c.begun = 0
	c.margin -= c.margin / marginFades
	for len(c.sent) > 0 && c.sent[0].phase == over {
		c.sent[0], c.sent = nil, c.sent[1:]
	}
	if len(c.sent) > 2*c.unfinished {
		c.sent = slices.DeleteFunc(c.sent, func(a *attempt) bool { return a.phase == over })
	}
}

// A phase says how far an attempt has come.
type phase uint8

const (
	unsent  phase = iota // it may still be changed, or withdrawn
	sent                 // its claims are fixed
	spoiled              // it was sent to follow one that has been turned down, so the chain goes on without it
	placed
	over // it has ended, was turned down, or was withdrawn
)

// An attempt is a job's prediction.
type attempt struct {
	loop        int // its lane's index, which any goroutine may read
	job         *job
	number      uint64         // grows along the chain
	position    entry.Position // once it is placed
	phase       phase
	hidesWrites bool          // all its writes have been loose
	isStale     bool          // it is in chain.stale
	run         *predict.Run  // without its accesses
	claims      entry.Claims  // while it is unsent: without their cells' witnesses
	inputs      []common.Hash // that it last ran on, for each claim
	uses        []use         // in the order of its claims
	aim         time.Duration
	previous    *attempt // at its sender's nonce before
	follower    *attempt // the last whose previous it became
	void        bool     // as far as is known

	fetches   []*fetch.Fetch  // while it is unsent: of the witnesses that it has guessed
	overdueAt time.Duration   // when those are
	behind    *attempt        // while it is unsent: what heldUpBy last found
	late      *attempt        // as of the last sendReady: itself or one that holds it up, if that has overdue witnesses
	submitted *finish.Attempt // once it is sent
	after     []*attempt      // while it is sent: those that it must follow
	place     *entry.Place    // once it is placed

	predictedAt, sentAt, placedAt time.Duration
}

// isLive reports whether its sender's next nonce can follow the attempt.
func (a *attempt) isLive() bool { return !a.void && a.phase != spoiled && a.phase != over }

// isBefore reports whether the attempt has a position, and that is no later than another.
func (a *attempt) isBefore(p entry.Position) bool { return a.position != 0 && a.position <= p }

// aimAt returns the time for whose block new runs are made.
func (c *chain) aimAt(now time.Duration) time.Duration {
	c.aim = max(c.aim, now+c.lead)
	return c.aim
}

// predict has the loop itself run a job whose witnesses have been absorbed, and returns the time that this took.
func (l *Lane) predict(j *job) time.Duration {
	aim := l.chain.aimAt(l.clock.Now())
	p := l.run(j, aim, chainsEnd{})
	l.extendChain(j, &p, aim, j.client.mayGuess())
	p.took = l.world.Lap(p.Gas)
	l.charge(j, &p)
	l.notePrediction(j, &p)
	l.pace(j)
	return j.cost
}

// run runs a job on the loop, for the block of an aim.
func (l *Lane) run(j *job, aim time.Duration, at view) prediction {
	l.Counts.Runs++
	return l.chain.core.run(j, l.log.EnvAt(aim), at, l.chain.takeSpareUses())
}

// extendChain appends the attempt of a run that stands. If that is not possible it reports false, and has set the job aside or returned it.
func (l *Lane) extendChain(j *job, p *prediction, aim time.Duration, mayGuess bool) bool {
	c := &l.chain
	a := l.newAttempt(j, aim)
	j.wasPredicted, j.structure = true, cmp.Or(p.structure, j.structure)
	if l.losesNonce(j) || !l.adopt(a, p, mayGuess) {
		return false
	}
	l.authorities.add(a)
	c.unsent = append(c.unsent, a)
	l.link(a)
	return true
}

func (l *Lane) newAttempt(j *job, aim time.Duration) *attempt {
	c := &l.chain
	c.numbered++
	return &attempt{loop: int(l.seat.Loop), job: j, number: c.numbered, aim: aim, previous: j.previous()}
}

// link makes an attempt its job's, and lets the sender's next nonce follow it.
func (l *Lane) link(a *attempt) {
	j := a.job
	if a.previous != nil {
		a.previous.follower = a
	}
	j.stage, j.attempt, j.kept = chained, a, nil
	j.sender.unfinished++
	j.sender.movedAt = l.clock.Now()
	l.chain.unfinished++
	l.seat.countAttempts(j.family, 1)
	l.wake(j.sender.at(j.Tx.Nonce + 1))
}

// adopt makes a run the attempt's, and applies it to the map. If that
// is not possible it reports false, and has set the job aside or returned it.
func (l *Lane) adopt(a *attempt, p *prediction, mayGuess bool) bool {
	j, run := a.job, p.Run
	if run.Result.OverBudget {
		l.giveBack(j, protocol.OverBudget, nil)
		return false
	}
	cells := p.cells[:len(p.uses)]
	if l.makesWay(j, p) {
		return false
	}
	j.freeOfBlock(p)
	j.hasStrayed = j.hasStrayed || !slices.Equal(cells, j.cells)
	fetches, group := l.fetchMissing(j, cells)
	if j.Exact && lastWriter(cells) == nil {
		l.holdOf(j).hasRenewed = true
	}
	switch {
	case group == absent && fetches == nil:
		l.giveBackForGroup(j, cells[slices.IndexFunc(cells, l.isAbsent)].key.Address)
		return false
	case run.Lacks != protocol.CodeRef{} && fetches == nil:
		l.awaitCode(j, run.Lacks)
		return false
	case !run.IsWhole() || fetches != nil && (!mayGuess || !j.guessesAt(group)):
		j.rounds++
		l.loadPages(j, cells)
		l.awaitOrRetry(j, fetches)
		return false
	case run.Result.Crashed() && fetches != nil: // perhaps only on a wrong guess
		j.rounds++
		l.stepAside(j, fetches)
		return false
	case run.Result.Crashed():
		l.giveBack(j, protocol.TryAgain, nil)
		return false
	case j.Exact && l.holdOf(j).awaitWriters(cells), l.awaitBlock(j, run), l.awaitsOwnWrites(j, run):
		return false
	case !l.isAdmitted(j, p, fetches):
		return false
	}

	c, now := &l.chain, l.clock.Now()
	a.run, a.claims, a.inputs, a.predictedAt = run, p.claims, p.inputs, now
	run.Result.Accesses = nil
	l.setFetches(a, fetches)
	a.behind, a.overdueAt = nil, now+j.cost // its fetches leave only once its run is over
	if group == prompt {
		a.overdueAt += l.log.Overdue()
	}
	for i := 0; p.offeredAsOf < l.log.Renew && i < len(p.uses); i++ {
		p.uses[i].isOffered = false
	}
	c.setUses(a, p.uses)
	if l.log.Timing(run, a.aim, now) == predict.Early {
		c.waitsUntil = max(c.waitsUntil, min(a.aim, c.aim))
	}
	return true
}

// A footprint sums up a run that has read its block.
type footprint struct{ block, time, claims, gas uint64 }

// freeOfBlock lets a slow job's run stand for any later block, if one for another block has made the same claims.
//
// An attempt that names its block must arrive within 0.1 s. A lane that is short of cores seldom manages that after a slow run, and
// each miss costs it another. One that names none can't be late. If its claims follow the block after all, it is void, once.
func (j *job) freeOfBlock(p *prediction) {
	run, result := p.Run, p.Result
	if !result.ReadNumber && !result.ReadTime || !run.IsWhole() || fair.LongestRun(run.Gas) <= fair.SlowRun {
		return
	}
	last, this := j.footprint, footprint{block: run.Env.Block, time: run.Env.Time, claims: uint64(run.LogClaim), gas: run.Gas}
	for i := range p.uses {
		u := &p.uses[i]
		if this.claims += u.cell.tag; u.write {
			this.claims += u.cell.tag
		}
	}
	if this.claims != last.claims || min(this.gas, last.gas) < max(this.gas, last.gas)*7/8 {
		j.footprint = this
		return
	}
	if j.cost <= fair.SlowRun || j.Exact || j.followsBlock {
		return
	}
	if result.ReadNumber && this.block != last.block {
		result.ReadNumber, run.NotBefore, j.wasFreed = false, run.Env.Block, true
	}
	if result.ReadTime && this.time != last.time {
		result.ReadTime, j.wasFreed = false, true
	}
}

// setFetches changes what an attempt waits for, and keeps count of its client's guesses.
func (l *Lane) setFetches(a *attempt, fetches []*fetch.Fetch) {
	if a.fetches != nil {
		a.job.client.guessing--
	}
	a.fetches = fetches
	if fetches != nil {
		a.job.client.guessing++
		l.Counts.Guesses++
	}
}

// A health is the worst that is known of some groups.
type health uint8

const (
	prompt health = iota
	overdue
	absent
)

// guessesAt reports whether a job may guess at the keys of such groups. One that has strayed would come back from a wait to find that it needs others.
func (j *job) guessesAt(group health) bool {
	return group == prompt || group == overdue && j.hasStrayed
}

// fetchMissing asks for the witnesses that a job lacks. It stops at a key whose group is down: an earlier guess may have led there.
func (l *Lane) fetchMissing(j *job, cells []*cell) (fetches []*fetch.Fetch, worst health) {
	for _, c := range cells {
		after := l.log.Usable
		if j.Exact && c.last == nil && c.witness.AsOf != entry.Forever {
			after = max(after, j.mustReach[c.key])
			hasRenewed := l.holdOf(j).hasRenewed
			if !hasRenewed {
				after = max(after, c.baseAt)
			}
			if !hasRenewed && l.isLoose(c) {
				after = max(after, l.log.Head.Position)
			}
		}
		if c.witnessed && !c.doubted && c.witness.AsOf >= after {
			continue
		}
		if l.isAbsent(c) {
			return fetches, absent
		}
		if l.fetcher.IsOverdue(c.key.Address) {
			worst = overdue
		}
		if f := l.fetcher.Want(&c.key, after); len(fetches) == 0 || fetches[len(fetches)-1] != f {
			fetches = append(fetches, f)
		}
	}
	return fetches, worst
}

func (l *Lane) isAbsent(c *cell) bool {
	_, down := l.fetcher.Absent(c.key.Address)
	return down
}

// giveBackForGroup tells the gateway which group that is, since it may be only this lane that can't reach it.
func (l *Lane) giveBackForGroup(j *job, address common.Address) {
	if j.Replaces != 0 && j.holds > 0 {
		l.holdsHad.Add(j.Hash, j.holds)
	}
	l.giveBack(j, protocol.GroupAbsent, nil)
	returned := j.gateway.report.Returned
	last := &returned[len(returned)-1]
	last.Absent, last.HearsNoHost = address, l.fetcher.HearsNoHost()
}

// loadPages has a page fetched of each contract in which a job still meets new slots after several rounds.
// Otherwise each link of a list would cost the lane a run and a round trip.
func (l *Lane) loadPages(j *job, cells []*cell) {
	if j.rounds < roundsToHold {
		return
	}
	for _, c := range cells {
		if !c.witnessed && c.key.Kind == entry.Storage {
			l.fetcher.Load(j.client.name, c.key.Address)
		}
	}
}

func (l *Lane) awaitCode(j *job, code protocol.CodeRef) {
	var fetches []*fetch.Fetch
	f, isLate := l.fetcher.WantCodeSoon(code)
	if f != nil {
		fetches = append(fetches, f)
		l.clock.After(l.log.Overdue(), func() { // only witnesses show whether the lane hears any host
			if !f.Over {
				l.fetcher.CheckOn(code.Address)
			}
		})
	}
	if _, down := l.fetcher.Absent(code.Address); isLate || down && fetches != nil {
		l.giveBackForGroup(j, code.Address)
	} else {
		l.awaitOrRetry(j, fetches)
	}
}

func (l *Lane) awaitOrRetry(j *job, fetches []*fetch.Fetch) {
	if fetches == nil {
		l.retry(j, nil)
	} else {
		l.stepAside(j, fetches)
	}
}

// awaitWriters has the hold for an exact attempt wait, if the chain writes any of its keys.
func (h *hold) awaitWriters(cells []*cell) bool {
	h.writer = lastWriter(cells)
	return h.writer != nil
}

// lastWriter returns an attempt that is the last in the chain to write one of the cells, or nil.
func lastWriter(cells []*cell) *attempt {
	for _, c := range cells {
		if c.last != nil {
			return c.last
		}
	}
	return nil
}

// sendReady submits the attempts that lack nothing and follow none that does, and returns when it may have more to do.
func (l *Lane) sendReady() time.Duration {
	c, now := &l.chain, l.clock.Now()
	var ready []*finish.Attempt
	due, seen, waiting := step.Never, 0, 0
	var firstLate *attempt
	defer func() {
		c.dropSent(seen)
		if ready != nil {
			l.world.Submit(ready)
		}
	}()
	for l.repair(); seen < len(c.unsent) && waiting < mostPassed; l.repair() {
		a := c.unsent[seen]
		if a.phase != unsent {
			seen++
			continue
		}
		if waiting > 0 && l.keepsItsPlace(a) {
			if firstLate != nil && firstLate.phase == unsent {
				l.withdrawFor(firstLate, firstLate)
				return now
			}
			break
		}
		a.late = nil
		if first := a.heldUpBy(); first != nil {
			if a.late = first.late; a.isBystander(first) {
				l.withdrawFor(first, first.late)
				return now
			}
			seen, waiting = seen+1, waiting+1
			continue
		}
		if anyOpen(a.fetches) {
			until := a.overdueAt
			if now >= until && !l.keepsItsPlace(a) {
				a.late, firstLate, until = a, cmp.Or(firstLate, a), until+(mostPatience-1)*l.log.Overdue()
			}
			if now < until {
				if due = min(due, until); l.keepsItsPlace(a) {
					break
				}
				seen, waiting = seen+1, waiting+1
				continue
			}
		}
		if a.fetches != nil && (anyOpen(a.fetches) || slices.ContainsFunc(a.uses, func(u use) bool { return !u.cell.witnessed })) {
			l.withdrawFor(a, a)
			continue
		}
		switch l.timing(a.run, a.aim, now) {
		case predict.Early:
			c.wasEarly(a)
			return min(due, now+l.log.UntilNextBlock())
		case predict.Late:
			l.Counts.Late++
			c.wasLate(a)
			c.markStale(a)
			l.repair()
			return now // by a clock that has moved on
		}
		if waiting > 0 {
			l.Counts.Passes++
			a.moveUsesAhead()
		}
		ready = append(ready, l.send(a))
	}
	return due
}

// dropSent leaves only the unsent attempts among the first of c.unsent.
func (c *chain) dropSent(first int) {
	to := first
	for _, a := range slices.Backward(c.unsent[:first]) {
		if a.phase == unsent {
			to--
			c.unsent[to] = a
		}
	}
	clear(c.unsent[:to])
	c.unsent = c.unsent[to:]
}

// keepsItsPlace reports whether an attempt may neither pass another nor be passed, since its uses do not show all that it depends on.
func (l *Lane) keepsItsPlace(a *attempt) bool {
	j := a.job
	return j.Exact || j.Heavy || j.Tx.Delegations.HasAuthorizations() || l.isHeld(j)
}

// heldUpBy returns an unsent attempt that has to reach the log before this one, or nil.
func (a *attempt) heldUpBy() *attempt {
	if a.behind != nil && a.behind.phase == unsent {
		return a.behind
	}
	a.behind = a.previous
	for i := 0; a.behind == nil || a.behind.phase != unsent; i++ {
		if i == len(a.uses) {
			a.behind = nil
			break
		}
		a.behind = a.uses[i].mustFollow()
	}
	return a.behind
}

// isBystander reports whether an attempt would be rid of a late witness if the one that holds it up were withdrawn.
// One that has strayed is not: its keys follow the values, so it would probably need that very witness next.
func (a *attempt) isBystander(first *attempt) bool {
	return a.late != nil && a.late.phase == unsent && first != a.previous && !a.job.hasStrayed
}

// withdrawFor takes back an attempt until the witnesses of a late one, which may be itself, have come.
func (l *Lane) withdrawFor(a, late *attempt) {
	fetches := late.fetches
	if a == late {
		a.job.rounds++
	}
	l.remove(a)
	l.retry(a.job, fetches)
}

// timing is predict.Log.Timing with the margin.
func (l *Lane) timing(run *predict.Run, aim, sentAt time.Duration) predict.Timing {
	timing := l.log.Timing(run, aim, sentAt)
	if timing == predict.InTime && l.log.Timing(run, aim, sentAt+l.chain.margin) == predict.Late {
		return predict.Late
	}
	return timing
}

// noteDelay takes that of an attempt on its way to the leader.
func (c *chain) noteDelay(delay time.Duration) {
	c.margin = min(max(c.margin, delay+delay/4), mostMargin)
	c.lead = max(c.lead, c.margin+leastLead/2)
}

func (c *chain) wasEarly(a *attempt) {
	if block := a.run.Env.Block; block != c.adjusted {
		c.adjusted, c.lead = block, max(c.lead-c.lead*c.lead/leadShrinks, leastLead, c.margin+leastLead/2)
	}
}

func (c *chain) wasLate(a *attempt) {
	a.job.misses++
	if block := a.run.Env.Block; block != c.missed {
		c.missed, c.lead = block, min(c.lead*3/2, mostLead)
	}
}

func (l *Lane) send(a *attempt) *finish.Attempt {
	j := a.job
	j.aim, j.ahead = 0, j.ahead/2 // it was enough, so another hold should not build on it
	if !j.client.isDistrusted(l.clock.Now()) {
		l.endHold(j)
	}
	if a.fetches != nil {
		j.client.guessWindow = min(j.client.guessWindow+1, mostGuessWindow)
		l.setFetches(a, nil)
	}
	s := &finish.Attempt{Tx: j.Tx, GasClaim: a.run.GasClaim(j.Tx), LogClaim: a.run.LogClaim, Replaces: j.Replaces, ByHosts: a.run.Gas > fair.GasBudget, Structure: j.structure, Deadline: j.Deadline}
	s.Claims, s.Inputs, s.Payer, s.IsLoose = a.claims, a.inputs, j.Payer, l.steering.isLoose
	s.Client = j.client.id
	if j.isSteady && a.hidesWrites { // they will have changed, so a run on them would be wasted
		s.Inputs = nil
	}
	s.Owner, s.Vouchers, a.claims = a, a.vouchers(), nil
	if j.hasHelp {
		s.Helper = j.gateway.name
	}
	s.Time, s.Ancestry = a.run.Block()
	s.Overwritten, l.chain.overwritten = l.chain.overwritten, nil
	s.AnyBlock, s.NotBefore = j.wasFreed && !j.Exact, a.run.NotBefore
	follow := func(first *attempt) {
		if first != nil && first.phase == sent && !slices.Contains(a.after, first) {
			a.after, s.After = append(a.after, first), append(s.After, first.submitted)
		}
	}
	follow(a.previous)
	for i := range a.uses {
		u := &a.uses[i]
		if !u.isOffered {
			s.Claims[i].Witness = u.cell.witness
		}
		follow(u.from) // even if it is loose: a repair would pass that value on to later attempts
		u.isLoose = u.isLooseOnceSent
	}
	l.chain.numberedSent++
	a.phase, a.number, a.submitted, a.sentAt = sent, l.chain.numberedSent, s, l.clock.Now()
	a.behind, a.late = nil, nil
	l.chain.sent = append(l.chain.sent, a)
	l.chain.unanswered.Push(a)
	return s
}

// checkOnParticipants sees whether the groups of the oldest attempt are down, if that has long had no outcome.
func (l *Lane) checkOnParticipants() {
	if len(l.chain.sent) == 0 {
		return
	}
	if a := l.chain.sent[0]; a.phase == placed && l.clock.Now()-a.placedAt > fetch.CheckAfter {
		for i := range a.submitted.Claims {
			if c := &a.submitted.Claims[i]; c.Write && c.AsOf != entry.Forever {
				l.fetcher.CheckOn(c.Address)
			}
		}
	}
}

// isCongested reports whether the log or the finisher is so slow that more attempts would only wait.
func (l *Lane) isCongested() bool {
	c, unanswered := &l.chain, &l.chain.unanswered
	if c.unfinished >= mostUnfinished && c.begun >= trickle {
		return true
	}
	return !l.log.Heard || unanswered.Len() > 0 && l.log.IsCongested(unanswered.Peek().sentAt)
}

// remove takes an attempt out of the chain. Those that it leaves with other inputs become stale.
func (l *Lane) remove(a *attempt) {
	if a.hidesWrites {
		a.job.sender.hiding--
	}
	a.phase = over
	l.authorities.remove(a)
	l.setFetches(a, nil)
	l.chain.release(a.uses)
	if a.void || a.hasNoPlace() {
		l.chain.markStale(a.follower)
	}
	s := a.job.sender
	a.behind, a.late = nil, nil
	a.uses, a.previous, a.follower, a.after, a.submitted, a.job.attempt = nil, nil, nil, nil, nil, nil
	l.chain.unfinished--
	l.seat.countAttempts(a.job.family, -1)
	s.unfinished--
	if blocked := s.blocked; blocked != nil {
		s.blocked = nil
		l.wake(blocked)
	}
}

// withdraw takes back an attempt that has not been sent, and has its job try again.
func (l *Lane) withdraw(a *attempt) {
	fetches := a.fetches
	l.remove(a)
	l.retry(a.job, fetches)
}
