package submit

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
)

const (
	keptTimelines = 1 << 16

	// Waits are counted in buckets from a quarter of a millisecond to about four
	// minutes, each 19% wider than the one before.
	shortestWaitMs = 0.25
	bucketsToTwice = 4
	waitBuckets    = 80
)

// stats tells operators what the pool is doing.
type stats struct {
	pipeline *Pipeline
	waits    [waitBuckets]atomic.Uint64

	steps    [2][len(stepNames)]prometheus.Observer // of those that it submitted itself, and of the lane's
	total    prometheus.Observer
	ordinary prometheus.Observer
}

// timelines has those of a shard's latest transactions, in a ring. They are rarely asked for.
type timelines struct {
	ring      []timeline
	lastBytes [keptTimelines]byte // of their hashes, so that a search takes the loop only microseconds
	added     int
}

type timeline struct {
	hash common.Hash
	txpool.Timeline
}

func (all *timelines) add(hash common.Hash, t *txpool.Timeline) {
	if len(all.ring) < keptTimelines {
		all.ring = append(all.ring, timeline{})
	}
	i := all.added % keptTimelines
	all.ring[i], all.lastBytes[i], all.added = timeline{hash, *t}, hash[common.HashLength-1], all.added+1
}

func (all *timelines) find(hash common.Hash) (txpool.Timeline, bool) {
	for i := 0; ; i++ {
		skipped := bytes.IndexByte(all.lastBytes[i:len(all.ring)], hash[common.HashLength-1])
		if skipped < 0 {
			return txpool.Timeline{}, false
		}
		if i += skipped; all.ring[i].hash == hash {
			return all.ring[i].Timeline, true
		}
	}
}

func newStats(p *Pipeline) *stats {
	buckets := prometheus.ExponentialBuckets(0.00025, 2, 18)
	steps := p.env.Metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "weft_gateway_step_seconds", Help: "Where transactions' time goes; total is from a client's arrival to its outcome.",
		Buckets: buckets,
	}, []string{"step", "route"})
	s := &stats{pipeline: p, total: steps.WithLabelValues("total", "any")}
	s.ordinary = p.env.Metrics.NewHistogram(prometheus.HistogramOpts{
		Name: "weft_gateway_ordinary_seconds", Help: "From its nonce's turn to its outcome, for a light transaction that has not waited for its quota.", Buckets: buckets,
	})
	for i, name := range stepNames {
		s.steps[0][i], s.steps[1][i] = steps.WithLabelValues(name, "direct"), steps.WithLabelValues(name, "lane")
	}
	return s
}

// stepNames follow each other, but for the last: that is the part of the first until the transaction last stopped waiting for an earlier nonce.
var stepNames = [...]string{"prepare", "predict", "hold", "order", "execute", "nonce"}

// stepsOf returns how long each of stepNames took.
func stepsOf(t *txpool.Timeline) [len(stepNames)]time.Duration {
	return [...]time.Duration{t.Prepared, t.Predicted - t.Prepared, t.Submitted - t.Predicted, t.Placed - t.Submitted, t.Ended - t.Placed, t.InTurn}
}

// answered takes a client's wait for its receipt.
func (s *stats) answered(wait time.Duration) {
	s.total.Observe(wait.Seconds())
	s.waits[min(int(math.Ceil(bucketsToTwice*math.Log2(max(1, wait.Seconds()*1000/shortestWaitMs)))), waitBuckets-1)].Add(1)
}

func (s *stats) ended(t *txpool.Timeline) {
	observers := &s.steps[0]
	if t.InLane {
		observers = &s.steps[1]
	}
	for i, took := range stepsOf(t) {
		observers[i].Observe(took.Seconds())
	}
	if t.IsOrdinary {
		s.ordinary.Observe((t.Ended - t.InTurn).Seconds())
	}
}

func (s *stats) describeSteps(_ context.Context, request *protocol.FindRequest) (*protocol.TimelineReply, error) {
	reply := new(protocol.TimelineReply)
	var t txpool.Timeline
	var hasEnded bool
	s.pipeline.askAll(func(shard *shard) {
		if !hasEnded {
			t, hasEnded = shard.timelines.find(request.Hash)
			reply.Wait = cmp.Or(reply.Wait, shard.pool.WaitOf(request.Hash))
		}
	})
	if !hasEnded {
		return reply, nil
	}
	reply.Wait = nil // that of a resend
	var last time.Duration
	step := func(name string, end time.Duration) {
		if end > last {
			reply.Steps = append(reply.Steps, protocol.Step{Name: name, Micros: (end - last).Microseconds()})
			last = end
		}
	}
	step("wait for a nonce", t.InTurn)
	step("wait for a group", t.Unparked)
	if t.Attempts > 1 {
		step("void attempts, then predict", t.Predicted)
	} else if t.InLane {
		step("find its keys", t.Prepared)
		step("predict, in the lane", t.Predicted)
	}
	step("predict", t.Predicted)
	step("wait outside the log", t.Submitted)
	step("order", t.Placed)
	step("execute", t.Ended)
	return reply, nil
}

func (s *stats) describe(health *protocol.HealthReply) {
	status, _ := s.pipeline.Status()
	health.InFlight, health.States, health.Waiting = status.Jobs, status.InState, status.Waiting
	if status.HeldByLog > 0 {
		health.States["core"] -= status.HeldByLog
		health.States["log"] += status.HeldByLog
	}
	health.Backlog, health.HeldUp = status.Backlog, s.pipeline.heldUp()
	for i := range s.waits {
		health.Waits = append(health.Waits, protocol.Bucket{UpToMs: shortestWaitMs * math.Exp2(float64(i)/bucketsToTwice), Count: s.waits[i].Load()})
	}
}

