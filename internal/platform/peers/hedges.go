package peers

import (
	"sync/atomic"
	"time"
)

// Asking a second node finds out that the first is slow or dead. But when the whole network
// is slow it only doubles the load, wakes the hosts that stand by and opens connections. So a
// process may start only a few such hedged requests. That is enough: the loser of one is asked last by all.
const (
	hedgeEvery        = 500 * time.Millisecond
	questionsPerHedge = 1000
	savedHedges       = 8
	// lost is how long a member has to be silent to be passed over without a hedge.
	lost = 75 * time.Millisecond
)

var hedges allowance

// An allowance is kept as the time up to which it has been spent.
type allowance struct{ spentTo atomic.Int64 }

func (a *allowance) earn() {
	if a.spentTo.Load() > now()-savedHedges*int64(hedgeEvery) {
		a.spentTo.Add(-int64(hedgeEvery / questionsPerHedge))
	}
}

func (a *allowance) spend() bool {
	spent := a.spentTo.Load()
	next := max(spent, now()-savedHedges*int64(hedgeEvery)) + int64(hedgeEvery)
	return next <= now() && a.spentTo.CompareAndSwap(spent, next)
}

// slack remembers that live nodes have lately been slow to answer pings. Time-outs stretch with
// it, or an overloaded network would take itself for dead, and add recomputation to its load.
var slack slowness

const (
	slackFor  = 2 * time.Second
	mostSlack = time.Second // an answer later than this ended a pause
)

type slowness struct{ worst, until atomic.Int64 }

// time pings a node. One late answer may be the end of a pause or a partition, which must not
// blind this process to the next outage. So it counts in full only if another ping is slow too.
func (s *slowness) time(ping func(done func(error)), done func(error)) {
	sent := now()
	ping(func(err error) {
		answered := now()
		if done(err); err != nil {
			return
		}
		took := time.Duration(answered - sent)
		if took >= mostSlack {
			return
		}
		if s.note(min(took, pingTimeout)); took > pingTimeout {
			ping(func(err error) {
				if err == nil {
					s.note(min(took, time.Duration(now()-answered)))
				}
			})
		}
	})
}

func (s *slowness) note(took time.Duration) {
	if int64(took) > s.worst.Load()/2 || now() > s.until.Load() {
		s.worst.Store(int64(took))
		s.until.Store(now() + int64(slackFor))
	}
}

func (s *slowness) stretch(d time.Duration) time.Duration {
	if now() > s.until.Load() {
		return d
	}
	return max(d, 3*time.Duration(s.worst.Load()))
}
