// Package serial is the loop of a lane: it predicts the transactions of hot keys, each on top of those before.
//
// It takes the next offer from a fair queue, runs it on a private map, applies the writes to that map, and appends an
// attempt to its chain. For a key that it lacks it guesses, and goes on while the witness is fetched. Attempts are handed
// to a finish.Finisher in the order of the chain, each once its witnesses have come and its block has begun. One that waits for witnesses
// is passed by those that do not depend on it.
//
// Calls whose keys don't follow the values need no prediction, and the lane tells their gateways so (shape.go). The calls may be divided
// among several nodes, and among several loops of each (node.go).
//
// Under load, workers make the runs, and the loop only checks and appends them. See strand.go and worker.go.
//
// There is one way to recover. Whenever the map turns out to be wrong, because of a guess, a write from outside the lane or an attempt
// that was turned down, the change is passed on to the attempts that read it (use.go), and those run again (repair.go).
//
// No job stops the others for long. One that must go alone gets short holds (hold.go), and if it is saved and those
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
	"cmp"
	"reflect"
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
	// Reserve and Recall are the finisher's.
	Reserve(keys []entry.Key)
	Recall(keys []entry.Key)
	Report(gateway string, report *protocol.ReportRequest)
	// Lap returns how long the lane's core has worked since the last call. It has run so much gas meanwhile.
	Lap(gas uint64) time.Duration
	// Aside has another core do some work, which returns the gas that it has run.
	Aside(work func() (gas uint64), done func(took time.Duration))
}

// A Config describes one lane.
type Config struct {
	Name    string // of its node
	ChainID uint64
	Cache   *cache.Cache
	// Workers may be nil. The loop then makes every light run.
	Workers Workers
	// Interprets is predict.Runner's.
	Interprets bool
	// Mispredict, if set, may spoil what each run writes. That can cost time, but never a right answer.
	Mispredict func(*predict.Run)
	// Penalty, unless it is 0, replaces usualPenalty. With a small one, a test's few transactions become steady, and cease to be.
	Penalty int
}

// Counts are totals since the lane began.
type Counts struct {
	Offers, Finished, Returned, Repeated uint64 // Repeated ones are of jobs that it had already

	Runs             uint64 // on the loop, or heavy
	RunsAhead, Stood uint64 // on workers, and those of them that were of use
	Steady           uint64 // finished offers whose gateways were told that such calls may skip the lane
	Recalls          uint64 // times that it called the steady writers of a job's keys back to the lane
	Guesses          uint64 // attempts that entered the chain before their witnesses had come
	Passes           uint64 // attempts that were sent ahead of those
	Walks            uint64
	Reruns           uint64 // of the runs, those made in walks
	StepsAside       uint64 // waits outside the chain, for witnesses or code
	Listened         uint64 // waits for the value of a write from outside the map
	Holds            uint64 // times that the lane served one transaction alone
	Reservations     uint64 // times that it kept the keys of one transaction still
	Scouts           uint64 // runs that waited for each witness
	TurnedDown       uint64
	Late             uint64 // predictions that missed their block
	Voids            uint64
}

// Add adds another lane's.
func (c *Counts) Add(other Counts) {
	to, from := reflect.ValueOf(c).Elem(), reflect.ValueOf(other)
	for i := range to.NumField() {
		to.Field(i).SetUint(to.Field(i).Uint() + from.Field(i).Uint())
	}
}

// A Lane is not safe for concurrent use, but for Decode and Sift.
type Lane struct {
	Counts Counts
	// Waited estimates how long all jobs together have waited for each thing, before their attempts were sent.
	Waited [len(WaitNames)]time.Duration

	config  Config
	clock   *step.Clock
	world   World
	log     *predict.Log
	fetcher *fetch.Fetcher

	queue    fair.Queue[*job] // of the jobs whose turn it is with their senders
	senders  senders
	clients  clients
	jobs     int
	timed    []*job // those with deadlines, and until the next sweep some that have left
	hold     hold
	heavy    heavyHold
	reserved reservations
	gateways []*gateway
	barred   map[deployer]bool // from deploying, as the log last said. It bars only teams that exist, which bounds this
	// holdsHad counts those of the saved jobs that have been returned for a group. Otherwise one whose group pauses now and then would never get to its reservation.
	holdsHad lru.BasicLRU[common.Hash, int]

	shapes   shapes
	steering *steering

	table   table
	chain   chain
	ownEnds positions // of attempts whose writes are in their cells already, so that their updates are no news
	strands strands

	authorities authorities

	seat seat

	sweptAt, rotatedAt, sampledAt time.Duration
}

