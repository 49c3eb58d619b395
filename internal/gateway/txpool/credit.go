package txpool

import (
	"cmp"
	"time"

	"weft.dev/weft/internal/platform/fair"
)

// A job for the lane needs credit, from when it is prepared until the lane takes it out of its queue. The excess waits here, as bytes.
//
// Each flow has a window of credit, which follows how long its jobs wait in that queue, as a TCP sender's follows delay. So it
// comes to a round trip and queueTarget of the flow's share of the lane, however long a trip is, and whatever the jobs cost.
// Credit only keeps the queue short. How the lane's time is shared between clients is decided by the queue itself.
const (
	queueTarget = 10 * time.Millisecond
	firstWindow = 64
)

// A flow is a client's transactions on one set of hot contracts. It is first come, first served. It lasts while it has any.
type flow struct {
	flowKey
	window  float64 // 1 at least
	used    int     // jobs that hold its credit. While any wait, there is one at least
	waiting fair.Queue[*job]
}

type flowKey struct{ client, id uint64 }

func (j *job) flowKey() flowKey {
	return flowKey{j.client.id, cmp.Or(j.nature.lateFlow, j.nature.flow)}
}

func (f *flow) hasCredit() bool { return f.used < int(f.window) }

// adjust takes how long a job has waited in the lane's queue, out of the trip for which it held credit.
//
// After hardly any wait the window grows by one, and so doubles in a trip. Otherwise it
// moves in proportion to the distance from queueTarget, and goes half of the way to the right size in a trip.
func (f *flow) adjust(waited, trip time.Duration) {
	switch {
	case waited < queueTarget && f.used < int(f.window)/2: // it does not use what it has
	case waited < queueTarget/4:
		f.window++
	default:
		f.window = max(f.window+float64(queueTarget-waited)/float64(2*max(trip, waited, queueTarget)), 1)
	}
}

// takeCredit gives a job credit if it has none, unless it has to wait for that.
func (p *Pool) takeCredit(j *job) bool {
	if j.credit != nil {
		return true
	}
	key := j.flowKey()
	f := p.flows[key]
	if f == nil {
		f = &flow{flowKey: key, window: firstWindow}
		p.flows[key] = f
	} else if f.waiting.Len() > 0 || !f.hasCredit() {
		return false
	}
	p.grant(j, f)
	return true
}

func (p *Pool) grant(j *job, f *flow) {
	j.credit, j.creditedAt = f, p.clock.Now()
	f.used++
}

// awaitCredit follows a takeCredit that has failed.
func (p *Pool) awaitCredit(j *job) {
	p.enqueue(j, awaitingCredit, &p.flows[j.flowKey()].waiting, 0)
}

// taken acts on a protocol.Taken.
func (p *Pool) taken(j *job, waited time.Duration) {
	if j.credit != nil && waited > 0 {
		j.credit.adjust(waited, p.clock.Now()-j.creditedAt)
	}
	p.returnCredit(j)
}

// returnCredit passes a job's credit, if it has any, to those who wait for it.
func (p *Pool) returnCredit(j *job) {
	f := j.credit
	if f == nil {
		return
	}
	j.credit = nil
	f.used--
	for f.waiting.Len() > 0 && f.hasCredit() {
		next := dequeue(&f.waiting)
		p.grant(next, f)
		p.wake(next)
	}
	if f.used == 0 {
		delete(p.flows, f.flowKey)
	}
}
