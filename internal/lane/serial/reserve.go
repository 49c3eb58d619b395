package serial

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

// A saved transaction must run, whatever others write. If its holds have not been enough, then either its keys take
// longer to find than all others can be stopped for, or their writers do not pass through the lane. So it gets a reservation.
//
// While that lasts, the keys of its latest run stand still. Every gateway sends their writers to the lane, even
// heavy ones, and they wait there. All other jobs go on. If the time runs out, the job's next reservation is twice as long.
//
// There is one reservation at a time, so none waits for another's keys, and clients take turns. Together they have one part
// in reservationShare of the time, and so the writers of any key have the rest.
//
// A job may need a long reservation only for a steady aim, and not care about the values of the busy keys that it reads. So a long one begins
// open: it stops nobody until the job has found all its keys, or gets no further. And the longer a client has stopped others' writers, the
// smaller its share of long ones: after a stop of n seconds it has none for n² seconds.
const (
	firstReservation = 4 * longestHold
	reservationShare = 3
	longReservation  = 2 * time.Second
	// An open reservation closes once so many runs in a row have got no further.
	stallsToClose = 3
	// Beyond steadyReservation, they grow only as fast as their job gets further in them.
	steadyReservation = time.Minute
	// The gateways are told of the keys again after announceEvery.
	announceEvery = cache.ReservedFor / 3
	// Another lane, such as that of a gateway which can't reach this one, keeps them still for heededFor
	// after each such news. That is less than the pause between two reservations, so its writers have their turn too.
	heededFor = 2 * announceEvery
)

type reservations struct {
	waiting fair.Queue[*job] // for one of their own
	freeAt  time.Duration    // when the next may begin
	echoEnd time.Duration    // until then, news of a reservation may be of this lane's last

	job          *job // nil if there is none
	since, until time.Duration
	cells        []*cell
	furthest     int  // see job.furthest
	scoutIsDue   bool // one is to follow the job's last run
	announcedAt  time.Duration
	writers      []*job        // wait for its end
	stoppedAt    time.Duration // when the first of them that is another client's came, or 0

	isOpen          bool
	aim             time.Duration // of its last run
	reached, stalls int           // the most keys that its runs with that aim have found, and the runs since
}

// shortestReservation returns the length of a job's first.
func (l *Lane) shortestReservation(j *job) time.Duration {
	return firstReservation + 4*l.log.Overdue() + 8*j.runTime()
}

// beginReservation gives the reservation to the next job that may have it.
func (l *Lane) beginReservation() {
	r, now := &l.reserved, l.clock.Now()
	for r.waiting.Ready() {
		j := r.waiting.Pop()
		j.awaitsReservation = false
		length := l.shortestReservation(j) << j.Outlasted
		isLong := j.Outlasted > 0 && length > longReservation
		if wait := j.client.reservesAt - now; isLong && wait > 0 {
			l.clock.After(min(wait, time.Second), func() { l.admit(j) }) // it may have run elsewhere by then
			continue
		}
		l.Counts.Reservations++
		r.job, r.since, r.until, r.furthest, j.aim = j, now, now+length, 0, 0
		r.isOpen, r.aim, r.stalls, r.stoppedAt, r.scoutIsDue = isLong && !j.followsWrites, 0, 0, 0, false
		l.admit(j)
		return
	}
}

// closesAt returns when an open reservation must close, if its job has found its keys for the block that it aims at.
func (l *Lane) closesAt(j *job) time.Duration { return j.aim - l.shortestReservation(j)/2 }

func (l *Lane) awaitReservation(j *job) {
	l.returnCredit(j)
	j.stage, j.kept, j.awaitsReservation = deferred, nil, true
	l.reserved.waiting.Push(&j.place, j.client.id, 0, int64(j.arrival), 0)
}

// sweepReservation ends the reservation if its time is up, and begins the next when that is due.
func (l *Lane) sweepReservation() {
	r, now := &l.reserved, l.clock.Now()
	switch j := r.job; {
	case j == nil && now >= r.freeAt:
		l.beginReservation()
	case j == nil:
	case now >= r.until:
		if length := r.until - r.since; length < steadyReservation || r.furthest > j.furthest*5/4 && length < 2*predict.MostAhead {
			j.Outlasted++
		}
		j.furthest = max(j.furthest*7/8, r.furthest) // the network may have become slower for good
		l.endReservation(j)
		if j.stage == deferred { // for its block
			l.admit(j)
		}
	case !r.isOpen && now-r.announcedAt >= announceEvery:
		r.announcedAt = now
		l.announce(r.cells)
	}
}

// due returns the job that has the reservation, if that has waited for its block until now. It can't wait in the queue.
func (r *reservations) due(now time.Duration) *job {
	j := r.job
	if j == nil || j.stage != deferred || now < j.blockAt {
		return nil
	}
	j.stage, j.blockAt = atHand, 0
	return j
}

