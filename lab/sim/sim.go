// Package sim runs a whole network in one thread, on a fake clock, network and
// disk, so that a seed replays a run exactly.
//
// The cores are the real ones: txpool, serial, finish, ahead, consensus, raftlog, order, schedule,
// execute, evm, dryrun and store. What drives them with goroutines and sockets in production
// is replaced here; docs/testing.md says what that leaves out.
//
// The seed chooses the network's shape, its transactions and its faults. A run
// then heals everything, demands progress, and checks all that was logged, told
// and stored against plain go-ethereum.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

const (
	chainID = 1337
	// Clients send, and faults strike, for this long.
	busyTime = 5 * time.Second
	// After that the network has this long to finish everything.
	healingTime = 20 * time.Second
	// A gateway must have refused by this age what it has no room for.
	sheddingTime = 1200 * ms
	stuckAfter   = 3 * time.Minute

	ms = time.Millisecond
)

var silentLog = slog.New(slog.DiscardHandler)

// A Report is the result of one seed.
type Report struct {
	Seed uint64
	Err  error // the first broken promise, or a crash
	// Marks counts how often each rare thing happened.
	Marks map[string]int
	// Depth is the longest chain of recomputation.
	Depth int
	// Fingerprint covers the time of every event and the whole log. A replay has the same.
	Fingerprint uint64
}

// Run simulates one seed. If trace is not nil, it gets a line for every mark.
func Run(seed uint64, trace io.Writer) Report { return newWorld(seed, trace).run() }

func (w *world) run() Report {
	// A loop inside one step never lets the fake clock move, so only a real one can see it.
	defer time.AfterFunc(stuckAfter, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d has not ended in %v", w.report.Seed, stuckAfter))
	}).Stop()
	w.report.Err = catch(func() {
		w.play()
		w.check()
	})
	w.close()
	w.report.Fingerprint = w.fingerprint.Sum64()
	return w.report
}

