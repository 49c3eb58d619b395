package serial

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// A job that needsHold goes alone, and never to a worker. The loop knows of that only through workAlone, aloneDue, isHolding and awaitsHold.
// Behind those are holds, heavy runs (heavy.go), reservations (reserve.go) and scouts (scout.go).
const (
	// The lane holds for a job whose keys have moved away from it in so many rounds, or it would never catch up with them.
	roundsToHold = 3
	// A client has only a few dozen holds a second. While it uses those, its light jobs go on trying without, since each round finds more of their keys.
	roundsToQueue = 12
	// So many of such a job's holds stop only the writers of its keys.
	narrowHolds = 2
	// After maxHolds, one that is not saved is returned. One that is saved waits for a reservation.
	maxHolds = 8
	// A hold lasts for longestHold at most, unless a few round trips or three of its job's runs take longer.
	longestHold = 100 * time.Millisecond
	// A client's holds take no more than one part in holdShare of the time, however idle the lane is, once they have taken holdBurst.
	holdShare = 2
	holdBurst = 100 * time.Millisecond
)

// workAlone serves a job that must go alone, if it is the turn of one, and returns the time that this took.
func (l *Lane) workAlone() time.Duration {
	j := l.nextAlone()
	if j == nil {
		return 0
	}
	if l.absorb(j); l.takesScout(j) {
		l.sendScout(j)
	} else if kept := l.keptRun(j); kept != nil || !j.Heavy {
		return max(l.predictHeld(j, kept), time.Microsecond)
	} else {
		l.beginHeavyRun(j)
	}
	return max(l.world.Lap(0), time.Microsecond)
}

// aloneDue returns when workAlone may have something to do, even if nothing happens.
func (l *Lane) aloneDue() time.Duration {
	due := step.Never
	for _, h := range [...]*hold{&l.hold, &l.heavy.hold} {
		if h.job != nil && !h.isRunning {
			due = min(due, h.until)
		}
	}
	for _, j := range [...]*job{l.hold.job, l.heavy.job, l.reserved.job} {
		if j != nil && j.blockAt > l.clock.Now() {
			due = min(due, j.blockAt)
		}
	}
	return due
}

// isHolding reports whether no other job may leave the queue.
func (l *Lane) isHolding() bool { return l.hold.job != nil && l.hold.cells == nil }

// awaitsHold reports true, and has a job that has left the queue wait, if a narrow hold stops it.
func (l *Lane) awaitsHold(j *job) bool {
	h := &l.hold
	if h.cells == nil || !j.needsHold(l.clock.Now()) && !slices.ContainsFunc(j.written, func(c *cell) bool { return h.cells[c] }) {
		return false
	}
	j.stage, h.waiting = behindHold, append(h.waiting, j)
	return true
}

// keepStill adds to the cells of a narrow hold.
func (h *hold) keepStill(cells []*cell) {
	for i := 0; h.cells != nil && i < len(cells); i++ {
		h.cells[cells[i]] = true
	}
}

// nextAlone returns a held job if that is to be predicted now, and else nil. It begins a hold if the next job in the queue needs one.
func (l *Lane) nextAlone() *job {
	if j := l.continueHold(&l.heavy.hold); j != nil {
		return j
	}
	if j := l.continueHold(&l.hold); l.hold.job != nil {
		return j
	}
	for now := l.clock.Now(); !l.isCongested(); {
		j := l.reserved.due(now)
		if j == nil && (!l.queue.Ready() || !l.queue.Peek().needsHold(now)) {
			break
		} else if j == nil {
			j = l.dequeue(false)
		}
		if !l.takeTurn(j) || !l.takeHold(j) {
			continue
		}
		l.returnCredit(j)
		if !l.awaitsChain(l.holdOf(j)) {
			return j
		} else if !j.Heavy {
			break
		}
	}
	return nil
}

