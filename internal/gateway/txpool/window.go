package txpool

import (
	"cmp"
	"time"

	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/window"
)

// A gate is one flow's window, and the jobs that wait for it, as bytes. It lasts while it has work in flight.
// While any job waits, there is work in flight, whose end will let that job go.
type gate struct {
	window.Window
	key     windowKey
	waiting fair.Queue[*job]
}

// laneQueue counts jobs, from when they are prepared until the lane takes them out of its queue. Each of them holds a credit.
// A client has a window for each flow, which is its transactions on one set of hot contracts. The lane's queue shares the time between clients.
var laneQueue = &window.Resource{Target: 10 * time.Millisecond, First: 64, Least: 1}

type windowKey struct {
	resource   *window.Resource
	client, id uint64
}

// isOpen reports whether a job may pass that has not waited its turn.
func (w *gate) isOpen() bool { return w.waiting.Len() == 0 && w.HasRoom() }

// windowOf is for a caller that is about to put work in flight, if the window is open.
func (p *Pool) windowOf(key windowKey) *gate {
	w := p.windows[key]
	if w == nil {
		w = &gate{Window: window.New(key.resource), key: key}
		p.windows[key] = w
	}
	return w
}

// release takes work out of flight, and lets jobs go in its place.
func (p *Pool) release(w *gate, work int) {
	for w.Release(work); w.waiting.Len() > 0 && w.HasRoom(); {
		next := dequeue(&w.waiting)
		p.grantCredit(next, w)
		p.wake(next)
	}
	if w.Used() == 0 {
		delete(p.windows, w.key)
	}
}

func (j *job) flowKey() windowKey {
	if j.nature.isPaced {
		return windowKey{resource: chainQueue, id: j.nature.flow}
	}
	return windowKey{laneQueue, j.client.id, cmp.Or(j.nature.lateFlow, j.nature.flow)}
}

// overloadsLane reports whether many of a client's senders wait for credit. A sender's later jobs wait for their nonces instead.
func (c *client) overloadsLane() bool { return c.inState[awaitingCredit] > int(laneQueue.First) }

// takeCredit gives a job credit if it has none, unless it has to wait for that.
func (p *Pool) takeCredit(j *job) bool {
	if j.credit == nil {
		if w := p.windowOf(j.flowKey()); w.isOpen() {
			p.grantCredit(j, w)
		}
	}
	return j.credit != nil
}

func (p *Pool) grantCredit(j *job, w *gate) {
	j.credit, j.creditedAt = w, p.clock.Now()
	j.credits = p.creditsFor(j)
	if w.Take(j.credits); j.holdsTurn() {
		p.turns.Push(heldTurn{j, j.creditedAt})
	}
}

// creditsFor returns more than 1 for an expensive job, which keeps its credits for as long as the lane has it. What the lane has can't be
// refused, and its wait for a busy key begins only once it has left the lane's queue. So its time must be bounded here, over all shards.
func (p *Pool) creditsFor(j *job) int {
	if runs := int(j.nature.cost / fair.SlowRun); runs > 1 && j.isSlow() {
		return min(runs*len(p.shards), int(laneQueue.First)/4)
	}
	return 1
}

// awaitCredit follows a takeCredit that has failed.
func (p *Pool) awaitCredit(j *job) {
	key, flow := j.flowKey(), uint64(0)
	if key.resource == chainQueue { // which has no window of its own for a late flow
		flow = j.nature.lateFlow
	}
	p.enqueue(j, awaitingCredit, &p.windows[key].waiting, flow)
}

// taken acts on a protocol.Taken.
func (p *Pool) taken(j *job, waited time.Duration) {
	if j.credits > 1 && j.sender.isNext(j) { // or else the nonce that it waits for may need those credits
		return
	}
	if j.credit != nil && waited > 0 && !j.holdsTurn() {
		j.credit.Adjust(1, waited, p.clock.Now()-j.creditedAt)
	}
	p.returnCredit(j)
}

// returnCredit passes a job's credit, if it has any, to those who wait for it.
func (p *Pool) returnCredit(j *job) {
	if w := j.credit; w != nil {
		j.credit = nil
		p.release(w, j.credits)
	}
}
