package serial

import (
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A scout goes on for scoutRuns times as long as its job's run takes.
const scoutRuns = 16

// A scout is a run that does not guess, but is suspended at each witness that it lacks until that has come. It makes no
// attempt: all that it leaves is witnesses, for its job's next run.
//
// A run that guesses fetches any number of keys in one round trip, but finds only one link of a list, and the next run starts again from
// the top. A scout pays a round trip for each key, and no more. So a job that has outlasted a reservation has both in turn. There is
// a reservation for only one job, and so one scout.
type scout struct {
	lane  *Lane
	job   *job
	until time.Duration
	wait  func(*fetch.Fetch) bool // suspends it
}

// takesScout reports whether a job that is to be predicted has a scout in place of that.
func (l *Lane) takesScout(j *job) bool { return l.reserved.job == j && l.reserved.scoutGas > 0 }

// sendScout begins one, in its job's hold, and returns the time that this took.
func (l *Lane) sendScout(j *job) time.Duration {
	r, now := &l.reserved, l.clock.Now()
	l.Counts.Scouts++
	l.aimHeld(j)
	l.endHold(j)
	s := &scout{lane: l, job: j, until: now + (1+scoutRuns)*j.runTime()}
	env, runner := l.log.EnvAt(j.aim), l.newCore().runner
	next, _ := iter.Pull(func(wait func(*fetch.Fetch) bool) { // it is always resumed until it ends
		s.wait = wait
		runner.Run(j.Tx, env, s, j.rounds, j.Heavy)
	})
	var resume func(gas uint64) time.Duration
	resume = func(gas uint64) time.Duration {
		l.world.Lap(0)
		f, waits := next()
		took := l.world.Lap(gas)
		l.queue.Charge(j.client.id, int64(took))
		j.client.owe(l.clock.Now(), took)
		if waits {
			j.stage = fetching
			l.fetcher.Await([]*fetch.Fetch{f}, func() { resume(0) })
		} else {
			l.admit(j)
		}
		return took
	}
	gas := r.scoutGas
	r.scoutGas = 0
	return resume(gas)
}

// Read makes a scout a predict.Source.
func (s *scout) Read(k *entry.Key, runner *predict.Runner) common.Hash {
	l, r := s.lane, &s.lane.reserved
	c := l.table.cellOf(k, nil)
	if !c.witnessed && s.mayWait(c) {
		r.cells = append(r.cells, c) // so that it is kept
		s.wait(l.fetcher.Want(k, l.log.Usable))
	}
	if c.witnessed && k.Kind == entry.Code && entry.IsCodeHash(c.value.load()) && s.mayWait(c) {
		if f, _ := l.fetcher.WantCodeSoon(protocol.CodeRef{Address: k.Address, Hash: c.value.load()}); f != nil {
			s.wait(f)
		}
	}
	if !c.witnessed {
		runner.Abort()
	}
	return c.value.load()
}

func (s *scout) mayWait(c *cell) bool {
	return s.lane.reserved.job == s.job && s.lane.clock.Now() < s.until && !s.lane.isAbsent(c)
}