// reserve makes the cells of the job's latest run the reserved ones.
func (l *Lane) reserve(p *prediction) {
	r := &l.reserved
	found := slices.IndexFunc(p.cells, func(c *cell) bool { return !c.witnessed })
	r.furthest = max(r.furthest, found)
	r.isOpen = r.isOpen && l.staysOpen(p, found)
	if found >= 0 && r.job.Outlasted > 0 && (!r.isOpen || r.stalls == 0) {
		r.scoutIsDue = true
	}
	var added []*cell
	for _, c := range p.cells {
		if !c.reserved && !r.isOpen {
			added = append(added, c)
		}
	}
	r.setCells(p.cells)
	l.announce(added)
}

// staysOpen judges a run that has found so many keys before its first guess, or has made none if that is -1.
func (l *Lane) staysOpen(p *prediction, found int) bool {
	r := &l.reserved
	j := r.job
	if found < 0 && p.IsWhole() {
		return (p.Result.ReadNumber || p.Result.ReadTime) && l.clock.Now() < l.closesAt(j)
	} else if found < 0 {
		found = len(p.cells)
	}
	if r.aim != j.aim || found > r.reached {
		r.aim, r.reached, r.stalls = j.aim, found, 0
	} else {
		r.stalls++
	}
	j.followsWrites = r.stalls >= stallsToClose
	return !j.followsWrites
}

func (r *reservations) setCells(cells []*cell) {
	for _, c := range r.cells {
		c.reserved = false
	}
	r.cells = append([]*cell(nil), cells...)
	for _, c := range r.cells {
		c.reserved = !r.isOpen
	}
}

func (l *Lane) announce(cells []*cell) {
	var keys []entry.Key
	for _, c := range cells {
		if c.witness.AsOf != entry.Forever {
			keys = append(keys, c.key)
		}
	}
	if keys != nil {
		l.world.Reserve(keys)
	}
}

// endReservation lets the writers go on, if this job has the reservation.
func (l *Lane) endReservation(j *job) {
	r, now := &l.reserved, l.clock.Now()
	if r.job != j {
		return
	}
	r.waiting.Charge(j.client.id, int64(now-r.since))
	r.job, r.freeAt, r.echoEnd = nil, r.since+reservationShare*(now-r.since), now+heededFor+l.log.Overdue()
	if r.stoppedAt != 0 {
		stop := now - r.stoppedAt
		j.client.reservesAt = max(j.client.reservesAt, r.stoppedAt+stop*(stop/time.Second))
	}
	r.setCells(nil)
	l.admitAll(&r.writers)
}

// writesReserved reports whether a job's run writes a key that is reserved for another.
func (l *Lane) writesReserved(j *job, p *prediction) bool {
	owner := l.reserved.job
	if owner == nil || owner == j || j.sender == owner.sender && j.Tx.Nonce < owner.Tx.Nonce { // which it has to wait for
		return false
	}
	return l.writesAny(p, func(c *cell) bool { return c.reserved })
}

// writesAny reports whether a run writes a cell that passes a test.
func (l *Lane) writesAny(p *prediction, test func(*cell) bool) bool {
	for i := range p.uses {
		if u := &p.uses[i]; u.write && test(u.cell) {
			return true
		}
	}
	for i := range p.Extra {
		if claim := &p.Extra[i]; claim.Write && test(l.table.cellOf(&claim.Key, nil)) {
			return true
		}
	}
	return false
}

// reservedElsewhere returns a key that a run writes, and that another lane keeps still, or nil.
func (l *Lane) reservedElsewhere(p *prediction) *entry.Key {
	if r := &l.reserved; r.job != nil || l.clock.Now() < r.echoEnd {
		return nil
	}
	for i := range p.uses {
		if u := &p.uses[i]; u.write && l.config.Cache.WasReserved(&u.cell.key, heededFor) {
			return &u.cell.key
		}
	}
	for i := range p.Extra {
		if claim := &p.Extra[i]; claim.Write && l.config.Cache.WasReserved(&claim.Key, heededFor) {
			return new(claim.Key)
		}
	}
	return nil
}

// awaitOtherLane has a job that has made way queue again once that key is free.
func (l *Lane) awaitOtherLane(j *job, k *entry.Key) {
	l.clock.After(entry.BlockInterval, func() {
		if l.config.Cache.WasReserved(k, heededFor) && !l.isPastDeadline(j) {
			l.awaitOtherLane(j, k)
		} else {
			l.admit(j)
		}
	})
}

// makesWay reports true, and has a job wait, if its run writes a key that is reserved or locked for another.
func (l *Lane) makesWay(j *job, p *prediction) bool {
	r, elsewhere := &l.reserved, l.reservedElsewhere(p)
	switch {
	case elsewhere != nil:
		j.stage = deferred
		l.awaitOtherLane(j, elsewhere)
	case l.writesReserved(j, p):
		if r.stoppedAt == 0 && j.client != r.job.client {
			r.stoppedAt = l.clock.Now()
		}
		j.stage, r.writers = deferred, append(r.writers, j)
	case l.writesLocked(j, p):
		l.heavy.stop(j)
	default:
		return false
	}
	if l.isHeld(j) {
		j.holds-- // it has had no chance
	}
	l.endHold(j)
	j.attempt, j.kept = nil, nil
	return true
}