// New returns a lane with nothing to do.
func New(config Config, clock *step.Clock, world World) *Lane {
	l := &Lane{config: config, clock: clock, world: world, log: predict.NewLog(clock), barred: map[deployer]bool{}, authorities: authorities{}}
	l.fetcher = fetch.New(clock, l.log, config.Cache, world)
	l.seat.Node, l.seat.attempts = config.Name, map[protocol.Family]int32{}
	l.fetcher.OnWitness = l.witnessArrived
	l.senders.byTag, l.clients.byName = map[uint64]*sender{}, map[string]*client{}
	l.steering = new(steering)
	l.table.cache, l.table.steering = config.Cache, l.steering
	l.shapes.byID, l.shapes.penalty = map[uint64]*shape{}, cmp.Or(config.Penalty, usualPenalty)
	l.steering.penalty = int64(l.shapes.penalty)
	l.chain.core, l.chain.executor, l.chain.lead = l.newCore(), execute.New(config.ChainID), 3*leastLead
	l.chain.numbered = firstUnsent
	l.heavy.core, l.holdsHad = l.newCore(), lru.NewBasicLRU[common.Hash, int](mostReturned)
	l.startStrands()
	return l
}

// Flush predicts for a moment, sends what has gathered, and returns when the next step is due.
func (l *Lane) Flush() time.Duration {
	now := l.clock.Now()
	l.config.Cache.Advance(now, l.log.Usable)
	if now-l.sweptAt >= sweepEvery {
		l.sweptAt = now
		l.sampleWaits()
		l.sweepSenders()
		l.clients.sweep(now)
		l.sweepShapes()
		l.sweepSeat()
		l.sweepCells()
		l.chain.sweep()
		l.checkOnParticipants()
		l.sweepDeadlines()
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
	return min(due, l.aloneDue(), l.fetcher.Flush(), l.flushReports())
}

// work commits the workers' runs and predicts jobs, for one slice of time, and gives the workers more. It reports whether another step is due at once.
func (l *Lane) work() bool {
	var spent time.Duration
	for spent < sliceFor {
		took := l.workOnce(spent)
		if took == 0 {
			break
		}
		spent += took
	}
	return l.dispatch(spent) || spent > 0
}

// workOnce does the next thing that the loop can't leave to a worker, and returns the time that this took, or 0 if there is none.
func (l *Lane) workOnce(spent time.Duration) time.Duration {
	if l.strands.returned.Len() > 0 {
		return max(l.commitTrain(l.strands.returned.Pop()), time.Microsecond)
	}
	l.repair()
	if took := l.workAlone(); took > 0 || l.isHolding() || l.isCongested() || !l.queue.Ready() || l.needsWorkers(spent) {
		return took
	}
	j := l.dequeue(false)
	if l.awaitsHold(j) || !l.takeTurn(j) || l.awaitsWrite(j) {
		return time.Nanosecond
	}
	l.returnCredit(j)
	l.absorb(j)
	return max(l.predict(j), time.Microsecond)
}

// IsEmpty reports whether the lane holds neither a job nor a key.
func (l *Lane) IsEmpty() bool { return l.jobs == 0 && !l.table.inUse.Load() }

// HasKeys reports whether Sift may find anything. Any goroutine may call it.
func (l *Lane) HasKeys() bool { return l.table.inUse.Load() }

// A Status says what the lane holds now.
type Status struct {
	Lane                         protocol.Lane // as the sequencers name it
	Queued, SetAside, Unfinished int           // transactions
	QueuedFor                    time.Duration // the work that those in the queue amount to
	Keys                         int           // that it has used since its table last rotated
}

// Add adds what another of the node's loops holds.
func (s *Status) Add(other Status) {
	s.Queued, s.SetAside, s.Unfinished = s.Queued+other.Queued, s.SetAside+other.SetAside, s.Unfinished+other.Unfinished
	s.QueuedFor, s.Keys = max(s.QueuedFor, other.QueuedFor), s.Keys+other.Keys
	if other.Lane.Term > s.Lane.Term {
		s.Lane = other.Lane
	}
}

// Status describes the lane.
func (l *Lane) Status() Status {
	s := Status{Lane: l.log.Lane, Unfinished: l.chain.unfinished}
	s.Keys, _ = l.table.count()
	for _, c := range l.clients.byName {
		s.Queued += c.queued
		s.QueuedFor += time.Duration(c.queued) * c.cost
	}
	s.SetAside = l.jobs - s.Queued - s.Unfinished
	return s
}
