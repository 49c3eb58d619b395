package txpool

import (
	"encoding/binary"
	"slices"
	"time"

	"weft.dev/weft/internal/gateway/fair"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Fair lines share the cores. This file keeps one client from taking what else all need: room in the overlay, locks, and sound predictions.

// hasShare is the one rule for whatever is bounded. A client may take more while the total is within the limit, or while it has less than an equal share.
//
// So what some clients hold beyond their shares, however long their hosts take over it, counts only against themselves.
// They can shut out a newcomer only if there are as many of them as the limit.
func hasShare(total, limit, own, clients int) bool {
	return total < limit || max(own, 1)*clients < limit
}

// A tally is how many jobs are in some state, and of how many clients.
type tally struct{ total, clients int }

func (t *tally) add(own *int, n int) {
	if *own == 0 {
		t.clients++
	}
	if *own, t.total = *own+n, t.total+n; *own == 0 {
		t.clients--
	}
}

func (t tally) admits(own, limit int) bool { return hasShare(t.total, limit, own, t.clients) }

// roomFor reports whether a client's new jobs, and those of the backlog, may have a core.
func (p *Pool) roomFor(c *client) (fresh, backlog bool) {
	a := &p.admission
	fresh = a.unfinished.admits(c.unfinished, maxUnfinished)
	return fresh, fresh && a.backlogActive.admits(c.backlogActive, a.window)
}

// newcomer has nothing under way. If there is no room for it, there is none for anybody.
var newcomer = new(client)

// nextFast returns the next job of the fast class for which there is room, or nil. There must be room for a newcomer.
func (p *Pool) nextFast() *job {
	l := &p.work.fast
	_, backlogToo := p.roomFor(newcomer)
	if p.pauseFull(&l.fresh); backlogToo {
		p.pauseFull(&l.backlog)
	}
	return l.pop(backlogToo)
}

// pauseFull pauses the clients at the front of a queue that have their share. Each is
// looked at again when one of its jobs moves on, and at each tick, since the shares may have grown.
func (p *Pool) pauseFull(q *fair.Queue[*job]) {
	for q.Ready() {
		j := q.Peek()
		c := j.client
		if fresh, backlog := p.roomFor(c); backlog || fresh && !j.backlog {
			return
		}
		q.Pause(c.id)
		c.paused, p.admission.paused = true, append(p.admission.paused, c)
	}
}

func (p *Pool) resume(c *client) {
	c.paused = false
	p.work.fast.fresh.Resume(c.id)
	p.work.fast.backlog.Resume(c.id)
}

func (p *Pool) resumeAll() {
	for _, c := range p.admission.paused {
		p.resume(c)
	}
	p.admission.paused = nil
}

// countShares adds a job to its client's shares, or takes it out.
func (p *Pool) countShares(j *job, n int) {
	if !j.state.isActive() {
		return
	}
	a, c := &p.admission, j.client
	if j.state >= predicted {
		a.unfinished.add(&c.unfinished, n)
	}
	if j.backlog {
		a.backlogActive.add(&c.backlogActive, n)
	}
	if n < 0 && c.paused {
		p.resume(c)
	}
}

const (
	// A client's slow runs and fetches may keep other clients from their locks for lockBurst, and then for one part in lockShare of the time.
	lockShare    = 4
	lockBurst    = 25 * time.Millisecond
	usualFetches = 2
	// lastRanks puts a job behind all others.
	lastRanks = 1 << 60
)

// chargeLocks takes a slow run, or a fetch, that is made under locks.
func (p *Pool) chargeLocks(j *job, took time.Duration) {
	c := j.client
	isOthers := func(q queuedJob) bool { return q.job.client != c }
	if slices.ContainsFunc(j.list, func(l lock) bool { return slices.ContainsFunc(l.cell.queue, isOthers) }) {
		c.locksPaidAt = min(max(c.locksPaidAt, p.now)+lockShare*took, p.now+time.Second)
	}
}

// chargeFetch takes a fetch that is made under locks. Any job may need a few, so those count only in the line that it came through.
func (p *Pool) chargeFetch(j *job) {
	if j.via != nil {
		j.via.line.fresh.Charge(j.client.id, int64(p.log.roundTrip))
		j.via.line.backlog.Charge(j.client.id, int64(p.log.roundTrip))
	}
	if j.heldFetches++; j.heldFetches > usualFetches {
		p.chargeLocks(j, p.log.roundTrip)
	}
}

// givesWay reports whether a client is over its share. Its jobs then wait in a line of its own, and join the queues one at
// a time, behind all others, so that those wait for one of its turns at most. It loses no turn that nobody else wants.
func (p *Pool) givesWay(c *client) bool { return p.now < c.givesWayUntil() }

func (c *client) givesWayUntil() time.Duration {
	return max(c.locksPaidAt-lockShare*lockBurst, c.voidsPaidAt-voidBurst*voidEvery)
}

// putLast has a job that is about to queue do so behind all others, but only until its client has paid: they may never stop coming.
func (p *Pool) putLast(j *job) {
	j.rank += lastRanks
	ref := j.ref()
	p.after(j.client.givesWayUntil()-p.now, func() {
		if ref.job() != nil && !j.holding {
			p.rest(j, 0)
		}
	})
}

// beginTurn reports whether a job may use the locks that it has got. Not if it queued before its client had to give way.
// Once begun, a turn is like anybody's: a job that let others pass between its runs might never catch up with its keys.
func (p *Pool) beginTurn(j *job) bool {
	j.begun = !p.givesWay(j.client) || j.rank >= lastRanks && j.via != nil && j.via.line.owner != nil
	if j.rank >= lastRanks {
		j.rank -= lastRanks
	}
	return j.begun
}

// A void attempt on a busy key spoils all that was predicted on top of it, and a client can arrange voids at will: it need only
// change one of its own keys through another gateway. It may have voidBurst of those, and then one in each voidEvery, or for every goodPerVoid other outcomes.
const (
	voidBurst   = 4
	voidEvery   = time.Second
	goodPerVoid = 100
)

// isDoubted reports whether a client has had more. Others then wait for the outcomes of its attempts, and build nothing on them.
func (p *Pool) isDoubted(c *client) bool { return c.voidsPaidAt-p.now > voidBurst*voidEvery }

// chargeOutcome takes a final attempt that is still in the overlay.
func (p *Pool) chargeOutcome(a *attempt) {
	c := a.job.client
	if a.outcome.Verdict != entry.Void {
		c.voidsPaidAt -= voidEvery / goodPerVoid
		return
	}
	spoils := a.doubted
	for dependent := range a.dependents {
		spoils = spoils || dependent.job.client != c
	}
	if spoils && a.isMisledByItsOwn() {
		p.chargeVoid(c)
	}
}

// chargeTurnedDown takes an attempt that got no position, and those that were withdrawn with it.
// That spoils them as a void does, and a wrong nonce, or code that is new to the log, is as easy to arrange.
// All that the client had in the overlay at the time count as one, since a contract's first users all lack its code.
func (p *Pool) chargeTurnedDown(a *attempt, why protocol.Status, lost []*attempt) {
	c := a.job.client
	switch why {
	case protocol.NonceGap, protocol.NonceUsed, protocol.Duplicate, protocol.UnknownCode:
		if a.serial > c.turnedDown && (p.isDoubted(c) || slices.ContainsFunc(lost, func(a *attempt) bool { return a.job.client != c })) {
			c.turnedDown = p.serial
			p.chargeVoid(c)
		}
	}
}

func (p *Pool) chargeVoid(c *client) {
	c.voidsPaidAt = min(max(c.voidsPaidAt, p.now)+voidEvery, p.now+2*voidBurst*voidEvery)
}

// isMisledByItsOwn reports whether the attempt was wrong about a key that no other client is using.
func (a *attempt) isMisledByItsOwn() bool {
	for i := range a.uses {
		u := &a.uses[i]
		isOthers := func(next *use) bool { return next != nil && next.attempt.job.client != a.job.client }
		if a.wasMisledBy(i) && !u.cell.busy && !isOthers(u.before) && !isOthers(u.after) {
			return true
		}
	}
	return false
}

func (p *Pool) forgetClient(c *client) {
	switch {
	case c.bytes > 0 || p.admission.clients[c.name] != c || c.expiring:
	case c.voidsPaidAt <= p.now:
		delete(p.admission.clients, c.name)
	default:
		c.expiring = true
		p.after(c.voidsPaidAt-p.now, func() {
			c.expiring = false
			p.forgetClient(c)
		})
	}
}

// key names the line by which a client's jobs go one at a time.
func (c *client) key() entry.Key {
	k := entry.Key{Kind: entry.Logs}
	binary.BigEndian.PutUint64(k.Slot[:], c.id)
	return k
}
