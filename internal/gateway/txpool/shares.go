package txpool

import (
	"encoding/binary"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// Fair lines share the cores. This file keeps one client from taking what else all need: room in the overlay, locks, and sound predictions.

// roomFor reports whether a client's new jobs, and those of the backlog, may have a core. The client may be nil, for any but the largest.
//
// A client can make its attempts as slow at the hosts as it likes. So what the one with the largest backlog has under way counts only against itself.
func (p *Pool) roomFor(c *client) (fresh, backlog bool) {
	a := &p.admission
	unfinished, active := p.inState[predicted]+p.inState[submitted]+p.inState[ordered], a.backlogActive
	if a.largest != nil && c != a.largest {
		unfinished, active = unfinished-a.largest.unfinished, active-a.largest.backlogActive
	}
	return unfinished < maxUnfinished, unfinished < maxUnfinished && active < a.window
}

// findLargest changes its mind only for a client with twice as much.
func (p *Pool) findLargest() {
	a := &p.admission
	if a.backlogActive < leastWindow/2 {
		return
	}
	var most *client
	for _, c := range a.clients {
		if most == nil || c.backlogActive > most.backlogActive || c.backlogActive == most.backlogActive && c.id < most.id {
			most = c
		}
	}
	if a.largest != nil && most.backlogActive <= 2*a.largest.backlogActive {
		return
	}
	for a.largest = most; p.work.held.len() > 0; {
		j := p.work.held.pop(true)
		p.work.fast.push(j, j.flow)
	}
}

// nextFast returns the next job of the fast class for which there is room, or nil.
func (p *Pool) nextFast() *job {
	w, largest := &p.work, p.admission.largest
	fresh, backlog := p.roomFor(largest)
	if w.turns++; fresh && w.turns%2 == 0 {
		if j := w.held.pop(backlog); j != nil {
			return j
		}
	}
	_, othersBacklog := p.roomFor(nil)
	for j := w.fast.pop(othersBacklog); j != nil; j = w.fast.pop(othersBacklog) {
		if j.client != largest || fresh && (backlog || !j.backlog) {
			return j
		}
		w.held.push(j, j.flow)
	}
	if !fresh {
		return nil
	}
	return w.held.pop(backlog)
}

const (
	// A client's slow runs may keep other clients from their locks for lockBurst, and then for one part in lockShare of the time.
	lockShare = 4
	lockBurst = 25 * time.Millisecond
	// lastRanks puts a job behind all others.
	lastRanks = 1 << 60
)

// chargeLocks takes a slow run that was made under locks.
func (p *Pool) chargeLocks(j *job, took time.Duration) {
	c := j.client
	isOthers := func(q queuedJob) bool { return q.job.client != c }
	if slices.ContainsFunc(j.list, func(l lock) bool { return slices.ContainsFunc(l.cell.queue, isOthers) }) {
		c.locksPaidAt = min(max(c.locksPaidAt, p.now)+lockShare*took, p.now+time.Second)
	}
}

// givesWay reports whether a job's client is over its share. Its jobs then take their locks one at a
// time, and behind all others, so that those wait for one of its runs at most. It loses no turn that nobody else wants.
func (p *Pool) givesWay(j *job) bool {
	return j.client.locksPaidAt-p.now > lockShare*lockBurst || p.isDoubted(j.client)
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
		c.voidsPaidAt = min(max(c.voidsPaidAt, p.now)+voidEvery, p.now+2*voidBurst*voidEvery)
	}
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

// key names the lock by which a client's jobs go one at a time.
func (c *client) key() entry.Key {
	k := entry.Key{Kind: entry.Logs}
	binary.BigEndian.PutUint64(k.Slot[:], c.id)
	return k
}
