package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	orphanAge, adoptEvery = 600 * ms, 200 * ms
	signatureTime         = 50 * time.Microsecond
	overQuota             = "over quota"
	spentClient           = "spent" // has no quota left
	inspectEvery          = 20 * ms
)

// A gateway drives the real txpool.Pool, as package submit does in production. Its node has a standby lane too.
type gateway struct {
	*predictor
	shards []*shard
	pools  txpool.Shards // those of the shards
	runner *dryrun.Runner

	handOvers  int             // on their way between shards
	arrivals   []time.Duration // within sheddingTime
	crowdedFor time.Duration   // more have been waiting than it has room for
}

// A shard is one of a gateway's pools, with its loop and its cores.
type shard struct {
	loop *loop
	pool *txpool.Pool
	idle []*draft.Worker
}

func newGateway(w *world, i int) *gateway {
	g := &gateway{predictor: w.newPredictor(fmt.Sprint("gateway-", i))}
	g.predictor.gateway = g
	return g
}

// begin is the gateway's part of its node's boot.
func (g *gateway) begin() {
	w := g.w
	*g = gateway{predictor: g.predictor, runner: dryrun.On(source{g.predictor}, chainID)}
	config := txpool.Config{Name: g.name, ChainID: chainID, Cache: g.cache, Cores: w.cores, Waiting: w.waiting, Admit: g.admit}
	if w.quotas {
		config.Charged = g.payer
	}
	for range w.shards {
		s := new(shard)
		s.loop = newLoop(g.node, s.flush)
		config.Seed, config.Post = w.rand.Uint64(), func(event func()) {
			w.mark("pool hands work to another shard")
			g.handOvers++
			s.loop.post(func() {
				g.handOvers--
				event()
			})
		}
		s.pool = txpool.New(config, &s.loop.clock, gatewayWorld{remote{g.predictor, s.loop}, s})
		for range w.cores {
			worker := draft.NewWorker(chainID, g.cache)
			worker.Interprets = true
			s.idle = append(s.idle, worker)
		}
		g.shards, g.pools = append(g.shards, s), append(g.pools, s.pool)
	}
	txpool.Join(g.pools...)
	g.every(inspectEvery, g.inspect)
	g.spawn(g.adoptOrphans)
	w.clients.repeatWithoutQuota(g)
	if w.moves {
		g.spawn(g.driveMoves)
	}
}

func (s *shard) flush() time.Duration { return s.pool.Flush() }

func (g *gateway) postToAll(event func(*shard)) {
	for _, s := range g.shards {
		s.loop.post(func() { event(s) })
	}
}

func (g *gateway) hear(updates []byte) {
	news := txpool.NewsOf(updates)
	g.postToAll(func(s *shard) { s.pool.Hear(news) })
}

func (g *gateway) status() (sum txpool.Status) {
	for _, pool := range g.pools {
		sum.Add(pool.Status())
	}
	return sum
}

func (g *gateway) counts() (sum txpool.Counts) {
	for _, pool := range g.pools {
		sum.Add(pool.Counts())
	}
	return sum
}

// isAtWork reports whether a shard has a job or a busy core, or is about to be handed something.
func (g *gateway) isAtWork() bool {
	return g.status().Jobs > 0 || g.handOvers > 0 || slices.ContainsFunc(g.shards, func(s *shard) bool { return len(s.idle) < g.w.cores })
}

func (g *gateway) addMarks() {
	c, marks := g.counts(), g.w.report.Marks
	marks["pool misses a block"] += int(c.Late)
	marks["pool retries a void attempt"] += int(c.Voids)
	marks["pool offers a transaction"] += int(c.Offers)
	marks["pool skips the lane"] += int(c.Skipped)
	marks["pool submits ahead of a nonce"] += int(c.Ahead - c.TooSoon)
	marks["pool submits too soon"] += int(c.TooSoon)
	marks["pool has a steady call void"] += int(c.SteadyVoids)
	marks["pool keeps a chain at its gateway"] += int(c.Stayed)
	marks["pool has a result from the gateway of the original"] += int(c.Joined)
	marks["pool adopts an orphan"] += int(c.Adopted)
	marks["pool brakes for a group that lags"] += int(c.Brakes)
	marks["pool loads a page"] += int(c.Pages)
	marks["pool times out"] += int(c.TimeOuts + c.Reoffered)
	g.w.addFinisherMarks(c.Finisher)
}

// gatewayWorld is the txpool.World of a gateway.
type gatewayWorld struct {
	remote
	shard *shard
}

