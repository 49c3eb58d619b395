package submit

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

	predict, hold, order, execute, total prometheus.Observer

	// Only the loop uses these.
	timelines []keptTimeline // a ring
	finished  int
}

type keptTimeline struct {
	hash common.Hash
	txpool.Timeline
}

func newStats(p *Pipeline) *stats {
	steps := p.env.Metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "weft_gateway_step_seconds", Help: "Where transactions' time goes; total is from a client's arrival to its outcome.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
	}, []string{"step"})
	return &stats{
		pipeline: p,
		predict:  steps.WithLabelValues("predict"), hold: steps.WithLabelValues("hold"), order: steps.WithLabelValues("order"),
		execute: steps.WithLabelValues("execute"), total: steps.WithLabelValues("total"),
	}
}

// answered takes a client's wait for its receipt.
func (s *stats) answered(wait time.Duration) {
	s.total.Observe(wait.Seconds())
	s.waits[min(int(math.Ceil(bucketsToTwice*math.Log2(max(1, wait.Seconds()*1000/shortestWaitMs)))), waitBuckets-1)].Add(1)
}

func (s *stats) ended(hash common.Hash, t txpool.Timeline) {
	if len(s.timelines) < keptTimelines {
		s.timelines = append(s.timelines, keptTimeline{})
	}
	s.timelines[s.finished%keptTimelines] = keptTimeline{hash, t}
	s.finished++
	s.predict.Observe(t.Predicted.Seconds())
	s.hold.Observe((t.Submitted - t.Predicted).Seconds())
	s.order.Observe((t.Placed - t.Submitted).Seconds())
	s.execute.Observe((t.Ended - t.Placed).Seconds())
}

func (s *stats) timeline(hash common.Hash) (t txpool.Timeline, found bool) {
	s.pipeline.await(func() {
		for i := 0; i < len(s.timelines) && !found; i++ {
			t, found = s.timelines[i].Timeline, s.timelines[i].hash == hash
		}
	})
	return t, found
}

func (s *stats) steps(_ context.Context, request *protocol.FindRequest) (*protocol.TimelineReply, error) {
	reply := new(protocol.TimelineReply)
	t, ok := s.timeline(request.Hash)
	if !ok {
		return reply, nil
	}
	var last time.Duration
	step := func(name string, end time.Duration) {
		if end > last {
			reply.Steps = append(reply.Steps, protocol.Step{Name: name, Micros: (end - last).Microseconds()})
			last = end
		}
	}
	if t.Attempts > 1 {
		step("void attempts, then predict", t.Predicted)
	} else if t.Forwarded {
		step("predict, at the lease's holder", t.Predicted)
	}
	step("predict", t.Predicted)
	step("wait outside the log", t.Submitted)
	step("order", t.Placed)
	step("execute", t.Ended)
	return reply, nil
}

func (s *stats) describe(health *protocol.HealthReply) {
	status, _ := s.pipeline.Status()
	health.InFlight, health.InLine, health.Waiting = status.Jobs-status.InState["forwarded"], status.InState["in_line"], status.Waiting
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
	counter("evm_runs", "Runs of the EVM for transactions.", nil, func(c *counts) uint64 { return c.Runs })
	counter("round_trips", "Transactions' waits for the network, one after another.", nil, func(c *counts) uint64 { return c.RoundTrips })
	counter("voids", "Attempts that turned out void.", nil, func(c *counts) uint64 { return c.Voids })
	counter("withdrawals", "Predictions that were discarded before they had a position.", nil, func(c *counts) uint64 { return c.Withdrawals })
	counter("repairs", "Attempts that were run again here because an input changed.", nil, func(c *counts) uint64 { return c.Repairs })
	counter("guesses", "Predictions that others built on before their witnesses had come.", nil, func(c *counts) uint64 { return c.Guesses })
	counter("late", "Predictions that missed their block.", nil, func(c *counts) uint64 { return c.Late })
	counter("forwards", "Transactions sent to the holder of a lease.", nil, func(c *counts) uint64 { return c.Forwards })
	counter("leases", "Leases taken.", nil, func(c *counts) uint64 { return c.Leases })
	counter("adopted", "Orphans taken over.", nil, func(c *counts) uint64 { return c.Adopted })
	counter("bulk_pages", "Pages of a contract's state that were fetched in bulk.", nil, func(c *counts) uint64 { return c.Loads })

	gauge := func(name, help string, labels prometheus.Labels, value func(txpool.Status) int) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_gateway_" + name, Help: help, ConstLabels: labels}, func() float64 {
			status, _ := s.pipeline.Status()
			return float64(value(status))
		})
	}
	gauge("in_progress", "Transactions that have no final outcome yet.", nil, func(s txpool.Status) int { return s.Jobs })
	gauge("backlog", "Transactions that have waited for long, and give way to new ones.", nil, func(s txpool.Status) int { return s.Backlog })
	gauge("overlay_keys", "Keys whose values the gateway holds.", nil, func(s txpool.Status) int { return s.Keys })
	gauge("leased_keys", "Keys and senders whose lease it holds.", nil, func(s txpool.Status) int { return s.Leases })
	status, _ := s.pipeline.Status()
	for state := range status.InState {
		gauge("waiting", "Transactions in progress, by what they wait for.", prometheus.Labels{"state": state}, func(s txpool.Status) int { return s.InState[state] })
	}
}
