package serial

import (
	"time"

	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// The queue shares the lane's time by what each client's jobs have taken of it, in runs and in holds. But a
// prediction that is wrong also spoils those that were built on it, however idle the lane is. So the lane speculates on a
// client's behalf only as far as that has lately gone well.
const (
	// A client has a window of attempts that may wait in the chain on a guess. It grows by one with each that is sent, and shrinks
	// by one with each that a wrong guess has made run again, if walks are taking much time. If those were other clients', it halves too.
	firstGuessWindow = 256
	mostGuessWindow  = 4096

	// An attempt that spoils other clients' by being void or turned down is a lapse. It costs them a round trip or two, so lapseFor
	// of time makes up for it, and so do goodPerLapse outcomes. With more than toleratedLapses, nothing is built on the
	// client's attempts: the lane holds until each has ended.
	lapseFor        = 100 * time.Millisecond
	goodPerLapse    = 100
	toleratedLapses = 4
	// An idle client is forgotten after clientLife.
	clientLife = 10 * time.Second

	// If a light run was made within the last lightFor, a slow client is passed over for twice its run. Beyond longestPause, once its run will do.
	lightFor     = 100 * time.Millisecond
	longestPause = 20 * time.Millisecond
)

type clients struct {
	byName     map[string]*client
	kept       step.FIFO[*client]
	lightUntil time.Duration // lightFor after the last run of one that is not slow
}

// A client is a team, or else an IP address.
type client struct {
	name    string
	id      uint64
	jobs    int
	queued  int           // of those
	cost    time.Duration // of its runs, on average
	wasSlow bool          // its last run
	leftAt  time.Duration

	guessWindow, guessing int
	lapses                fair.Debt

	isHeld   bool          // the lane holds for one of its jobs
	repaidAt time.Duration // when its holds so far will have been only its share of the time
	resting  []*job        // wait for their holds

	reservesAt time.Duration // when it may next have a long reservation
	isPaused   bool          // see pace
}

// owe notes that the lane has served only this client, for so long from that time.
func (c *client) owe(since, length time.Duration) {
	c.repaidAt = max(c.repaidAt, since) + holdShare*length
}

func (all *clients) join(name string) *client {
	c := all.byName[name]
	if c == nil {
		c = &client{name: name, id: fair.ClientID(name), cost: fair.UsualCost, guessWindow: firstGuessWindow}
		all.byName[name] = c
		all.kept.Push(c)
	}
	c.jobs++
	return c
}

func (c *client) leave(now time.Duration) { c.jobs, c.leftAt = c.jobs-1, now }

func (all *clients) sweep(now time.Duration) {
	for n := min(all.kept.Len(), 1+all.kept.Len()/int(clientLife/sweepEvery/2)); n > 0; n-- {
		if c := all.kept.Pop(); c.jobs > 0 || now-c.leftAt < clientLife || now < c.reservesAt {
			all.kept.Push(c)
		} else {
			delete(all.byName, c.name)
		}
	}
}

func (c *client) isDistrusted(now time.Duration) bool {
	return c.lapses.Owed(now) > toleratedLapses*lapseFor
}

func (c *client) lapse(now time.Duration) {
	c.lapses.Add(now, min(lapseFor, 2*toleratedLapses*lapseFor-c.lapses.Owed(now)))
}

func (c *client) makeUp(now time.Duration) { c.lapses.Add(now, -lapseFor/goodPerLapse) }

<<<<<<< HEAD
// A hold is the lane's serving one job alone, while that waits for the network. Its client pays for the time.
// A heavy job has a narrower one: see heavyHold.
type hold struct {
	job          *job // nil if there is none
	since, until time.Duration
	isRunning    bool // another core has its job, so it can't end now
	// Until the job has its attempt, it waits for these:
	fetches []*fetch.Fetch
	writer  *attempt
	// An exact attempt has its witnesses renewed once in a hold. If writes from outside the lane overtake those, it
	// is submitted all the same: being turned down makes their keys hot, so that the next hold stops their writers too.
	hasRenewed bool
}
||||||| d9dab741
// A hold is the lane's serving one job alone, while that waits for the network. Its client pays for the time.
type hold struct {
	job          *job // nil if there is none
	since, until time.Duration
	length       time.Duration // from when its job can first run
	// Until the job has its attempt, it waits for these:
	fetches []*fetch.Fetch
	writer  *attempt
	// An exact attempt has its witnesses renewed once in a hold. If writes from outside the lane overtake those, it
	// is submitted all the same: being turned down makes their keys hot, so that the next hold stops their writers too.
	hasRenewed bool
}
=======
func (c *client) mayGuess() bool { return c.guessing < c.guessWindow }
>>>>>>> faster

<<<<<<< HEAD
// holdOf returns the hold that a job has, or would take.
func (l *Lane) holdOf(j *job) *hold {
	if j.Heavy {
		return &l.heavy.hold
	}
	return &l.hold
}

func (l *Lane) isHeld(j *job) bool { return l.holdOf(j).job == j }

// due returns when the hold next needs a step.
func (h *hold) due(now time.Duration) time.Duration {
	switch {
	case h.job == nil || h.isRunning:
		return step.Never
	case h.job.blockAt > now:
		return min(h.until, h.job.blockAt)
	}
	return h.until
}

func (j *job) needsHold(now time.Duration) bool {
	return j.Exact || j.Heavy || j.rounds+j.misses >= roundsToHold || j.holds >= maxHolds || j.client.isDistrusted(now)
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
		l.heavy.await(j)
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
	}
	l.Counts.Holds++
	j.holds++
	*l.holdOf(j) = hold{job: j, since: now, until: now + length}
	return true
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
||||||| d9dab741
func (j *job) needsHold(now time.Duration) bool {
	return j.Exact || j.Heavy || j.rounds+j.misses >= roundsToHold || j.holds >= maxHolds || j.client.isDistrusted(now)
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
	}
	l.Counts.Holds++
	j.holds++
	l.hold = hold{job: j, since: now, until: now + length, length: length}
	return true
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
=======
// charge corrects what a job's client was charged for a run, when that left the queue.
func (l *Lane) charge(j *job, p *prediction) {
	cost := p.Cost(p.took)
	j.client.cost += (cost - j.client.cost) / 32
	j.client.wasSlow = cost > fair.SlowRun
	l.queue.Charge(j.client.id, int64(cost-j.cost))
	if j.backlog != nil {
		j.backlog.Charge(j.client.id, int64(cost-j.cost))
>>>>>>> faster
	}
	j.cost, j.took = cost, p.took
}

// pace follows a client's run. A light job needs the loop several times: for its run, to be sent and
// to be reported. It would wait for another slow run each time, unless the slow clients paused after each.
//
// The pause goes by how long the run really kept the loop, and not by what it was charged. On a
// machine that is short of cores that is several times as long, and the pause would be over before the run.
func (l *Lane) pace(j *job) {
	switch c, took, now := j.client, j.runTime(), l.clock.Now(); {
	case c.cost <= fair.SlowRun:
		l.clients.lightUntil = now + lightFor
	case j.cost > fair.SlowRun && !c.isPaused && now < l.clients.lightUntil:
		c.isPaused = true
		l.queue.Pause(c.id)
		l.clock.After(took+min(2*took, max(took, longestPause)), func() { // the clock has not moved since the run began
			c.isPaused = false
			l.queue.Resume(c.id)
		})
	}
}
<<<<<<< HEAD

func (l *Lane) admitAll(waiting *[]*job) {
	jobs := *waiting
	*waiting = nil
	for _, j := range jobs {
		l.admit(j)
	}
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

// keep notes a held job's run, so that it need not be repeated after a wait. It returns the copy that lasts.
func (j *job) keep(p prediction) prediction {
	run := *p.Run
	run.Result = new(*run.Result)
	run.Result.Accesses = slices.Clone(run.Result.Accesses)
	j.kept = prediction{Run: &run, cells: slices.Clone(p.cells[:len(run.Result.Accesses)])}
	if run.Result.ReadNumber {
		j.block = run.Env.Block
	}
	return j.kept
}

// keptRun returns the run that a job has kept, unless that is too late for the chain.
func (l *Lane) keptRun(j *job) prediction {
	p := j.kept
	j.kept, j.blockAt = prediction{}, 0
	if p.Run == nil || !l.isHeld(j) || l.log.Timing(p.Run, j.aim, l.clock.Now()) == predict.Late {
		return prediction{}
	}
	if l.keepAim(j); l.reserved.job == j && l.log.Timing(p.Run, j.aim, max(j.aim, l.clock.Now())) != predict.InTime { // its block has another ancestry now
		return prediction{}
	}
	for i, c := range p.cells { // they may have been dropped
		p.cells[i] = l.table.cellOf(&c.key, nil)
	}
	return p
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
	if j == nil || h.isRunning {
		return nil
	}
	switch l.repair(); {
	case h.job != j: // the walk has withdrawn its attempt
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
	length := l.clock.Now() - h.since
	l.queue.Charge(j.client.id, int64(length))
	j.client.owe(h.since, length)
	if *h = (hold{}); j.Heavy {
		l.heavy.unlockAll()
		l.admitAll(&l.heavy.waiting)
	}
}

// retry has a job that has no attempt queue again, after those of the fetches that are open.
func (l *Lane) retry(j *job, fetches []*fetch.Fetch) {
	l.endHold(j)
	if anyOpen(fetches) {
		l.stepAside(j, fetches)
	} else {
		l.admit(j)
	}
}

func anyOpen(fetches []*fetch.Fetch) bool {
	for _, f := range fetches {
		if !f.Over {
			return true
		}
	}
	return false
}
||||||| d9dab741

func (l *Lane) admitAll(waiting *[]*job) {
	jobs := *waiting
	*waiting = nil
	for _, j := range jobs {
		l.admit(j)
	}
}

// awaitsChain reports whether the held job has to wait until the chain has been sent. Its long run would make those attempts miss their block.
func (l *Lane) awaitsChain() bool {
	j := l.hold.job
	return j != nil && j.Heavy && j.attempt == nil && len(l.chain.unsent) > 0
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

// keep notes a held job's run, so that it need not be repeated after a wait. It returns the copy that lasts.
func (j *job) keep(p prediction) prediction {
	run := *p.Run
	run.Result = new(*run.Result)
	run.Result.Accesses = slices.Clone(run.Result.Accesses)
	j.kept = prediction{Run: &run, cells: slices.Clone(p.cells[:len(run.Result.Accesses)])}
	if run.Result.ReadNumber {
		j.block = run.Env.Block
	}
	return j.kept
}

// keptRun returns the run that a job has kept, unless that is too late for the chain.
func (l *Lane) keptRun(j *job) prediction {
	p := j.kept
	j.kept, j.blockAt = prediction{}, 0
	if p.Run == nil || l.hold.job != j || l.log.Timing(p.Run, j.aim, l.clock.Now()) == predict.Late {
		return prediction{}
	}
	if l.keepAim(j); l.reserved.job == j && l.log.Timing(p.Run, j.aim, max(j.aim, l.clock.Now())) != predict.InTime { // its block has another ancestry now
		return prediction{}
	}
	for i, c := range p.cells { // they may have been dropped
		p.cells[i] = l.table.cellOf(&c.key, nil)
	}
	return p
}

// awaitBlock reports true, and has a held job wait, if its run is for a later block than the chain aims at. All behind it would wait for that.
func (l *Lane) awaitBlock(j *job, run *predict.Run) bool {
	c, now := &l.chain, l.clock.Now()
	at := l.log.BlockBegins(j.aim) - c.lead
	if l.hold.job != j || at <= now || l.log.Timing(run, j.aim, c.aimAt(now)) != predict.Early {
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

// continueHold returns the held job if that is to be predicted again, and reports whether the hold lasts.
func (l *Lane) continueHold() (_ *job, isHeld bool) {
	h := &l.hold
	j := h.job
	switch {
	case l.awaitsChain():
		h.until = l.clock.Now() + h.length
		return nil, true
	case l.clock.Now() < h.until:
	case j.attempt != nil:
		l.endHold(j)
		return nil, false
	case j.holds >= maxHolds && j.Replaces == 0:
		l.giveBack(j, protocol.KeysMove, nil)
		return nil, false
	default:
		fetches := h.fetches
		l.endHold(j)
		l.retry(j, fetches)
		return nil, false
	}
	if j.attempt != nil || anyOpen(h.fetches) || l.clock.Now() < j.blockAt || h.writer != nil && h.writer.phase != over {
		return nil, true
	}
	if !l.takeTurn(j) {
		l.endHold(j)
		return nil, false
	}
	return j, true
}

// endHold lets the lane go on, if it holds for this job.
func (l *Lane) endHold(j *job) {
	if l.hold.job == j {
		length := l.clock.Now() - l.hold.since
		l.queue.Charge(j.client.id, int64(length))
		j.client.owe(l.hold.since, length)
		l.hold = hold{}
	}
}

// retry has a job that has no attempt queue again, after those of the fetches that are open.
func (l *Lane) retry(j *job, fetches []*fetch.Fetch) {
	l.endHold(j)
	if anyOpen(fetches) {
		l.stepAside(j, fetches)
	} else {
		l.admit(j)
	}
}

func anyOpen(fetches []*fetch.Fetch) bool {
	for _, f := range fetches {
		if !f.Over {
			return true
		}
	}
	return false
}
=======
>>>>>>> faster