// predictHeld is predict for a held job. It need not repeat a run that the job has kept. That is nil if there is none.
func (l *Lane) predictHeld(j *job, kept *prediction) time.Duration {
	p, now := kept, l.clock.Now()
	var gas uint64
	if kept == nil {
		l.aimHeld(j)
		p = new(l.run(j, j.aim, chainsEnd{}))
		gas = p.Gas
	}
	if p.IsWhole() {
		j.keep(p)
	}
	l.extendHeld(j, p)
	p.took = l.world.Lap(gas)
	cost := p.Cost(p.took)
	if !l.isHeld(j) { // the clock has not moved, so the hold's end did not count its run
		j.client.owe(now, cost)
	}
	if kept != nil {
		l.queue.Charge(j.client.id, int64(cost))
	} else {
		l.charge(j, p)
	}
	return cost
}

// extendHeld is extendChain for a held job. It ends the hold, unless the job still needs that.
func (l *Lane) extendHeld(j *job, p *prediction) {
	now := l.clock.Now()
	l.holdOf(j).keepStill(p.cells)
	if l.reserved.job == j {
		l.reserve(p)
	}
	isChained := l.extendChain(j, p, j.aim, j.mayGuessInHold(now) && j.client.mayGuess())
	if isChained && !j.client.isDistrusted(now) && !j.isHeldUntilSent() {
		l.endHold(j)
	}
}

// A hold is the lane's serving one job alone, while that waits for the network. Its client pays for the time.
// A heavy job has one of its own, beside that: see heavyHold.
type hold struct {
	job          *job // nil if there is none
	since, until time.Duration
	length       time.Duration // from when its job can first run
	isRunning    bool          // another core has its job, so it can't end now
	// Until the job has its attempt, it waits for these:
	fetches []*fetch.Fetch
	writer  *attempt
	// An exact attempt has its witnesses renewed once in a hold. If writes from outside the lane overtake those, it
	// is submitted all the same: being turned down makes their keys hot, so that the next hold stops their writers too.
	hasRenewed bool

	// cells is nil unless the hold is narrow. It then stops only their writers, and the jobs that need a hold themselves.
	cells   map[*cell]bool
	waiting []*job
}

// holdOf returns the hold that a job has, or would take.
func (l *Lane) holdOf(j *job) *hold {
	if j.Heavy {
		return &l.heavy.hold
	}
	return &l.hold
}

func (l *Lane) isHeld(j *job) bool { return l.holdOf(j).job == j }

func (j *job) needsHold(now time.Duration) bool {
	rounds := roundsToHold
	if hasHeld := j.client.held > 0 || j.client.repaidAt > now; hasHeld && j.holds == 0 && j.cost <= mostSteadyCost {
		rounds = roundsToQueue
	}
	return j.Exact || j.Heavy || j.rounds+j.misses >= rounds || j.holds >= maxHolds || j.client.isDistrusted(now)
}

// isHeldUntilSent reports whether a job keeps missing its block. Others' long runs must then not begin while its attempt waits for that.
func (j *job) isHeldUntilSent() bool { return j.misses >= roundsToHold }

// mayGuessInHold reports whether a job is held only for being heavy, and has not guessed wrong yet.
// If its guesses are right, they spare all others a second run.
func (j *job) mayGuessInHold(now time.Duration) bool {
	return j.Heavy && j.rounds == 0 && !j.Exact && !j.client.isDistrusted(now)
}

// takeHold begins a hold for a job, and is the only way to one. If the job
// may not have one now it reports false, and has set the job aside or returned it.
func (l *Lane) takeHold(j *job) bool {
	now, length := l.clock.Now(), l.holdFor(j)
	from := j.client.repaidAt - holdShare*holdBurst
	if owner := l.reserved.job; owner != nil && owner.blockAt > now && owner.blockAt < now+length {
		from = max(from, owner.blockAt) // or that would miss its block
	}
	switch {
	case j.Heavy && l.heavy.job != nil:
		l.heavy.stop(j)
		l.queue.Charge(j.client.id, -int64(j.cost)) // it has not been served
		return false
	case l.reserved.job == j:
	case j.holds >= maxHolds && j.Replaces == 0:
		l.giveBack(j, protocol.KeysMove, nil)
		return false
	case j.holds >= maxHolds:
		l.awaitReservation(j)
		return false
	case from > now:
		l.rest(j, from)
		return false
	case l.recallWriters(j) && !j.hasRecalled: // so that the hold does not begin before the gateways have heard
		j.stage, j.hasRecalled = deferred, true
		l.queue.Charge(j.client.id, -int64(j.cost))
		l.clock.After(l.log.Overdue(), func() { l.admit(j) })
		return false
	}
	l.Counts.Holds++
	j.holds++
	j.client.held++
	*l.holdOf(j) = hold{job: j, since: now, until: now + length, length: length}
	if j.Heavy {
		l.lockLikelyKeys(j)
	}
	isChasing := !j.Exact && !j.Heavy && j.misses == 0 && !j.client.isDistrusted(now) // only its keys keep moving
	if isChasing && j.holds <= narrowHolds && j.cost <= fair.SlowRun {
		l.hold.cells = map[*cell]bool{}
		l.hold.keepStill(j.cells)
	}
	return true
}