func (s *stats) export(f promauto.Factory) {
	counter := func(name, help string, labels prometheus.Labels, count func(*txpool.Counts) uint64) {
		f.NewCounterFunc(prometheus.CounterOpts{Name: "weft_gateway_" + name + "_total", Help: help, ConstLabels: labels}, func() float64 {
			_, counts := s.pipeline.Status()
			return float64(count(&counts))
		})
	}
	type counts = txpool.Counts
	for result, count := range map[string]func(*counts) uint64{
		"committed": func(c *counts) uint64 { return c.Committed },
		"reverted":  func(c *counts) uint64 { return c.Reverted },
		"refused":   func(c *counts) uint64 { return c.Refused },
		"unknown":   func(c *counts) uint64 { return c.Unknown },
	} {
		counter("transactions", "Clients' transactions that this gateway has answered.", prometheus.Labels{"result": result}, count)
	}
	counter("evm_runs", "Runs of the EVM for transactions.", nil, func(c *counts) uint64 { return c.Runs + c.Finisher.Runs })
	counter("round_trips", "Transactions' waits for the network, one after another.", nil, func(c *counts) uint64 { return c.RoundTrips })
	counter("voids", "Attempts that turned out void.", nil, func(c *counts) uint64 { return c.Voids })
	for _, m := range finish.Metrics {
		counter(m.Name, m.Help, nil, func(c *counts) uint64 { return m.Of(&c.Finisher) })
	}
	counter("time_outs", "Waits for an update, a settlement or the lane that were given up. Without faults there should be none.", nil,
		func(c *counts) uint64 { return c.TimeOuts + c.Reoffered + c.Finisher.TimeOuts })
	counter("late", "Predictions that missed their block.", nil, func(c *counts) uint64 { return c.Late })
	counter("offers", "Transactions sent to the lane.", nil, func(c *counts) uint64 { return c.Offers })
	counter("own_chain_offers", "Those of the offers that stayed at this gateway, since only their senders' nonces chained them.", nil, func(c *counts) uint64 { return c.Stayed })
	counter("ahead", "Steady calls that were submitted while their senders' earlier nonces were still on their way.", nil, func(c *counts) uint64 { return c.Ahead })
	counter("too_soon", "Those of them that came before those nonces, and were turned down.", nil, func(c *counts) uint64 { return c.TooSoon })
	counter("steady", "Attempts on hot keys that skipped the lane, since their calls were steady.", nil, func(c *counts) uint64 { return c.Skipped })
	counter("steady_voids", "Steady calls' attempts that skipped the lane and were void.", nil, func(c *counts) uint64 { return c.SteadyVoids })
	counter("returned", "Transactions that the lane has sent back.", nil, func(c *counts) uint64 { return c.Returned })
	counter("brakes", "Times that a transaction was held back because a group lagged.", nil, func(c *counts) uint64 { return c.Brakes })
	counter("joined", "Resends that got their results from the gateway that had the original.", nil, func(c *counts) uint64 { return c.Joined })
	counter("adopted", "Orphans taken over.", nil, func(c *counts) uint64 { return c.Adopted })
	counter("bulk_pages", "Pages of a contract's state that were fetched in bulk.", nil, func(c *counts) uint64 { return c.Pages })
	forwarder := s.pipeline.forwarder
	counter("forwarded", "Sends that this gateway has passed to another, since it was short of cores.", nil, func(*counts) uint64 { return forwarder.Forwarded.Load() })
	counter("taken_back", "Those of them that the other gave no answer to.", nil, func(*counts) uint64 { return forwarder.TakenBack.Load() })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_gateway_core_wait_seconds", Help: "How long new transactions have lately waited for a core, up to 0.04."}, func() float64 {
		return forwarder.Wait().Seconds()
	})
	f.NewCounterFunc(prometheus.CounterOpts{Name: "weft_gateway_busy_seconds_total", Help: "Time for which the pool's loops have worked, on average."}, func() float64 {
		var busy time.Duration
		for _, shard := range s.pipeline.shards {
			busy += shard.world.Busy()
		}
		return busy.Seconds() / float64(len(s.pipeline.shards))
	})

	gauge := func(name, help string, labels prometheus.Labels, value func(txpool.Status) int) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_gateway_" + name, Help: help, ConstLabels: labels}, func() float64 {
			status, _ := s.pipeline.Status()
			return float64(value(status))
		})
	}
	gauge("in_progress", "Transactions that have no final outcome yet.", nil, func(s txpool.Status) int { return s.Jobs })
	gauge("backlog", "Transactions that have waited for over a second.", nil, func(s txpool.Status) int { return s.Backlog })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_gateway_ordinary_backlog", Help: "Light transactions that have waited for over a second, and not for an earlier nonce or their quota."}, func() (n float64) {
		s.pipeline.askAll(func(shard *shard) { n += float64(shard.pool.OrdinaryBacklog()) })
		return n
	})
	status, _ := s.pipeline.Status()
	for state := range status.InState {
		gauge("waiting", "Transactions in progress, by what they wait for.", prometheus.Labels{"state": state}, func(s txpool.Status) int { return s.InState[state] })
	}
}
