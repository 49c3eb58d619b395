// Package sim runs a whole network in one thread, on a fake clock, network and
// disk, so that a seed replays a run exactly.
//
// The cores are the real ones: consensus, raftlog, order, schedule, execute,
// evm, dryrun and store. The sequencers, hosts and gateways that drive them are
// this package's own small models of those roles; docs/simulation.md says what
// that leaves out.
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

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

const (
	chainID = 1337
	// Clients send, and faults strike, for this long.
	busyTime = 5 * time.Second
	// After that the network has this long to finish everything.
	healingTime = 20 * time.Second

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
func Run(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	defer w.close()
	w.report.Err = catch(func() {
		w.play()
		w.check()
	})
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

	file        *cluster.File
	weather     weather
	followEvery time.Duration // how far hosts lag, and so how much is in flight
	amnesia     float64       // how often a host answers from its disk what it still has in memory
	nodes       []*node       // all that can fail
	sequencers  []*sequencer
	groups      [][]*host
	gateways    []*gateway
	clients     clients
	executors   []*execute.Executor // idle ones

	log     ledger
	history history
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, fingerprint: xxhash.New(),
		report: Report{Seed: seed, Marks: map[string]int{}},
	}
	w.file = &cluster.File{ChainID: chainID, Groups: 2 + w.rand.IntN(4), Genesis: genesis()}
	w.log.placements = []*placement.Map{placement.New(w.file.Groups)}
	w.log.notes = map[entry.Position]note{}
	w.followEvery, w.amnesia = pick(w, []time.Duration{10 * ms, 10 * ms, 50 * ms}), pick(w, []float64{0, 1})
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
	for i := range 1 + w.rand.IntN(3) {
		w.gateways = append(w.gateways, newGateway(w, i))
	}
	return w
}

// play runs the clients and the faults, and then the healed network until it has finished.
func (w *world) play() {
	for _, n := range w.nodes {
		n.start()
	}
	w.planFaults()
	w.clients.start(w)
	w.planMoves()
	w.runUntil(busyTime)
	w.heal()
	for w.unfinished() != "" {
		if w.now >= busyTime+healingTime {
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