// Work keeps a core for as long as the tasks' gas takes.
func (o gatewayWorld) Work(tasks []*draft.Task, done func()) {
	w, s := o.w, o.shard
	if len(s.idle) == 0 {
		failf("%v uses more cores than it has", o.gateway)
	}
	worker := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	o.loop.charge(time.Duration(len(tasks)) * eventTime)
	o.background(func() {
		for _, t := range tasks {
			began := w.now
			o.doTask(worker, t)
			o.mispredict(t.Run())
			gas, checked := t.Gas()
			took := w.timeOf(gas)
			if checked {
				took += signatureTime
			}
			o.spend(took)
			t.Took = w.now - began
		}
	}, func() {
		s.idle = append(s.idle, worker)
		done()
	})
}

func (g *gateway) report(report *protocol.ReportRequest) {
	g.postToAll(func(s *shard) {
		s.loop.charge(time.Duration(len(report.Finished)+len(report.Returned)) * eventTime)
		s.pool.Report(report)
	})
}

// TellBacklog loses and repeats news, as the weather has it.
func (o gatewayWorld) TellBacklog(name string, news *protocol.BacklogNews) {
	w := o.w
	for _, to := range w.gateways {
		if to == o.gateway || name != "" && name != to.name {
			continue
		}
		send := func() {
			o.send(to.node, func() { to.postToAll(func(s *shard) { s.pool.HearBacklog(news) }) })
		}
		if !w.chance(w.weather.errors) {
			o.loop.later(send)
		}
		if w.chance(w.weather.duplication) {
			o.after(w.between(0, longestDelay), send)
		}
	}
}

// admit stands for a team's quota.
func (g *gateway) admit(client string, _ *evm.Tx, _ *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
	if client == spentClient || g.w.quotas && g.w.chance(0.03) {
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

// payer has the keyless quota, which may not deploy, pay for some submissions. So two gateways may name different payers for one transaction.
// admit refuses no deployment, so it is left to the log's rule to stop them.
func (g *gateway) payer(string, *evm.Tx) protocol.Payer {
	return protocol.Payer{Team: pick(g.w, []string{"", cluster.Anonymous})}
}

func (g *gateway) receive(r *txpool.Request) (abandon func()) {
	g.arrivals = append(g.arrivals, g.w.now)
	home := g.shards[g.pools.Home(r.Tx.Hash)]
	home.loop.post(func() { home.pool.Receive(r) })
	return func() { home.loop.post(func() { home.pool.Abandon(r, context.Canceled) }) }
}

func (g *gateway) adoptOrphans() {
	request := &protocol.OrphansRequest{Gateway: g.name, AgeMs: uint32(orphanAge.Milliseconds())}
	for ; ; g.sleep(adoptEvery) {
		if orphans := readLeader(g.node, func(m *order.Machine) *protocol.OrphansReply { return m.Orphans(request) }); len(orphans.Entries) > 0 {
			g.postToAll(func(s *shard) { s.pool.AdoptAll(orphans) })
		}
	}
}

// inspect demands that the pool is consistent, and that no more transactions wait in it than its operator allows.
func (g *gateway) inspect() {
	g.checkPools()
	for len(g.arrivals) > 0 && g.w.now-g.arrivals[0] > sheddingTime {
		g.arrivals = g.arrivals[1:]
	}
	s, waiting := g.status(), 0
	for _, state := range [...]string{"core", "nonce", "group", "hosts", "credit", "retry"} {
		waiting += s.InState[state]
	}
	// A transaction that is in the log can't be shed, and a small one counts for less than one of Waiting.
	if most := len(g.arrivals) + 3*(g.w.waiting+len(g.shards)-1) + len(g.w.log.unfinished); waiting <= most {
		g.crowdedFor = 0
	} else if g.crowdedFor += inspectEvery; g.crowdedFor > sheddingTime/4 {
		failf("%v has %d transactions waiting, though there is room for only %d: %v", g, waiting, most, s.InState)
	}
}

// checkEmpty lets time pass for a pool that has nothing to do, which must then hold nothing.
func (g *gateway) checkEmpty() {
	for _, s := range g.shards {
		s.loop.idle()
	}
	g.checkPools()
	if s := g.status(); s.Jobs+s.Backlog+s.Bytes > 0 {
		failf("%v is idle, but still holds %+v", g, s)
	}
}

func (g *gateway) checkPools() {
	for _, pool := range g.pools {
		if err := pool.Check(); err != nil {
			failf("%v: %v", g, err)
		}
	}
}
