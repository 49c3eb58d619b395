package sim

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/evm"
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
	inspectEvery          = 20 * ms
)

// A gateway drives the real txpool.Pool, as package submit does in production. Its node has a standby lane too.
type gateway struct {
	*predictor
	loop   *loop
	pool   *txpool.Pool
	runner *dryrun.Runner

	idle      []*txpool.Worker
	inlineGas uint64 // as much of its finisher's as has been charged

	arrivals   []time.Duration // within sheddingTime
	crowdedFor time.Duration   // more have been waiting than it has room for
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
	g.loop = newLoop(g.node, g.flush)
	config := txpool.Config{Name: g.name, ChainID: chainID, Seed: w.rand.Uint64(), Cache: g.cache, Cores: w.cores, Waiting: w.waiting}
	if w.quotas {
		config.Admit, config.Charged = g.admit, g.payer
	}
	g.pool = txpool.New(config, &g.loop.clock, gatewayWorld{remote{g.predictor, g.loop}})
	for range w.cores {
		worker := txpool.NewWorker(chainID, g.cache)
		worker.Interprets = true
		g.idle = append(g.idle, worker)
	}
	g.every(inspectEvery, g.inspect)
	g.spawn(g.adoptOrphans)
	if w.moves {
		g.spawn(g.driveMoves)
	}
}

func (g *gateway) flush() time.Duration {
	g.loop.chargeRepairs(&g.inlineGas, g.pool.Counts().Finisher)
	return g.pool.Flush()
}

func (g *gateway) addMarks() {
	c, marks := g.pool.Counts(), g.w.report.Marks
	marks["pool misses a block"] += int(c.Late)
	marks["pool retries a void attempt"] += int(c.Voids)
	marks["pool offers a transaction"] += int(c.Offers)
	marks["pool adopts an orphan"] += int(c.Adopted)
	marks["pool brakes for a group that lags"] += int(c.Brakes)
	marks["pool loads a page"] += int(c.Pages)
	marks["pool times out"] += int(c.TimeOuts + c.Reoffered)
	g.w.addFinisherMarks(c.Finisher)
}

// gatewayWorld is the txpool.World of a gateway.
type gatewayWorld struct{ remote }

// Work keeps a core for as long as the tasks' gas takes.
func (o gatewayWorld) Work(tasks []*txpool.Task, done func()) {
	w, g := o.w, o.gateway
	if len(g.idle) == 0 {
		failf("%v uses more cores than it has", g)
	}
	worker := g.idle[len(g.idle)-1]
	g.idle = g.idle[:len(g.idle)-1]
	o.loop.charge(time.Duration(len(tasks)) * eventTime)
	o.background(func() {
		for _, t := range tasks {
			began := w.now
			worker.Do(t)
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
		g.idle = append(g.idle, worker)
		done()
	})
}

func (g *gateway) report(report *protocol.ReportRequest) {
	g.loop.post(func() {
		g.loop.charge(time.Duration(len(report.Finished)+len(report.Returned)) * eventTime)
		g.pool.Report(report)
	})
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

// payer has the keyless quota, which may not deploy, pay for some submissions. So two gateways may name different payers for one transaction.
// admit refuses no deployment, so it is left to the log's rule to stop them.
func (g *gateway) payer(string, *evm.Tx) protocol.Payer {
	return protocol.Payer{Team: pick(g.w, []string{"", cluster.Anonymous})}
}

func (g *gateway) receive(r *txpool.Request) {
	g.arrivals = append(g.arrivals, g.w.now)
	g.loop.post(func() { g.pool.Receive(r) })
}

func (g *gateway) adoptOrphans() {
	request := &protocol.OrphansRequest{Gateway: g.name, AgeMs: uint32(orphanAge.Milliseconds())}
	for ; ; g.sleep(adoptEvery) {
		if orphans := readLeader(g.node, func(m *order.Machine) *protocol.OrphansReply { return m.Orphans(request) }); len(orphans.Entries) > 0 {
			g.loop.post(func() { g.pool.AdoptAll(orphans) })
		}
	}
}

// inspect demands that the pool is consistent, and that no more transactions wait in it than its operator allows.
func (g *gateway) inspect() {
	if err := g.pool.Check(); err != nil {
		failf("%v: %v", g, err)
	}
	for len(g.arrivals) > 0 && g.w.now-g.arrivals[0] > sheddingTime {
		g.arrivals = g.arrivals[1:]
	}
	s, waiting := g.pool.Status(), 0
	for _, state := range [...]string{"core", "nonce", "group", "hosts", "credit", "retry"} {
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
	g.loop.idle()
	if s, err := g.pool.Status(), g.pool.Check(); err != nil || s.Jobs+s.Backlog+s.Bytes > 0 {
		failf("%v is idle, but still holds %+v: %v", g, s, err)
	}
}