// recallWriters has the steady writers of a job's keys come to the lane, where its hold can stop them. That is for a job which must be exact,
// or has been void. It reports whether there may be any.
func (l *Lane) recallWriters(j *job) bool {
	var keys []entry.Key
	for i := 0; (j.Exact || j.Replaces != 0) && i < len(j.cells); i++ {
		if c := j.cells[i]; l.isLoose(c) {
			keys = append(keys, c.key)
		}
	}
	if keys != nil {
		l.Counts.Recalls++
		l.world.Recall(keys)
	}
	return keys != nil
}

// holdFor returns how long a job's next hold may last.
func (l *Lane) holdFor(j *job) time.Duration {
	patience := l.log.Overdue()
	wanted := patience + 2*j.ahead
	if j.Replaces != 0 {
		wanted += patience<<min(j.holds, maxHolds) - patience
	}
	return max(min(wanted, l.longestHold()), patience+3*j.runTime())
}

func (l *Lane) longestHold() time.Duration { return max(longestHold, 2*l.log.Overdue()) }

// runTime returns how long to allow for a job's run. One that has lost its core once must not be taken for very long.
func (j *job) runTime() time.Duration { return max(j.cost, min(j.took, 8*j.cost)) }

// rest sets a job aside until about that time. It keeps its credit, so that its gateway keeps the rest of its flow.
func (l *Lane) rest(j *job, until time.Duration) {
	c := j.client
	j.stage, c.resting = deferred, append(c.resting, j)
	l.queue.Charge(c.id, -int64(j.cost)) // it has not been served
	if len(c.resting) == 1 {
		l.clock.After(max(until-l.clock.Now(), sweepEvery), func() { l.admitAll(&c.resting) })
	}
}

func (l *Lane) admitAll(waiting *[]*job) {
	jobs := *waiting
	*waiting = nil
	for _, j := range jobs {
		l.admit(j)
	}
}

// awaitsChain reports whether a held job has to wait for the jobs that left the queue before it.
// An exact one with loose keys waits until their attempts have been placed, since the map does not know who writes those.
func (l *Lane) awaitsChain(h *hold) bool {
	switch c, j := &l.chain, h.job; {
	case j.attempt != nil:
		return false
	case j.Heavy:
		return l.heavy.awaitsEarlier()
	case h.cells != nil:
		return j.otherWriter(nil) != nil
	case l.strands.jobs > 0:
		return true
	default:
		return len(c.unsent)+c.unanswered.Len() > 0 && l.isExactOnLoose(j, j.cells)
	}
}

// isExactOnLoose reports whether a write that the map does not show may spoil a job's attempt.
func (l *Lane) isExactOnLoose(j *job, cells []*cell) bool {
	return j.Exact && slices.ContainsFunc(cells, l.isLoose)
}

func (l *Lane) isLoose(c *cell) bool {
	return !c.isCode() && l.steering.isLoose(c.key.Address)
}

// aimHeld chooses a block for the next run of a held job. Its keys may follow its block, and take a few runs to find.
// So the aim stays for as long as a run can reach it. The next is further out, but within the time for which its keys stand still.
func (l *Lane) aimHeld(j *job) {
	now := l.clock.Now()
	soonest := l.chain.aimAt(now)
	l.keepAim(j)
	if j.aim >= max(soonest, now+j.runTime()) {
		return
	}
	least := max(2*j.cost, j.runTime()*5/4) + l.log.RoundTrip
	if l.reserved.job == j {
		j.ahead = max(min((l.reserved.until-now)/2, predict.MostAhead), least)
	} else {
		j.ahead = max(min(j.ahead*3/2, l.longestHold()/2), least)
	}
	j.aim, j.block = soonest+j.ahead, 0
}

