package txpool

import (
	"encoding/binary"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// Fair lines share the cores. This file keeps one client from taking the other two things that all need: room in the overlay, and locks.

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
func (p *Pool) givesWay(j *job) bool { return j.client.locksPaidAt-p.now > lockShare*lockBurst }

// key names the lock by which a client's jobs go one at a time.
func (c *client) key() entry.Key {
	k := entry.Key{Kind: entry.Logs}
	binary.BigEndian.PutUint64(k.Slot[:], c.id)
	return k
}
