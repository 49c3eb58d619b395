package serial

import (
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

// So many attempts leave their memory to later ones, unless they had very many keys.
const keptSpares, keptUses = 4096, 128

// A chain is the lane's unfinished attempts, in the order in which they were predicted, which is that of the log.
type chain struct {
	sent, unsent []*attempt          // both may still have attempts that are over
	unanswered   step.FIFO[*attempt] // those of sent that may have no answer yet
	unfinished   int
	// wrong means that an attempt may have other inputs than it was predicted on.
	wrong   bool
	culprit culprit
	walked  time.Duration // what the last walk has spent on running unsent attempts again

	// aim never goes back, so that no attempt has to wait for one that aims at a later block. So it must
	// never be far ahead: by the lead, and one walk at most. No job's own aim moves it.
	aim      time.Duration
	lead     time.Duration
	adjusted uint64 // the last block for which the lead shrank
	missed   uint64 // and grew

	core     *core // the loop's own
	executor *execute.Executor
	// Spare memory:
	order     []int32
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

func (c *chain) compact() {
	c.sent = slices.DeleteFunc(c.sent, func(a *attempt) bool { return a.phase == over })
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
	job      *job
	phase    phase
	run      *predict.Run // without its accesses
	uses     []use        // in the order of its claims
	aim      time.Duration
	previous *attempt // at its sender's nonce before
	void     bool     // as far as is known

	fetches   []*fetch.Fetch  // while it is unsent: of the witnesses that it has guessed
	submitted *finish.Attempt // once it is sent
	after     []*attempt      // while it is sent: those that it must follow
	place     *entry.Place    // once it is placed

	predictedAt, sentAt, placedAt time.Duration
}

// A use is an attempt's claim on a cell.
type use struct {
	cell    *cell
	from    *attempt // while it is unsent: the one whose write it reads
	in, out common.Hash
	write   bool
	guessed bool // the cell had no witness
}

// isLive reports whether its sender's next nonce can follow the attempt.
func (a *attempt) isLive() bool { return !a.void && a.phase != spoiled && a.phase != over }

// isBefore reports whether the attempt has a position, and that is no later than another.
func (a *attempt) isBefore(p entry.Position) bool { return a.place != nil && a.place.Position <= p }

// aimAt returns the time for whose block new runs are made.
func (c *chain) aimAt(now time.Duration) time.Duration {
	c.aim = max(c.aim, now+c.lead)
	return c.aim
}

// predict appends the attempt of a job whose witnesses have been absorbed, if it can, and returns the time that this took.
// It runs the job, unless p has a run that was made ahead, and that still stands.
func (l *Lane) predict(j *job, p prediction) time.Duration {
	c := &l.chain
	a := &attempt{job: j, aim: c.aimAt(l.clock.Now()), previous: j.previous()}
	isHeld, stands := l.isHeld(j), p.Run != nil && p.stands()
	var gas uint64 // that the loop has run
	var cost time.Duration
	if p.Run != nil && !isHeld {
		l.Counts.RunsAhead++
		cost, j.took = p.Cost(p.took), p.took
	}
	if isHeld {
		if !stands {
			l.aimHeld(j)
		}
		a.aim = j.aim
	}
	if !stands {
		p = l.run(a)
		gas = p.Gas
	} else if !isHeld {
		l.Counts.Stood++
	}
	l.addToChain(a, p)
	lap := l.world.Lap(gas)
	took := p.Cost(lap)
	if !stands {
		j.took = lap
	}
	if isHeld && !l.isHeld(j) { // the clock has not moved, so the hold's end did not count its run
		j.client.owe(l.clock.Now(), took)
	}
	if isHeld && stands {
		l.queue.Charge(j.client.id, int64(took))
		return took
	}
	if l.chargeRun(j, cost+took); !isHeld {
		l.pace(j)
	}
	return took
}

// chargeRun has a job's client pay for its last run, in place of the estimate.
func (l *Lane) chargeRun(j *job, cost time.Duration) {
	j.client.cost += (cost - j.client.cost) / 32
	l.queue.Charge(j.client.id, int64(cost-j.cost))
	j.cost = cost
}

// addToChain appends an attempt with a run, or else sets its job aside or returns it.
func (l *Lane) addToChain(a *attempt, p prediction) {
	c, j := &l.chain, a.job
	if l.isHeld(j) && p.IsWhole() {
		p = j.keep(p)
	}
	if l.reserved.job == j {
		l.reserve(p)
	}
	l.noteStructure(j, p.cells)
	j.Keys, j.cells = nil, nil

	mayGuess := (!l.isHeld(j) || j.mayGuessInHold(l.clock.Now())) && j.client.guessing < j.client.guessWindow
	if l.adopt(a, p, mayGuess) {
		j.stage, j.attempt, j.kept = chained, a, prediction{}
		j.sender.unfinished++
		j.sender.movedAt = l.clock.Now()
		c.unsent = append(c.unsent, a)
		c.unfinished++
		if !j.client.isDistrusted(l.clock.Now()) && !j.isHeldUntilSent() {
			l.endHold(j)
		}
		l.wake(j.sender.at(j.Tx.Nonce + 1))
	}
}

// noteStructure compares the run that has just been made with that of the job's gateway. If it has gone on to another slot
// of a contract, and only that contract's values have changed on the way, they have led it there.
func (l *Lane) noteStructure(j *job, read []*cell) {
	expected, same := j.cells, 0
	for same < min(len(read), len(expected)) && read[same] == expected[same] {
		same++
	}
	if same >= min(len(read), len(expected)) || read[same].key.Kind != entry.Storage {
		return
	}
	contract, changed := read[same].key.Address, false
	for i, c := range read[:same] {
		if c.key.Kind == entry.Storage && c.value != j.Keys[i].Value {
			if changed = true; c.key.Address != contract {
				return
			}
		}
	}
	if code := (entry.Key{Address: contract, Kind: entry.Code}); changed && !l.config.Cache.Look(&code, l.config.Cache.Tag(&code)).Hot {
		j.structure = &code.Address
	}
}

// run runs an attempt's job on the map as it is now, for the block that it aims at.
// The result is good until the next.
func (l *Lane) run(a *attempt) prediction {
	l.Counts.Runs++
	c := l.chain.core
	c.run(a.job, l.log.EnvAt(a.aim), &c.last)
	if l.config.Mispredict != nil {
		l.config.Mispredict(c.last.Run)
	}
	return c.last
}

// adopt makes a run the attempt's, and applies it to the map. If that
// is not possible it reports false, and has set the job aside or returned it.
func (l *Lane) adopt(a *attempt, p prediction, mayGuess bool) bool {
	j, run, accesses := a.job, p.Run, p.Result.Accesses
	if run.Result.OverBudget {
		l.giveBack(j, protocol.OverBudget, nil)
		return false
	}
	cells := p.cells[:len(accesses)]
	if l.makesWay(j, p) {
		return false
	}
	j.freeOfBlock(run, cells)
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
	case !run.IsWhole() || fetches != nil && (!mayGuess || group != prompt):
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
	case j.Exact && l.holdOf(j).awaitWriters(cells), l.awaitBlock(j, run):
		return false
	case !l.isAdmitted(j, run, fetches):
		return false
	}

	a.run, a.predictedAt = run, l.clock.Now()
	l.setFetches(a, fetches)
	l.chain.order = run.Order(l.chain.order[:0])
	run.Result.Accesses = nil // a later run has their memory
	if spare := l.chain.spareUses; a.uses == nil && len(spare) > 0 {
		a.uses, l.chain.spareUses = spare[len(spare)-1], spare[:len(spare)-1]
	}
	for _, i := range l.chain.order {
		access, c := &accesses[i], cells[i]
		a.uses = append(a.uses, use{cell: c, from: c.last, in: access.Before, out: access.After, write: predict.Writes(access), guessed: !c.witnessed})
		c.users++
	}
	a.apply()
	return true
}

// A footprint sums up a run that has read its block.
type footprint struct{ block, time, claims, gas uint64 }

// freeOfBlock lets a slow job's run stand for any later block, if one for another block has made the same claims.
//
// An attempt that names its block must arrive within 0.1 s. A lane that is short of cores seldom manages that after a slow run, and
// each miss costs it another. One that names none can't be late. If its claims follow the block after all, it is void, once.
func (j *job) freeOfBlock(run *predict.Run, cells []*cell) {
	result := run.Result
	if !result.ReadNumber && !result.ReadTime || !run.IsWhole() || fair.LongestRun(run.Gas) <= fair.SlowRun {
		return
	}
	last, this := j.footprint, footprint{block: run.Env.Block, time: run.Env.Time, claims: uint64(run.LogClaim), gas: run.Gas}
	for i, c := range cells {
		if this.claims += c.tag; predict.Writes(&result.Accesses[i]) {
			this.claims += c.tag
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

// apply puts the attempt's writes at the end of the chain.
func (a *attempt) apply() {
	for i := range a.uses {
		if u := &a.uses[i]; u.write && !a.isBefore(u.cell.baseAt) {
			u.cell.value, u.cell.last = u.out, a
		}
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

// fetchMissing asks for the witnesses that a job lacks. It stops at a key whose group is down: an earlier guess may have led there.
func (l *Lane) fetchMissing(j *job, cells []*cell) (fetches []*fetch.Fetch, worst health) {
	for _, c := range cells {
		after := l.log.Usable
		if j.Exact && c.last == nil && c.witness.AsOf != entry.Forever {
			after = max(after, j.mustReach[c.key])
			if !l.holdOf(j).hasRenewed {
				after = max(after, c.baseAt)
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
	returned[len(returned)-1].Absent = address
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

// sendReady submits the attempts at the front of the chain that lack nothing, and returns when it may have more to do.
func (l *Lane) sendReady() time.Duration {
	c, now := &l.chain, l.clock.Now()
	var ready []*finish.Attempt
	defer func() {
		if ready != nil {
			l.world.Submit(ready)
		}
	}()
	for l.repair(); len(c.unsent) > 0; l.repair() {
		a := c.unsent[0]
		if a.phase == over {
			c.unsent[0], c.unsent = nil, c.unsent[1:]
			continue
		}
		// Its fetches left only once its run was over.
		if due := a.predictedAt + a.job.cost + l.log.Overdue(); anyOpen(a.fetches) && now < due {
			return due
		}
		if a.fetches != nil && (anyOpen(a.fetches) || slices.ContainsFunc(a.uses, func(u use) bool { return !u.cell.witnessed })) {
			a.job.rounds++
			l.withdraw(a)
			continue
		}
		switch l.log.Timing(a.run, a.aim, now) {
		case predict.Early:
			c.wasEarly(a)
			return now + l.log.UntilNextBlock()
		case predict.Late:
			l.Counts.Late++
			c.wasLate(a)
			l.chain.wrong = true
			l.repair()
			return now // by a clock that has moved on
		}
		ready = append(ready, l.send(a))
		c.unsent[0], c.unsent = nil, c.unsent[1:]
	}
	return step.Never
}

func (c *chain) wasEarly(a *attempt) {
	if block := a.run.Env.Block; block != c.adjusted {
		c.adjusted, c.lead = block, max(c.lead-c.lead*c.lead/leadShrinks, leastLead)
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
	s := &finish.Attempt{Tx: j.Tx, Owner: a, GasClaim: a.run.GasClaim(j.Tx), LogClaim: a.run.LogClaim, Replaces: j.Replaces, ByHosts: a.run.Gas > fair.GasBudget, Structure: j.structure}
	s.Vouchers, s.Payer = a.vouchers(), j.Payer
	s.Claims, s.Inputs = a.claims(j.claims, j.inputs)
	j.claims, j.inputs = nil, nil
	s.Time, s.Ancestry = a.run.Block()
	s.AnyBlock, s.NotBefore = j.wasFreed && !j.Exact, a.run.NotBefore
	follow := func(first *attempt) {
		if first != nil && first.phase == sent && !slices.Contains(a.after, first) {
			a.after, s.After = append(a.after, first), append(s.After, first.submitted)
		}
	}
	follow(a.previous)
	for i := range a.uses {
		follow(a.uses[i].from)
		a.uses[i].from = nil
	}
	a.phase, a.submitted, a.sentAt = sent, s, l.clock.Now()
	l.chain.sent = append(l.chain.sent, a)
	l.chain.unanswered.Push(a)
	return s
}

// claims returns the attempt's, and the input that it expects for each. It uses the zeroed memory that it is given, if that is enough.
func (a *attempt) claims(claims entry.Claims, inputs []common.Hash) (entry.Claims, []common.Hash) {
	n := len(a.uses) + len(a.run.Extra)
	if len(claims) < n {
		claims, inputs = make(entry.Claims, n), make([]common.Hash, n)
	}
	claims, inputs = claims[:len(a.uses)], inputs[:n]
	for i := range a.uses {
		u, c := &a.uses[i], &claims[i]
		c.Key, c.Write, c.Witness, inputs[i] = u.cell.key, u.write, u.cell.witness, u.in
	}
	return append(claims, a.run.Extra...), inputs
}

// checkOnParticipants sees whether the groups of the oldest attempt are down, if that has long had no outcome.
func (l *Lane) checkOnParticipants() {
	if len(l.chain.sent) == 0 {
		return
	}
	if a := l.chain.sent[0]; a.phase == placed && l.clock.Now()-a.placedAt > fetch.CheckAfter {
		for i := range a.uses {
			if u := &a.uses[i]; u.write {
				l.fetcher.CheckOn(u.cell.key.Address)
			}
		}
	}
}

// isCongested reports whether the log is so slow to answer that more attempts would only wait.
func (l *Lane) isCongested() bool {
	unanswered := &l.chain.unanswered
	return !l.log.Heard || unanswered.Len() > 0 && l.log.IsCongested(unanswered.Peek().sentAt)
}

// remove takes an attempt out of the chain. The caller says whether that makes the map wrong.
func (l *Lane) remove(a *attempt) {
	l.release(a)
	if cap(a.uses) <= keptUses && len(l.chain.spareUses) < keptSpares {
		l.chain.spareUses = append(l.chain.spareUses, a.uses)
	}
	a.uses = nil
	s := a.job.sender
	a.phase, a.previous, a.after, a.submitted, a.job.attempt = over, nil, nil, nil, nil
	l.chain.unfinished--
	s.unfinished--
	if blocked := s.blocked; blocked != nil {
		s.blocked = nil
		l.wake(blocked)
	}
}

// release ends an attempt's claims on its cells.
func (l *Lane) release(a *attempt) {
	l.setFetches(a, nil)
	for i := range a.uses {
		c := a.uses[i].cell
		c.users--
		if c.last == a || c.last == nil { // its end may have changed the base
			c.value, c.last = c.base, nil
		}
	}
	clear(a.uses)
	a.uses = a.uses[:0]
}

// withdraw takes back an attempt that has not been sent, and has its job try again.
func (l *Lane) withdraw(a *attempt) {
	fetches := a.fetches
	l.remove(a)
	l.chain.wrong = true
	l.retry(a.job, fetches)
}
