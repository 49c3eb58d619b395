package txpool

import (
	"cmp"
	"time"

	"weft.dev/weft/internal/platform/fair"
)

// A window bounds the work that one client has in flight at one resource. The excess waits in its queue, as bytes.
//
// Its size follows how long that work waits at the resource, as a TCP sender's window follows delay. So it comes to a round trip and
// the target of the client's share of the resource, whatever that share is, and the pool needs no model of the resource.
// A window lasts while it has work in flight.
type window struct {
	*resource
	key     windowKey
	size    float64 // no less than least
	used    int     // while any job waits, there is work in flight, whose end will let that job go
	waiting fair.Queue[*job]

	// A group's work ends in jumps. usedThen was in flight before the last.
	landedAt time.Duration
	usedThen int
}

// A resource is a kind of thing that jobs can overload. Sizes are in its own unit of work.
type resource struct {
	target       time.Duration // for the wait there
	first, least float64
}

// laneQueue counts jobs, from when they are prepared until the lane takes them out of its queue. Each of them holds a credit.
// A client has a window for each flow, which is its transactions on one set of hot contracts. The lane's queue shares the time between clients.
var laneQueue = &resource{target: 10 * time.Millisecond, first: 64, least: 1}

type windowKey struct {
	resource   *resource
	client, id uint64
}

func (w *window) hasRoom() bool { return w.used < int(w.size) }

// isOpen reports whether a job may pass that has not waited its turn.
func (w *window) isOpen() bool { return w.waiting.Len() == 0 && w.hasRoom() }

// adjust takes how long some work has waited at the resource, out of the trip for which it was in flight.
//
// After hardly any wait the window grows by that work, and so doubles in a trip. Otherwise it
// moves in proportion to the distance from the target, and goes half of the way to the right size in a trip.
func (w *window) adjust(work int, waited, trip time.Duration) {
	switch {
	case waited < w.target && w.size >= max(w.first, float64(2*w.used+2)): // it does not use what it has
	case waited < w.target/4:
		w.size += float64(work)
	default:
		w.size = max(w.size+float64(work)*float64(w.target-waited)/float64(2*max(trip, waited, w.target)), w.least)
	}
}

// windowOf is for a caller that is about to put work in flight, if the window is open.
func (p *Pool) windowOf(key windowKey) *window {
	w := p.windows[key]
	if w == nil {
		w = &window{resource: key.resource, key: key, size: key.resource.first}
		p.windows[key] = w
	}
	return w
}

// release takes work out of flight, and lets jobs go in its place. grant must put a job's work in flight.
func (p *Pool) release(w *window, work int, grant func(*job, *window)) {
	for w.used -= work; w.waiting.Len() > 0 && w.hasRoom(); {
		next := dequeue(&w.waiting)
		grant(next, w)
		p.wake(next)
	}
	if w.used == 0 {
		delete(p.windows, w.key)
	}
}

func (j *job) flowKey() windowKey {
	return windowKey{laneQueue, j.client.id, cmp.Or(j.nature.lateFlow, j.nature.flow)}
}

// overloadsLane reports whether many of a client's senders wait for credit. A sender's later jobs wait for their nonces instead.
func (c *client) overloadsLane() bool { return c.inState[awaitingCredit] > int(laneQueue.first) }

// takeCredit gives a job credit if it has none, unless it has to wait for that.
func (p *Pool) takeCredit(j *job) bool {
	if j.credit == nil {
		if w := p.windowOf(j.flowKey()); w.isOpen() {
			p.grantCredit(j, w)
		}
	}
	return j.credit != nil
}

func (p *Pool) grantCredit(j *job, w *window) {
	j.credit, j.creditedAt = w, p.clock.Now()
	j.credits = p.creditsFor(j)
	w.used += j.credits
}

// creditsFor returns more than 1 for an expensive job, which keeps its credits for as long as the lane has it. What the lane has can't be
// refused, and its wait for a busy key begins only once it has left the lane's queue. So its time must be bounded here, over all shards.
func (p *Pool) creditsFor(j *job) int {
	if runs := int(j.nature.cost / fair.SlowRun); runs > 1 && j.isSlow() {
		return min(runs*len(p.shards), int(laneQueue.first)/4)
	}
	return 1
}

// awaitCredit follows a takeCredit that has failed.
func (p *Pool) awaitCredit(j *job) {
	p.enqueue(j, awaitingCredit, &p.windows[j.flowKey()].waiting, 0)
}

// taken acts on a protocol.Taken.
func (p *Pool) taken(j *job, waited time.Duration) {
	if j.credits > 1 && j.sender.isNext(j) { // or else the nonce that it waits for may need those credits
		return
	}
	if j.credit != nil && waited > 0 {
		j.credit.adjust(1, waited, p.clock.Now()-j.creditedAt)
	}
	p.returnCredit(j)
}

// returnCredit passes a job's credit, if it has any, to those who wait for it.
func (p *Pool) returnCredit(j *job) {
	if w := j.credit; w != nil {
		j.credit = nil
		p.release(w, j.credits, p.grantCredit)
	}
}
