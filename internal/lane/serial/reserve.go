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
const (
	firstReservation = 4 * longestHold
	reservationShare = 3
	// mostAhead bounds how far ahead the job's runs aim, since a predict.Log can't see much further.
	mostAhead = 30 * time.Second
	// The gateways are told of the keys again after announceEvery.
	announceEvery = cache.ReservedFor / 3
)

type reservations struct {
	waiting fair.Queue[*job] // for one of their own
	freeAt  time.Duration    // when the next may begin

	job          *job // nil if there is none
	since, until time.Duration
	cells        []*cell
	furthest     int // see job.furthest
	announcedAt  time.Duration
	writers      []*job // wait for its end
}

func (l *Lane) awaitReservation(j *job) {
	l.returnCredit(j)
	j.stage, j.kept = deferred, prediction{}
	l.reserved.waiting.Push(&j.place, j.client.id, 0, int64(j.arrival), 0)
}

// sweepReservation ends the reservation if its time is up, and begins the next when that is due.
func (l *Lane) sweepReservation() {
	r, now := &l.reserved, l.clock.Now()
	switch j := r.job; {
	case j == nil && r.waiting.Ready() && now >= r.freeAt:
		l.Counts.Reservations++
		j = r.waiting.Pop()
		length := (firstReservation + 4*l.log.Overdue() + 8*j.runTime()) << j.outlasted
		r.job, r.since, r.until, r.furthest, j.aim = j, now, now+length, 0, 0
		l.admit(j)
	case j == nil:
	case now >= r.until:
		// Beyond the furthest aim, more time is of use only to a job that gets further with it.
		if r.until-r.since < 2*mostAhead || r.furthest > j.furthest*5/4 {
			j.outlasted++
		}
		j.furthest = max(j.furthest, r.furthest)
		l.endReservation(j)
		if j.stage == deferred { // for its block
			l.admit(j)
		}
	case now-r.announcedAt >= announceEvery:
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

// reserve makes these the reserved cells.
func (l *Lane) reserve(cells []*cell) {
	r := &l.reserved
	var added []*cell
	for _, c := range cells {
		if !c.reserved {
			added = append(added, c)
		}
	}
	r.furthest = max(r.furthest, slices.IndexFunc(cells, func(c *cell) bool { return !c.witnessed }))
	r.setCells(cells)
	l.announce(added)
}

func (r *reservations) setCells(cells []*cell) {
	for _, c := range r.cells {
		c.reserved = false
	}
	r.cells = append([]*cell(nil), cells...)
	for _, c := range r.cells {
		c.reserved = true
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
	r.job, r.freeAt = nil, r.since+reservationShare*(now-r.since)
	r.setCells(nil)
	l.admitAll(&r.writers)
}

// writesReserved reports whether a job's run writes a key that is reserved for another.
func (l *Lane) writesReserved(j *job, p prediction) bool {
	owner := l.reserved.job
	if owner == nil || owner == j || j.sender == owner.sender && j.Tx.Nonce < owner.Tx.Nonce { // which it has to wait for
		return false
	}
	for i := range p.Result.Accesses {
		if p.cells[i].reserved && predict.Writes(&p.Result.Accesses[i]) {
			return true
		}
	}
	for i := range p.Extra {
		if claim := &p.Extra[i]; claim.Write && l.table.cellOf(&claim.Key, nil).reserved {
			return true
		}
	}
	return false
}

// makeWay has a job wait until the reservation has ended.
func (l *Lane) makeWay(j *job) {
	if l.hold.job == j {
		j.holds-- // it has had no chance
	}
	l.endHold(j)
	j.stage, j.attempt, j.kept = deferred, nil, prediction{}
	l.reserved.writers = append(l.reserved.writers, j)
}
