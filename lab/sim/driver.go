package sim

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	orphanAge, adoptEvery = 600 * ms, 200 * ms
	signatureTime         = 50 * time.Microsecond
	overQuota             = "over quota"
	inspectEvery          = 20 * ms
)

// A gateway drives the real txpool.Pool, as package submit does in production.
type gateway struct {
	*node
	pool   *txpool.Pool
	runner *dryrun.Runner
	codes  map[common.Hash][]byte
	head   protocol.Head
	booted time.Duration

	idle    []*txpool.Worker
	fetches int           // of witnesses, under way
	flushAt time.Duration // of the next flush that is planned, or 0

	holders []holder // by the index of the other gateway
	inbound []func() // each breaks a forward from another gateway

	arrivals   []time.Duration // within sheddingTime
	crowdedFor time.Duration   // more have been waiting than it has room for
}

func newGateway(w *world, i int) *gateway {
	g := new(gateway)
	g.node = w.newNode(fmt.Sprint("gateway-", i), g)
	g.connects = true
	return g
}

func (g *gateway) boot() {
	w := g.w
	*g = gateway{node: g.node, runner: dryrun.On(source{g}, chainID), codes: map[common.Hash][]byte{}, booted: w.now, holders: make([]holder, len(w.gateways))}
	config := txpool.Config{Name: g.name, ChainID: chainID, Seed: w.rand.Uint64(), Cores: w.cores, Waiting: w.waiting, Codes: codes{g}}
	if w.quotas {
		config.Admit = g.admit
	}
	g.pool = txpool.New(config, outside{g})
	for range w.cores {
		worker := txpool.NewWorker(chainID)
		worker.Interprets, g.idle = true, append(g.idle, worker)
	}
	g.flushWithin(0)
	g.every(inspectEvery, g.inspect)
	g.every(watchEvery, g.watchHolders)
	g.spawn(g.adoptOrphans)
	g.spawn(func() { g.followUpdates(config.Seed) })
	if hasMoves(w.report.Seed) {
		g.spawn(g.driveMoves)
	}
}

func (g *gateway) halt() {
	for _, breakCall := range g.inbound {
		breakCall()
	}
	c, marks := g.pool.Counts, g.w.report.Marks
	marks["pool withdraws a prediction"] += int(c.Withdrawals)
	marks["pool repairs an attempt"] += int(c.Repairs)
	marks["pool goes ahead on a guess"] += int(c.Guesses)
	marks["pool misses a block"] += int(c.Late)
	marks["pool retries a void attempt"] += int(c.Voids)
	marks["pool forwards a transaction"] += int(c.Forwards)
	marks["pool takes a lease"] += int(c.Leases)
	marks["pool adopts an orphan"] += int(c.Adopted)
	marks["pool loads a page"] += int(c.Loads)
}

// step must not be called in a process: see post.
func (g *gateway) step(event func()) {
	g.pool.Step(g.w.now-g.booted, event)
	g.startWorkers()
	g.flushWithin(g.w.between(0, ms/10))
}

// post has an event happen in a step of its own.
func (g *gateway) post(event func()) { g.after(0, func() { g.step(event) }) }

func (g *gateway) flushWithin(d time.Duration) {
	at := g.w.now + max(d, time.Microsecond)
	if g.flushAt != 0 && g.flushAt <= at {
		return
	}
	g.flushAt = at
	g.after(at-g.w.now, func() {
		if g.flushAt == at {
			g.flushAt = 0
			g.pool.Step(g.w.now-g.booted, nil)
			g.startWorkers()
			g.flushWithin(g.pool.Flush() - (g.w.now - g.booted))
		}
	})
}

func (g *gateway) startWorkers() {
	for len(g.idle) > 0 {
		task := g.pool.Work()
		if task == nil {
			return
		}
		worker := g.idle[len(g.idle)-1]
		g.idle = g.idle[:len(g.idle)-1]
		g.spawn(func() { g.work(worker, task) })
	}
}

// work runs a task, and keeps its core for as long as its gas takes.
func (g *gateway) work(worker *txpool.Worker, task *txpool.Task) {
	w, began := g.w, g.w.now
	worker.Run(task)
	if w.chance(w.mispredictions) && task.Mispredict(w.rand.Int()) {
		w.mark("fault: a prediction has a wrong value", g)
	}
	gas, checked := task.Gas()
	took := time.Duration(gas) * w.gasTime
	if checked {
		took += signatureTime
	}
	g.after(w.between(took*3/4, took*5/4), func() {
		if next := task.Next(); next != nil {
			w.mark("pool runs a chain of jobs on one core", g)
			g.spawn(func() { g.work(worker, next) })
		} else {
			g.idle = append(g.idle, worker)
		}
		g.step(func() { g.pool.Done(task, w.now-began) })
	})
}

