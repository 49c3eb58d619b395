package txpool

import (
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A job may hold up the other users of its keys for firstPatience without getting its
	// attempt. Then it steps aside, for ever longer. Only a saved one is given more patience each time.
	firstPatience = 25 * time.Millisecond
	longestAside  = 4 * time.Second
	maxAsides     = 20
	spareRounds   = 4
	keptNeeds     = 8 // of a run's unknown keys, the last so many show whether they move
	// retryAfter is the pause before something that failed is tried again.
	retryAfter = 20 * time.Millisecond
)

// A prediction is a job's search for the keys that it will use.
type prediction struct {
	run     *run          // the last; nil if it is of no more use
	listens int           // waits for updates
	chases  int           // fetches of what other gateways have written meanwhile
	behind  bool          // it has waited for a nonce that was at another gateway
	hurries bool          // and so it does not wait for values
	rounds  int           // runs that met unknown keys
	cost    time.Duration // of the last whole run
	lasted  time.Duration // from its start to its end, with any time that it was kept from its core
	slow    bool          // it needs more than fair.GasBudget
	astray  bool          // the last run made a wrong guess

	// needed has the unknown keys that the last run was sure to need. If the next
	// run does without one, the job's keys move with the state, and waiting for them is futile.
	needed []*cell
	moving bool

	held, patience time.Duration
	heldFetches    int // made under locks
	asides         int
	asideUntil     time.Duration

	missedBlocks int
	sawGap       bool // its nonce has been too high
	funded       bool // its sender was seen to have the value
	exact        bool // the sequencer takes only an exact attempt
}

// listCells takes charge of the cells that a run has made. Otherwise they would never be evicted.
func (p *Pool) listCells(r *run) {
	for i, c := range r.cells {
		if c != nil {
			r.cells[i] = p.listed(c)
		}
	}
	if r.overflow != nil {
		p.listed(r.overflow)
	}
}

// ran takes a job's new run.
func (p *Pool) ran(j *job, r *run, took time.Duration) {
	if r.result.OverBudget {
		j.run, j.slow = nil, true
		p.unlock(j)
		p.advance(j)
		return
	}
	r.guessed = make([]bool, len(r.cells))
	for i, c := range r.cells {
		r.guessed[i] = c != nil && c.last == nil && (!c.witnessed || c.witnessedAt > r.started)
	}
	if slices.Contains(r.guessed, true) {
		j.rounds++
		p.loadIfSteered(j, r)
	}
	if !r.result.Aborted {
		j.cost, j.moving = took, j.moving || r.lacksAny(j.needed)
		j.lasted = p.now - r.started
		fits, early := p.fitsAim(r)
		if r.inTime = fits || early; !r.inTime {
			j.missedBlocks++
		}
	}
	if j.run != nil && r.locked {
		p.leaseIfSteered(j.run, r)
	}
	j.run, j.needed = r, j.needed[:0]
	p.advance(j)
}

func (r *run) lacksAny(cells []*cell) bool {
	return slices.ContainsFunc(cells[max(len(cells)-keptNeeds, 0):], func(c *cell) bool { return !c.evicted && !slices.Contains(r.cells, c) })
}

// shrinkRun keeps of a waiting job's run only the leased keys, so that it can still queue for those without being run first.
func (j *job) shrinkRun() {
	old := j.run
	if old == nil || old.shrunk {
		return
	}
	r := &run{outline: true, shrunk: true, result: new(evm.Result)}
	for i, c := range old.cells {
		if c != nil && c.holder != nil && len(r.cells) < keptNeeds {
			r.cells, r.result.Accesses = append(r.cells, c), append(r.result.Accesses, old.result.Accesses[i])
		}
	}
	if r.guessed, j.run = make([]bool, len(r.cells)), r; r.cells == nil {
		j.run = nil
	}
}

// isKnown reports whether the overlay's value of a key is good enough for a job, and has a witness behind it.
func (p *Pool) isKnown(j *job, c *cell) bool {
	switch {
	case c.immutable():
		return true
	case !p.isWitnessed(c):
		return false
	}
	return c.last != nil || c.witness.AsOf >= p.mustReach(j, c)
}

func (p *Pool) isWitnessed(c *cell) bool { return c.witnessed && c.witness.AsOf >= p.log.horizon }

// mustReach returns the position as of which a job needs a key's witness, at least.
func (p *Pool) mustReach(j *job, c *cell) entry.Position {
	switch {
	case j.exact:
		return max(c.foreign, c.writer)
	case c.isOutOfDate() && !p.isOutrun(j, c):
		return c.foreign
	}
	return 0
}

// isLong reports whether one run of the job would use up the patience of all who wait for its keys.
func (j *job) isLong() bool { return j.cost > firstPatience }

// ignoresChangedReads reports whether a job's run stands although other attempts here have changed keys that it only reads.
// Few such values decide which keys are used, and one void costs others less than a long run under locks.
func (j *job) ignoresChangedReads() bool { return j.isLong() && j.replaces == 0 && !j.exact }

