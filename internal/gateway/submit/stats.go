package submit

import (
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/model/entry"
)

const keptTimelines = 1 << 16

// A Timeline says where a transaction's time went at the gateway that made its attempts.
// The steps are counted from its arrival, and are those of its last attempt.
type Timeline struct {
	Arrived   time.Time
	Predicted time.Duration
	Admitted  time.Duration // through the gate, or sent to a lease holder
	Placed    time.Duration
	Finished  time.Duration
	Attempts  int
	Leased    bool
}

type stats struct {
	mu         sync.Mutex
	troubledAt time.Time
	waits      [waitBuckets]uint64
	timelines  []keptTimeline // a ring
	finishes   int
}

type keptTimeline struct {
	hash common.Hash
	Timeline
}

func (s *stats) trouble() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.troubledAt = time.Now()
}

func (s *stats) troubledWithin(d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.troubledAt) < d
}

func (s *stats) finished(j *job) {
	j.timeline.Finished = time.Since(j.timeline.Arrived)
	s.mu.Lock()
	defer s.mu.Unlock()
	if j.timeline.Finished > time.Second && j.err == nil {
		s.troubledAt = time.Now()
	}
	if kept := (keptTimeline{j.tx.Hash, j.timeline}); len(s.timelines) < keptTimelines {
		s.timelines = append(s.timelines, kept)
	} else {
		s.timelines[s.finishes%keptTimelines] = kept
	}
	s.finishes++
	if j.err == nil {
		s.waits[waitBucket(j.timeline.Finished)]++
	}
}

// Timeline returns that of a transaction which ended here lately.
func (p *Pipeline) Timeline(hash common.Hash) (Timeline, bool) {
	s := &p.stats
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.timelines {
		if s.timelines[i].hash == hash && s.timelines[i].Attempts > 0 {
			return s.timelines[i].Timeline, true
		}
	}
	return Timeline{}, false
}

type metrics struct {
	committed, reverted, refused, unknown prometheus.Counter
	voidCauses                            *prometheus.CounterVec
	voids, leases, leased, adopted        prometheus.Counter
	predict, gate, order, execute, total  prometheus.Observer
}

func newMetrics(f promauto.Factory, p *Pipeline) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "weft_gateway_" + name, Help: help})
	}
	gauge := func(name, help string, value func() float64) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_gateway_" + name, Help: help}, value)
	}
	gauge("in_progress", "Transactions that have no final outcome yet.", func() float64 { return float64(p.jobs.Load()) })
	gauge("at_gate", "Senders that wait for a congested key.", func() float64 { return float64(p.gate.backlog()) })
	gauge("awaiting_turn", "Senders that wait for the gateway itself.", func() float64 { return float64(p.turns.backlog()) })
	gauge("in_lobby", "Transactions that wait, unchecked, for an overloaded contract.", func() float64 { return float64(p.lobbies.backlog()) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "weft_gateway_lobbies_total", Help: "Times that a contract was found overloaded."},
		func() float64 { return float64(p.lobbies.opened.Load()) })
	ends := f.NewCounterVec(prometheus.CounterOpts{Name: "weft_gateway_transactions_total", Help: "Transactions ended at this gateway."}, []string{"result"})
	steps := f.NewHistogramVec(prometheus.HistogramOpts{
		Name: "weft_gateway_step_seconds", Help: "Where transactions' time goes; total is from arrival to outcome.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
	}, []string{"step"})
	return &metrics{
		committed: ends.WithLabelValues("committed"), reverted: ends.WithLabelValues("reverted"),
		refused: ends.WithLabelValues("refused"), unknown: ends.WithLabelValues("unknown"),
		voids:      counter("voids_total", "Attempts that turned out void."),
		voidCauses: f.NewCounterVec(prometheus.CounterOpts{Name: "weft_gateway_void_causes_total", Help: "Void attempts, by their likeliest cause."}, []string{"cause"}),
		leases:     counter("leases_total", "Leases taken."),
		leased:     counter("leased_attempts_total", "Attempts predicted in order under this gateway's leases."),
		adopted:    counter("adopted_total", "Orphans taken over."),
		predict:    steps.WithLabelValues("predict"), gate: steps.WithLabelValues("gate"), order: steps.WithLabelValues("order"),
		execute: steps.WithLabelValues("execute"), total: steps.WithLabelValues("total"),
	}
}

func (m *metrics) finished(j *job) {
	_, refused := errors.AsType[*Refusal](j.err)
	switch {
	case refused:
		m.refused.Inc()
	case j.err != nil:
		m.unknown.Inc()
	case j.result.Outcome.Verdict == entry.Committed:
		m.committed.Inc()
	default:
		m.reverted.Inc()
	}
	if t := &j.timeline; j.err == nil && t.Attempts > 0 {
		total := time.Since(t.Arrived)
		m.predict.Observe(t.Predicted.Seconds())
		m.gate.Observe((t.Admitted - t.Predicted).Seconds())
		m.order.Observe((t.Placed - t.Admitted).Seconds())
		m.execute.Observe((total - t.Placed).Seconds())
		m.total.Observe(total.Seconds())
	}
}
