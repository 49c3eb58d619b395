package serial

import (
	"time"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// The queue shares the lane's time by what each client's jobs have taken of it, in runs and in holds. But a
// prediction that is wrong also spoils those that were built on it, however idle the lane is. So the lane speculates on a
// client's behalf only as far as that has lately gone well.
const (
	// A client has a window of attempts that may wait in the chain on a guess. It grows by one with each that is sent, and shrinks
	// by one with each that a wrong guess has made run again. If those were other clients', it halves too.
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

	// The lane holds for a job whose keys have moved away from it in so many rounds, or it would never catch up with them.
	roundsToHold = 3
	// After maxHolds, one that is not saved is returned. One that is saved is held twice as long each time.
	maxHolds = 8
	// mostAhead bounds how far ahead the runs of a held job aim.
	mostAhead = 30 * time.Second
)

type clients struct {
	byName map[string]*client
	kept   step.FIFO[*client]
}

// A client is a team, or else an IP address.
type client struct {
	name   string
	id     uint64
	jobs   int
	queued int           // of those
	cost   time.Duration // of its runs, on average
	leftAt time.Duration

	guessWindow, guessing int
	lapses                fair.Debt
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
		if c := all.kept.Pop(); c.jobs > 0 || now-c.leftAt < clientLife {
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

// A hold is the lane's serving one job alone, while that waits for the network. Its client pays for the time.
type hold struct {
	job          *job // nil if there is none
	since, until time.Duration
	length       time.Duration // from when its job can first run
	// Until the job has its attempt, it waits for these:
	fetches []*fetch.Fetch
	writer  *attempt
	// An exact attempt has its witnesses renewed once in a hold. If writes from outside the lane overtake those, it
	// is submitted all the same: being turned down makes their keys hot, so that the next hold stops their writers too.
	hasRenewed bool
}

func (j *job) needsHold(now time.Duration) bool {
	return j.Exact || j.Heavy || j.rounds+j.misses >= roundsToHold || j.client.isDistrusted(now)
}

// mayGuessInHold reports whether a job is held only for being heavy, and has not guessed wrong yet.
// If its guesses are right, they spare all others a second run.
func (j *job) mayGuessInHold(now time.Duration) bool {
	return j.Heavy && j.rounds == 0 && !j.Exact && !j.client.isDistrusted(now)
}

func (l *Lane) beginHold(j *job) {
	l.Counts.Holds++
	patience, now := l.log.Overdue(), l.clock.Now()
	if j.Replaces != 0 {
		patience <<= min(j.holds, maxHolds)
	}
	j.holds++
	length := patience + max(3*j.cost, 2*j.ahead)
	l.hold = hold{job: j, since: now, until: now + length, length: length}
}

// awaitsChain reports whether the held job has to wait until the chain has been sent. Its long run would make those attempts miss their block.
func (l *Lane) awaitsChain() bool {
	j := l.hold.job
	return j != nil && j.Heavy && j.attempt == nil && len(l.chain.unsent) > 0
}

// aimHeld chooses a block for the runs of a held job. Its keys may follow its block, and take a few runs to find.
// All who come after it wait for that block too, so the aim moves further out only when the last one has been reached.
func (l *Lane) aimHeld(j *job) {
	c, now := &l.chain, l.clock.Now()
	if c.aim < now+c.lead {
		j.ahead = min(max(j.ahead*3/2, 2*j.cost+l.log.RoundTrip), mostAhead)
		c.aim = now + c.lead + j.ahead
	}
}

// continueHold returns the held job if that is to be predicted again, and reports whether the hold lasts.
func (l *Lane) continueHold() (_ *job, isHeld bool) {
	h := &l.hold
	j := h.job
	switch {
	case l.awaitsChain():
		h.until = l.clock.Now() + h.length
		return nil, true
	case l.clock.Now() < h.until:
	case j.attempt != nil:
		l.endHold(j)
		return nil, false
	case j.holds >= maxHolds && j.Replaces == 0:
		l.giveBack(j, protocol.KeysMove, nil)
		return nil, false
	default:
		fetches := h.fetches
		l.endHold(j)
		l.retry(j, fetches)
		return nil, false
	}
	if j.attempt != nil || anyOpen(h.fetches) || h.writer != nil && h.writer.phase != over {
		return nil, true
	}
	if !l.takeTurn(j) {
		l.endHold(j)
		return nil, false
	}
	return j, true
}

// endHold lets the lane go on, if it holds for this job.
func (l *Lane) endHold(j *job) {
	if l.hold.job == j {
		l.queue.Charge(j.client.id, int64(l.clock.Now()-l.hold.since))
		l.hold = hold{}
	}
}

// retry has a job that has no attempt queue again, after those of the fetches that are open.
func (l *Lane) retry(j *job, fetches []*fetch.Fetch) {
	l.endHold(j)
	if anyOpen(fetches) {
		l.stepAside(j, fetches)
	} else {
		l.admit(j)
	}
}

func anyOpen(fetches []*fetch.Fetch) bool {
	for _, f := range fetches {
		if !f.Over {
			return true
		}
	}
	return false
}