// A review compares a run with what is known now.
type review struct {
	missing []*cell // keys to wait for, which have been asked for
	odds    odds    // the worst, of the guesses among those
	overdue bool    // one of them is
	pending *cell   // one of the keys whose update it has to wait for
	absent  *group  // the run leads into a group that is suspected to be down

	stale     bool // an input has changed, so the run does not stand
	astray    bool // a guess was wrong, so the keys after it may be of no use
	raced     bool // another transaction has changed an input
	contended bool // it writes a key that others are writing
	blocked   bool // it must queue for a key
}

func (p *Pool) review(j *job) review {
	r, v := j.run, review{missing: p.groups.missing[:0], odds: certain, stale: j.run.outline}
	j.needed = j.needed[:0]
	j.hurries = j.behind && j.replaces == 0 && r.result.Err == nil && !r.outline && !j.holding &&
		!slices.ContainsFunc(r.cells, func(c *cell) bool { return c != nil && c.holder != nil })
	for i, c := range r.cells {
		if c == nil {
			continue
		}
		c = p.listed(c)
		access := &r.result.Accesses[i]
		if c.group.suspected { // the key may have moved
			c.group = p.groupOf(c.key.Address)
		}
		if r.cells[i] = c; c.group.suspected && !c.immutable() {
			v.absent = c.group
			break
		}
		if r.guessed[i] && !v.astray {
			j.needed = append(j.needed, c)
		}
		write := isWrite(access)
		overwritten := p.now-c.writtenAt < writtenLately
		ignored := overwritten && !write && j.ignoresChangedReads()
		if c.current() != access.Before && !ignored {
			v.stale, v.astray = true, v.astray || r.guessed[i] && c.last == nil
			v.raced = v.raced || overwritten || !r.guessed[i]
			if r.locked && j.holding && !r.guessed[i] && c.last == nil && c.valueAt <= c.foreign { // locks don't keep other gateways out
				p.takeLease(c)
			}
		}
		v.contended = v.contended || write && p.now-c.writtenAt < backlogAge
		v.blocked = v.blocked || c.blocks(write) && !ignored || j.exact && c.last != nil
		if p.isKnown(j, c) {
			continue
		}
		if c.isOutOfDate() && c.last == nil && !j.exact {
			if c.overlaps >= overlapsToLease && c.holder == nil {
				p.takeLease(c)
			}
			if j.listens < maxListens && !j.behind {
				if v.pending = c; p.isWitnessed(c) {
					continue
				}
			}
		}
		if p.want(c, j); c.overdue && v.astray {
			continue
		}
		v.missing, v.overdue = append(v.missing, c), v.overdue || c.overdue || c.group.overdue > 0
		switch {
		case c.last != nil:
		case c.isOutOfDate():
			v.odds = 0
		case !c.witnessed:
			v.odds = min(v.odds, p.cache.oddsOf(c))
		}
	}
	if (v.contended || v.blocked) && j.listens < maxListens && j.sender.followsWaiting(j) {
		v.pending = j.sender.cell
	}
	p.groups.missing, j.astray = v.missing, v.astray
	return v
}

// advance decides what a job that is not in the overlay does next. Whatever it waited for has come, or may have.
func (p *Pool) advance(j *job) {
	s := j.sender
	switch {
	case s == nil:
		p.schedule(j)
		return
	case s.passed(j):
		p.findOriginal(j)
		return
	case j.asides > maxAsides && j.exposure != saved:
		p.refuse(j, &protocol.Refusal{Message: "the keys that this transaction uses keep changing: try again later", Retry: true})
		return
	case p.forwardIfLeased(j):
		return
	case s.isFarAhead(j):
		j.shrinkRun()
		p.awaitNonce(j)
		return
	case j.holding && !s.mayGo(j):
		p.awaitNonce(j)
		return
	case j.run == nil:
		p.schedule(j)
		return
	case j.holding && !j.begun && !p.beginTurn(j):
		p.lock(j)
		return
	}

	r, v := j.run, p.review(j)
	turn, previous := s.turnOf(j, v.contended || r.result.Err != nil && j.tx.Nonce > 0)
	if turn == notYet && len(v.missing) > 0 && j == s.jobs[0] && !j.sawGap {
		p.probeWithin(s, 0) // beside the fetch
	}
	fits, early := p.fitsAim(r)
	whole := !r.result.Aborted && v.absent == nil
	stands := whole && !v.stale && (fits || early)
	switch {
	case v.pending != nil && v.absent == nil && len(v.missing) > 0:
		p.unlock(j)
		p.awaitWitnesses(j, &v)
	case v.pending != nil && v.absent == nil && turn != notYet:
		p.awaitUpdate(j, v.pending)
	case j.holding && !r.locked && (v.stale || r.result.Aborted || !fits && !early):
		p.schedule(j)
	case len(v.missing) > 0 && stands && fits && turn == mayGo && p.mayGuess(j, &v):
		p.enter(j, previous, v.missing)
	case len(v.missing) > 0 && whole && !j.holding && turn != notYet && len(s.jobs) > 1 && v.odds >= safeOdds && !v.overdue && p.now >= j.asideUntil && !j.isLong():
		p.lock(j) // its successors would all wait for the fetch
	case len(v.missing) > 0 && whole && !j.holding && turn == mayGo && j.exact && j.chases >= maxChases && !v.overdue && p.now >= j.asideUntil:
		p.lock(j)
	case len(v.missing) > 0:
		p.awaitWitnesses(j, &v)
	case v.absent != nil && !v.astray:
		p.awaitGroup(j, v.absent)
	case r.lacks != Code{} && !v.astray && !p.hasCode(r.lacks.Hash):
		p.awaitCode(j, r.lacks)
	case !stands:
		p.runAgain(j, &v, turn)
	case turn == notYet:
		p.awaitNonce(j)
	case !j.holding && !early && (v.blocked || turn == mayQueue):
		p.lock(j)
	case early:
		if p.setState(j, resting); !r.locked {
			p.unlock(j)
		}
		p.wakeAfter(j, p.untilNextAim())
	case j.exact && v.blocked && p.followsAWrite(j):
		p.setState(j, resting)
		p.wakeAfter(j, soonestProbe)
	default:
		p.enter(j, previous, nil)
	}
}

