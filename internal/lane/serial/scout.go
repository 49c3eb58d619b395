package serial

import (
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
	errand
	lane  *Lane
	job   *job
	until time.Duration
}

// takesScout reports whether a job that is to be predicted has a scout in place of that.
func (l *Lane) takesScout(j *job) bool { return l.reserved.job == j && l.reserved.scoutIsDue }

// sendScout begins one, in its job's hold.
func (l *Lane) sendScout(j *job) {
	l.Counts.Scouts++
	l.aimHeld(j)
	l.endHold(j)
	s := &scout{lane: l, job: j, until: l.clock.Now() + (1+scoutRuns)*j.runTime()}
	j.stage, l.reserved.scoutIsDue = fetching, false
	tx, env, rounds, heavy, runner := j.Tx, l.log.EnvAt(j.aim), j.rounds, j.Heavy, l.newCore().runner
	s.begin(l.world, func() uint64 { return runner.Run(tx, env, s, rounds, heavy).Gas }, func(worked time.Duration) {
		l.queue.Charge(j.client.id, int64(worked))
		j.client.owe(l.clock.Now()-worked, worked)
		l.admit(j)
	})
}

func (c *cell) namesCode() bool { return c.key.Kind == entry.Code && entry.IsCodeHash(c.value.load()) }

// Read makes a scout a predict.Source.
func (s *scout) Read(k *entry.Key, runner *predict.Runner) common.Hash {
	c := s.lane.table.cellOf(k, nil)
	isWitnessed := c.witnessAsOf.Load() != 0
	if !isWitnessed || c.namesCode() {
		s.onLoop(func(resume func()) {
			s.await(s.wantWitness(c), func() {
				s.await(s.wantCode(c), func() {
					isWitnessed = c.witnessed
					resume()
				})
			})
		})
	}
	if !isWitnessed {
		runner.Abort()
	}
	return c.value.load()
}

func (s *scout) wantWitness(c *cell) *fetch.Fetch {
	l := s.lane
	if c.witnessed || !s.mayWait(c) {
		return nil
	}
	l.reserved.cells = append(l.reserved.cells, c) // so that it is kept
	return l.fetcher.Want(&c.key, l.log.Usable)
}

func (s *scout) wantCode(c *cell) (f *fetch.Fetch) {
	if c.witnessed && c.namesCode() && s.mayWait(c) {
		f, _ = s.lane.fetcher.WantCodeSoon(protocol.CodeRef{Address: c.key.Address, Hash: c.value.load()})
	}
	return f
}

// await calls a function once a fetch is over, or at once if that is nil.
func (s *scout) await(f *fetch.Fetch, then func()) {
	if f == nil {
		then()
	} else {
		s.lane.fetcher.Await([]*fetch.Fetch{f}, then)
	}
}

func (s *scout) mayWait(c *cell) bool {
	return s.lane.reserved.job == s.job && s.lane.clock.Now() < s.until && !s.lane.isAbsent(c)
}