// A world is one run.
type world struct {
	clock
	rand        *rand.Rand
	trace       io.Writer
	report      Report
	fingerprint *xxhash.Digest

	scenario     scenario
	moves        bool    // an operator moves contracts
	prunes       bool    // finishers then take some stored results alone, so no machine computes wrongly
	pledges      bool    // the sequencers have notaries
	notariesLate float64 // the chance that one answers a search too late
	script       func()  // if set, it plans the traffic and the faults in place of the seed
	file         *cluster.File
	weather      weather
	wrong        miscomputing
	severed      map[[2]*node]int // links that lose all that the first sends to the second
	stopped      *entry.Group     // by an outage
	inOrder      bool             // a gateway's messages keep their order, unless they are late
	followEvery  time.Duration    // how often hosts read the log
	hostsLag     bool             // they do not hurry for those who wait, so much is in flight
	amnesia      float64          // how often a host answers from its disk what it still has in memory

	// Each gateway's, and lane's:
	shards, cores  int           // of each gateway; of each shard
	gasTime        time.Duration // for each unit of gas
	hostGasTime    time.Duration // unless it is 0, the same for hosts, however slow
	waiting        int           // as in txpool.Config
	quotas         bool          // some transactions are refused before their first attempt
	mispredictions float64       // how many runs get a value wrong
	penalty        int           // as in serial.Config
	laneLoops      int

	nodes       []*node // all that can fail
	sequencers  []*sequencer
	groups      [][]*host
	gateways    []*gateway
	predictors  []*predictor // the gateways, and then the lane nodes
	forerunners []*forerunner
	clients     clients
	executors   []*execute.Executor // idle ones
	// The executors share no traces with other seeds, since whether a run can be recorded depends on what has been compiled.
	traces *compiled.Cache

	wrongNotes map[entry.Position]bool // for each settlement that a host has compared

	log        ledger
	history    history
	longestRun time.Duration // on a predictor
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, fingerprint: xxhash.New(),
		report: Report{Seed: seed, Marks: map[string]int{}}, scenario: scenarioOf(seed), moves: hasMoves(seed), prunes: seed%3 == 0,
	}
	w.file = &cluster.File{ChainID: chainID, Groups: 2 + w.rand.IntN(4), Genesis: genesis()}
	w.file.Anonymous = &cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: cluster.Unlimited}
	w.log, w.severed = newLedger(w.file.Groups), map[[2]*node]int{}
	w.wrongNotes = map[entry.Position]bool{}
	w.followEvery, w.amnesia = pick(w, []time.Duration{10 * ms, 50 * ms, 50 * ms}), pick(w, []float64{0, 1})
	w.hostsLag, w.inOrder = w.chance(0.4), w.chance(0.8)
	w.traces = compiled.NewCache()
	w.laneLoops = max(int(seed%7)-3, 1)
	w.shards, w.penalty = 1+int(seed%3), []int{0, 1, 1, 4, 32}[seed%5]
	w.cores, w.gasTime = 1+w.rand.IntN(4), pick(w, []time.Duration{2, 10, 20, 100})*time.Nanosecond
	w.waiting, w.quotas = pick(w, []int{2, 20, 100_000}), w.chance(0.2)
	if hasStampede(seed) {
		w.cores, w.gasTime, w.waiting = 4, 10*time.Nanosecond, 100_000
	}
	w.mispredictions = pick(w, []float64{0, 0, 0.02, 0.2})
	for i := range pick(w, []int{3, 3, 5}) {
		w.sequencers = append(w.sequencers, newSequencer(w, uint64(i+1)))
	}
	replicas := 1 + w.rand.IntN(3)
	w.groups = make([][]*host, w.file.Groups)
	for g := range w.groups {
		for i := range replicas {
			w.groups[g] = append(w.groups[g], newHost(w, entry.Group(g), i))
		}
	}
	for i := range 1 + w.rand.IntN(4) {
		w.gateways = append(w.gateways, newGateway(w, i))
	}
	for i := range pick(w, []int{0, 1, 2, 3}) {
		w.newPredictor(fmt.Sprint("lane-", i))
	}
	for range pick(w, []int{0, 1, 2, 2, 3, 3}) {
		w.newForerunner()
	}
	return w
}

// play runs the clients and the faults, and then the healed network until it has finished.
func (w *world) play() {
	w.note("network", "gateways", len(w.gateways), "lane nodes", len(w.predictors)-len(w.gateways), "cores", w.cores, "gas", w.gasTime, "waiting", w.waiting, "mispredictions", w.mispredictions, "hosts lag", w.hostsLag, "in order", w.inOrder)
	for _, n := range w.nodes {
		n.start()
	}
	w.clients.start(w)
	if w.script != nil {
		w.script()
	} else {
		w.planFaults()
		w.clients.planTraffic()
		w.planMoves()
	}
	w.runUntil(busyTime)
	w.heal()
	for healed := w.now; w.unfinished() != ""; { // a script's faults may outlast busyTime
		if w.now >= healed+healingTime {
			failf("no progress: %v after the last fault, %s", healingTime, w.unfinished())
		}
		w.runUntil(w.now + 50*ms)
	}
}

func (w *world) close() {
	for _, n := range w.nodes {
		n.crash()
	}
	if w.clients.node != nil {
		w.clients.crash()
	}
}

// mark notes that something rare has happened.
func (w *world) mark(what string, details ...any) {
	w.report.Marks[what]++
	w.note(what, details...)
}

// note adds a line to the trace.
func (w *world) note(what string, details ...any) {
	if w.trace != nil {
		fmt.Fprintln(w.trace, append([]any{fmt.Sprintf("%10.4f %s", w.now.Seconds(), what)}, details...)...)
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, among []T) T { return among[w.rand.IntN(len(among))] }

// A failure is the panic that ends a run.
type failure struct{ error }

func failf(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// catch turns a failure, or a crash of the code under test, into an error.
func catch(f func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil, killed:
		case failure:
			err = r.error
		default:
			err = fmt.Errorf("panic: %v\n%s", r, debug.Stack())
		}
	}()
	f()
	return nil
}