// codes is a gateway's txpool.Codes.
type codes struct{ *gateway }

// Get suspends some runs as they call a contract, so that the pool steps between their reads.
func (c codes) Get(hash common.Hash) ([]byte, bool) {
	if c.w.running != nil && c.w.chance(0.2) {
		c.sleep(ms / 5)
	}
	code, ok := c.codes[hash]
	return code, ok
}

func (c codes) Add(hash common.Hash, code []byte) (evicted bool) {
	c.codes[hash] = code
	return false
}

// admit stands for a team's quota.
func (g *gateway) admit(string, *evm.Tx, *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
	if g.w.chance(0.03) {
		return nil, &protocol.Refusal{Message: overQuota, Retry: true}
	}
	charged := false
	return func(*entry.Outcome) {
		if charged {
			failf("%v charges one transaction twice", g)
		}
		charged = true
	}, nil
}

func (g *gateway) receive(r *txpool.Request) {
	g.arrivals = append(g.arrivals, g.w.now)
	g.pool.Prepare(r)
	g.step(func() { g.pool.Receive(r) })
}

// followUpdates loses some pages, and gives a wrong value now and then. No answer may depend on them.
func (g *gateway) followUpdates(seed uint64) {
	for after := (protocol.Cursor{}); ; g.sleep(g.w.between(0, 2*ms)) {
		request := &protocol.UpdatesRequest{Gateway: g.name, Seed: seed, After: after}
		page, _ := askLeader(g.node, func(s *sequencer, reply func(*protocol.UpdatesReply, status)) { s.updates(request, reply) })
		if after = page.Next; g.w.chance(g.w.weather.errors) {
			continue
		}
		var packed []byte
		for u := range entry.Updates(page.Updates) {
			if u.Settled && g.w.chance(g.w.mispredictions) {
				g.w.mark("fault: an update has a wrong value", g)
				u.Value[len(u.Value)-1]++
			}
			packed = u.Append(packed)
		}
		page.Updates = packed
		if heard := g.pool.Sift(page); heard != nil {
			g.post(func() { g.pool.Hear(heard) })
		}
	}
}

func (g *gateway) adoptOrphans() {
	request := &protocol.OrphansRequest{Gateway: g.name, AgeMs: uint32(orphanAge.Milliseconds())}
	for ; ; g.sleep(adoptEvery) {
		for _, e := range readLeader(g.node, func(m *order.Machine) []*entry.Entry { return m.Orphans(request).Entries }) {
			g.post(func() { g.pool.Adopt(e) })
		}
	}
}

// inspect demands that the pool is consistent, and that no more transactions wait in it than its operator allows.
func (g *gateway) inspect() {
	g.step(nil)
	if err := g.pool.Check(); err != nil {
		failf("%v: %v", g, err)
	}
	for len(g.arrivals) > 0 && g.w.now-g.arrivals[0] > sheddingTime {
		g.arrivals = g.arrivals[1:]
	}
	s, waiting := g.pool.Status(), 0
	for _, state := range [...]string{"queued", "awaiting_nonce", "awaiting_group", "in_line", "resting"} {
		waiting += s.InState[state]
	}
	// A transaction that is in the log can't be shed, and a small one counts for less than one of Waiting.
	if most := len(g.arrivals) + 3*g.w.waiting + len(g.w.log.unfinished); waiting <= most {
		g.crowdedFor = 0
	} else if g.crowdedFor += inspectEvery; g.crowdedFor > sheddingTime/4 {
		failf("%v has %d transactions waiting, though there is room for only %d: %v", g, waiting, most, s.InState)
	}
}

// checkEmpty lets time pass for a pool that has nothing to do, which must then hold nothing.
func (g *gateway) checkEmpty() {
	for idle := time.Duration(0); idle < 15*time.Second; idle += 100 * ms {
		g.pool.Step(g.w.now-g.booted+idle, nil)
		for task := g.pool.Work(); task != nil; task = g.pool.Work() {
			g.idle[0].Run(task)
			g.pool.Step(0, func() { g.pool.Done(task, 0) })
		}
	}
	if s, err := g.pool.Status(), g.pool.Check(); err != nil || s.Jobs+s.Backlog+s.Bytes+s.Keys+s.Leases > 0 {
		failf("%v is idle, but still holds %+v: %v", g, s, err)
	}
}
