// Package serial is the loop of a lane: it predicts the transactions of hot keys, one after another.
//
// It takes the next offer from a fair queue, runs it on a private map, applies the writes to that map, and appends an
// attempt to its chain. For a key that it lacks it guesses, and goes on while the witness is fetched. Attempts are handed
// to a finish.Finisher in the order of the chain, each once its witnesses have come and its block has begun.
//
// There is one way to recover. Whenever the map turns out to be wrong, because of a guess, a write from outside the lane or an attempt
// that was turned down, the lane walks the chain from its start, and runs again whatever has other inputs. See repair.go.
//
// No job stops the others for long. One that must go alone gets short holds (client.go), and if it is saved and those
// are not enough, a reservation, which stops only the writers of its keys (reserve.go). It then finds those in a round trip each (scout.go).
// The loop makes no heavy run itself (heavy.go).
//
// Nothing here can make an answer wrong: the lane only chooses claims. It stores nothing, and two may run at once.
//
// A Lane is a step function. Its driver gives it offers, the finisher's events and the sequencers' updates. It calls
// Flush after each step, and again no later than the time that Flush returns.
//
// It is tested together with its gateways: in gateway/txpool, and in the simulation.
package serial

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A Flush predicts for about sliceFor, so that events do not wait for longer.
	sliceFor = time.Millisecond
	// sweepEvery is the grain of everything that is periodic.
	sweepEvery = 10 * time.Millisecond
	// mostReturned bounds Lane.holdsHad.
	mostReturned = 1 << 14
)

// A World is the rest of the network. No method blocks or calls back before it returns.
type World interface {
	fetch.Hosts
	// Submit gives attempts to the lane's finisher.
	Submit([]*finish.Attempt)
	// Reserve is the finisher's.
	Reserve(keys []entry.Key)
	Report(gateway string, report *protocol.ReportRequest)
	// Lap returns how long the lane's core has worked since the last call. It has run so much gas meanwhile.
	Lap(gas uint64) time.Duration
	// Aside has another core do some work, which returns the gas that it has run.
	Aside(work func() (gas uint64), done func(took time.Duration))
}

// A Config describes one lane.
type Config struct {
	ChainID uint64
	Cache   *cache.Cache
	// Cores may be nil. See batch.go.
	Cores Cores
	// Interprets is predict.Runner's.
	Interprets bool
	// Mispredict, if set, may spoil each run. That can cost time, but never a right answer.
	Mispredict func(*predict.Run)
}

// Counts are totals since the lane began.
type Counts struct {
	Offers, Finished, Returned, Repeated uint64 // Repeated ones are of jobs that it had already

	Runs             uint64 // on the loop, or heavy
	RunsAhead, Stood uint64 // in batches, and those of them that were of use
	Guesses          uint64 // attempts that entered the chain before their witnesses had come
	Walks            uint64
	Reruns           uint64 // of the runs, those made in walks
	StepsAside       uint64 // waits outside the chain, for witnesses or code
	Holds            uint64 // times that the lane served one transaction alone
	Reservations     uint64 // times that it kept the keys of one transaction still
	Scouts           uint64 // runs that waited for each witness
	TurnedDown       uint64
	Late             uint64 // predictions that missed their block
	Voids            uint64
}

// A Lane is not safe for concurrent use, but for Decode and Sift.
type Lane struct {
	Counts Counts

	config  Config
	clock   *step.Clock
	world   World
	log     *predict.Log
	fetcher *fetch.Fetcher

	queue    fair.Queue[*job] // of the jobs whose turn it is with their senders
	senders  senders
	clients  clients
	jobs     int
	hold     hold
	heavy    heavyHold
	reserved reservations
	gateways []*gateway
	// holdsHad counts those of the saved jobs that have been returned for a group. Otherwise one whose group pauses now and then would never get to its reservation.
	holdsHad lru.BasicLRU[common.Hash, int]

	table table
	chain chain
	batch batch

	sweptAt, rotatedAt time.Duration
}