func (p *Pool) followsAWrite(j *job) bool {
	for _, c := range j.run.cells {
		if c != nil && c.last != nil {
			return true
		}
	}
	return false
}

// mayGuess reports whether a job is to enter the overlay before all its witnesses have come. That keeps a contended key busy.
func (p *Pool) mayGuess(j *job, v *review) bool {
	awaited := j.holding || !v.blocked && (v.contended || len(j.sender.jobs) > 1)
	if !awaited || v.overdue || j.exact || p.now < j.asideUntil || errors.Is(j.run.result.Err, evm.ErrTooMuchCode) {
		return false
	}
	return v.odds >= safeOdds || j.holding && j.moving && v.odds >= evenOdds
}

// runAgain has a job whose run does not stand make another: under locks, if others would spoil that one too.
func (p *Pool) runAgain(j *job, v *review, turn turn) {
	// One that a wrong guess has cut short has yet to find its keys. One that waits for its nonce has time to make sure of them.
	found := !j.run.result.Aborted && !(v.astray && (j.run.result.Err != nil || turn == notYet && j.rounds <= spareRounds))
	spoiled := j.moving || j.rank < 0 || found && (v.stale && !v.astray || v.blocked || v.contended || len(j.sender.jobs) > 1)
	if j.isLong() {
		spoiled = v.raced
	}
	switch {
	case j.holding && p.mayHold(j) && spoiled:
		p.relock(j)
	case p.now < j.asideUntil && !v.astray && !j.run.result.Aborted:
		p.rest(j, j.asideUntil-p.now)
	case !spoiled || p.now < j.asideUntil || j.run.result.Aborted && !j.moving:
		p.unlock(j)
		p.schedule(j)
	case turn == notYet:
		p.awaitNonce(j)
	default:
		p.lock(j)
	}
}

// mayHold reports whether a job that has its locks, but no attempt yet, may keep others waiting any longer.
func (p *Pool) mayHold(j *job) bool {
	j.held, j.grantedAt = j.held+p.now-j.grantedAt, p.now
	if j.held <= j.patience {
		return true
	}
	j.asides++
	j.asideUntil, j.held = p.now+min(j.held<<min(j.asides, 16), max(longestAside, 4*j.held)), 0
	if j.exposure == saved {
		j.patience *= 2
	}
	return false
}

// awaitFetch puts a job in the state of fetching. One whose keys move keeps its locks meanwhile, or it would never catch up with them.
// After a whole run it does so however long that took: the fetch is short, and the next run would be as long.
func (p *Pool) awaitFetch(j *job, overdue bool) {
	p.Counts.RoundTrips++
	if p.setState(j, fetching); j.holding && (j.moving && !j.run.result.Aborted || p.mayHold(j)) && (j.moving || j.exact) && !overdue {
		p.chargeFetch(j)
		p.wakeAfter(j, j.patience)
	} else {
		p.unlock(j)
	}
}

func (p *Pool) awaitWitnesses(j *job, v *review) {
	p.chase(j, v.missing)
	p.awaitFetch(j, v.overdue)
	p.awaitCells(j, v.missing)
}

// awaitGroup parks a job until a group returns. State led it there, and that may change, so it is also run again now and then.
func (p *Pool) awaitGroup(j *job, g *group) {
	direct := true
	for _, c := range j.run.cells {
		if c != nil && !c.immutable() {
			direct = c.group == g
			break
		}
	}
	p.wait(j, awaitingGroup)
	j.run, j.group = nil, g
	g.parked++
	waited, ref := p.now-j.timeline.Arrived, j.ref()
	if !direct || !g.suspected {
		p.after(min(max(waited/2, 2*retryAfter), longGapPatience/4), func() {
			if ref.job() != nil {
				p.refresh(j)
			}
		})
	}
	p.probeWithin(j.sender, min(waited/2, rarestProbe))
}

// refresh wakes a job that has waited for long, to start its search again.
func (p *Pool) refresh(j *job) {
	j.rounds, j.listens, j.chases = 0, 0, 0
	p.wake(j)
}