// keepAim has a job go on aiming at the number of the block that its runs have read. A leader
// that stalls begins no block meanwhile, so the number comes later than it was expected.
func (l *Lane) keepAim(j *job) {
	if l.reserved.job == j && j.aim != 0 && j.block != 0 {
		j.aim += time.Duration(int64(j.block-l.log.EnvAt(j.aim).Block)) * entry.BlockInterval
	}
}

// keep notes a held job's run, so that it need not be repeated after a wait.
func (j *job) keep(p *prediction) {
	j.kept = p
	if p.Result.ReadNumber {
		j.block = p.Env.Block
	}
}

// keptRun returns the run that a job has kept, unless that is too late for the chain or no longer stands.
func (l *Lane) keptRun(j *job) *prediction {
	p := j.kept
	j.kept, j.blockAt = nil, 0
	if p == nil || l.timing(p.Run, j.aim, l.clock.Now()) == predict.Late {
		return nil
	}
	if l.keepAim(j); l.reserved.job == j && l.log.Timing(p.Run, j.aim, max(j.aim, l.clock.Now())) != predict.InTime { // its block has another ancestry now
		return nil
	}
	if l.findCellsAgain(p); !p.stands() {
		return nil
	}
	return p
}

// findCellsAgain is for a run whose cells may have been dropped.
func (l *Lane) findCellsAgain(p *prediction) {
	p.cells = slices.Clone(p.cells) // they may be its job's
	for i, c := range p.cells {
		p.cells[i] = l.table.cellOf(&c.key, nil)
	}
	for i := range p.uses {
		p.uses[i].cell = l.table.cellOf(&p.uses[i].cell.key, nil)
	}
}

// awaitBlock reports true, and has a held job wait, if its run is for a later block than the chain aims at. All behind it would wait for that.
func (l *Lane) awaitBlock(j *job, run *predict.Run) bool {
	c, now := &l.chain, l.clock.Now()
	at := l.log.BlockBegins(j.aim) - c.lead
	if !l.isHeld(j) || at <= now || l.log.Timing(run, j.aim, c.aimAt(now)) != predict.Early {
		return false
	}
	j.blockAt = at
	if l.reserved.job == j {
		l.endHold(j)
		j.stage = deferred
		if l.reserved.isOpen || now < l.closesAt(j) { // to renew its witnesses, and its run if need be
			j.blockAt = min(at, l.closesAt(j))
		}
	}
	return true
}

// continueHold returns the held job if that is to be predicted again. It ends a hold whose time is up.
func (l *Lane) continueHold(h *hold) *job {
	j := h.job
	switch {
	case j == nil || h.isRunning:
		return nil
	case l.awaitsChain(h):
		h.until = l.clock.Now() + h.length
		return nil
	case l.clock.Now() < h.until:
	case j.attempt != nil:
		l.endHold(j)
		return nil
	case j.holds >= maxHolds && j.Replaces == 0:
		l.giveBack(j, protocol.KeysMove, nil)
		return nil
	default:
		l.retry(j, h.fetches)
		return nil
	}
	if j.attempt != nil || anyOpen(h.fetches) || l.clock.Now() < j.blockAt || h.writer != nil && h.writer.phase != over {
		return nil
	}
	if !l.takeTurn(j) {
		l.endHold(j)
		return nil
	}
	return j
}

// endHold lets the others go on, if the lane holds for this job.
func (l *Lane) endHold(j *job) {
	h := l.holdOf(j)
	if h.job != j {
		return
	}
	length, waiting := l.clock.Now()-h.since, h.waiting
	l.queue.Charge(j.client.id, int64(length))
	j.client.owe(h.since, length)
	j.client.held--
	if *h = (hold{}); j.Heavy {
		l.endHeavyHold()
	}
	for _, other := range waiting {
		l.requeue(other)
	}
}