// New returns a lane with nothing to do.
func New(config Config, clock *step.Clock, world World) *Lane {
	l := &Lane{config: config, clock: clock, world: world, log: predict.NewLog(clock)}
	l.fetcher = fetch.New(clock, l.log, config.Cache, world)
	l.fetcher.OnWitness = l.witnessArrived
	l.senders.byTag, l.clients.byName = map[uint64]*sender{}, map[string]*client{}
	l.table.cache, l.holdsHad = config.Cache, lru.NewBasicLRU[common.Hash, int](mostReturned)
	l.chain.core, l.chain.executor, l.chain.lead = l.newCore(), execute.New(config.ChainID), 3*leastLead
	l.heavy.runner = l.newCore().runner
	return l
}

// Flush predicts for a moment, sends what has gathered, and returns when the next step is due.
func (l *Lane) Flush() time.Duration {
	now := l.clock.Now()
	l.config.Cache.Advance(now, l.log.Usable)
	if now-l.sweptAt >= sweepEvery {
		l.sweptAt = now
		l.sweepSenders()
		l.clients.sweep(now)
		l.sweepCells()
		l.chain.compact()
		l.checkOnParticipants()
		l.sweepReservation()
	}
	l.world.Lap(0)
	unsent, wasHeld := len(l.chain.unsent), l.hold.job != nil
	due := l.sendReady()
	// What a step sends may leave only at its end, and a held job's run can outlast the block of those attempts.
	// Nor is anything added to a chain that has just been aimed anew, and has yet to be sent.
	if wasHeld && len(l.chain.unsent) < unsent || due <= now || l.work() {
		due = now // to send its attempts, by a clock that has moved on
	}
	if l.jobs > 0 {
		due = min(due, now+sweepEvery)
	}
	due = min(due, l.hold.due(now), l.heavy.due(now))
	if j := l.reserved.job; j != nil && j.blockAt > now {
		due = min(due, j.blockAt)
	}
	return min(due, l.fetcher.Flush(), l.flushReports())
}

// work predicts jobs for one slice of time, and reports whether there were any.
func (l *Lane) work() bool {
	var spent time.Duration
	for spent < sliceFor {
		j := l.continueHold(&l.heavy.hold)
		if j == nil {
			if took := l.workOnBatch(); took > 0 {
				spent += took
				continue
			}
			j = l.nextJob()
		}
		if j == nil {
			break
		}
		spent += max(l.serve(j), time.Microsecond)
	}
	return spent > 0
}

// serve predicts a job, or has another core begin to. It returns the time that this took.
func (l *Lane) serve(j *job) time.Duration {
	if l.absorb(j); l.takesScout(j) {
		l.sendScout(j)
	} else if kept := l.keptRun(j); !j.Heavy || kept.Run != nil && kept.stands() {
		return l.predict(j, kept)
	} else {
		l.beginHeavyRun(j)
	}
	return l.world.Lap(0)
}

// nextJob returns the one to predict now, or nil.
func (l *Lane) nextJob() *job {
	l.repair()
	if j := l.continueHold(&l.hold); l.hold.job != nil {
		return j
	}
	for !l.isCongested() {
		j := l.reserved.due(l.clock.Now())
		if j == nil && !l.queue.Ready() {
			break
		} else if j == nil {
			j = l.dequeue(false)
		}
		needsHold := j.needsHold(l.clock.Now())
		if !l.takeTurn(j) || needsHold && !l.takeHold(j) {
			continue
		}
		l.returnCredit(j)
		return j
	}
	return nil
}

// IsEmpty reports whether the lane holds neither a job nor a key.
func (l *Lane) IsEmpty() bool { return l.jobs == 0 && !l.table.inUse.Load() }

// A Status says what the lane holds now.
type Status struct {
	Lane                         protocol.Lane // as the sequencers name it
	Queued, SetAside, Unfinished int           // transactions
	QueuedFor                    time.Duration // the work that those in the queue amount to
	Keys                         int           // that it has used since its table last rotated
}

// Status describes the lane.
func (l *Lane) Status() Status {
	s := Status{Lane: l.log.Lane, Queued: l.queue.Len(), Unfinished: l.chain.unfinished}
	s.Keys, _ = l.table.count()
	for _, c := range l.clients.byName {
		s.QueuedFor += time.Duration(c.queued) * c.cost
	}
	s.SetAside = l.jobs - s.Queued - s.Unfinished
	return s
}
