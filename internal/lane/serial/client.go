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
	// standing is its virtual time in the queue, when a job of its last left that or was taken back. See requeue.
	standing int64

	guessWindow, guessing int
	lapses                fair.Debt

	held     int           // of its jobs, by the lane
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

func (c *client) mayGuess() bool { return c.guessing < c.guessWindow }

// charge corrects what a job's client was charged for a run, when that left the queue.
func (l *Lane) charge(j *job, p *prediction) {
	cost := p.Cost(p.took)
	j.client.cost += (cost - j.client.cost) / 32
	j.client.wasSlow = cost > fair.SlowRun
	l.queue.Charge(j.client.id, int64(cost-j.cost))
	if j.backlog != nil {
		j.backlog.Charge(j.client.id, int64(cost-j.cost))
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
