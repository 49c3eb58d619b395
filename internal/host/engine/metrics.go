package engine

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
)

type metrics struct {
	executed       [entry.Void + 1]prometheus.Counter
	accepted       prometheus.Counter
	asked          prometheus.Counter
	settled        prometheus.Counter
	fromLead       prometheus.Counter
	withoutLead    prometheus.Counter
	recomputed     prometheus.Counter
	recomputeDepth prometheus.Histogram
	watermark      prometheus.Gauge
	stored         prometheus.Gauge
	backlog        prometheus.Gauge

	contradictions, settlementsCompared, settlementsDiffering, referred, outvoted prometheus.Counter
}

func newMetrics(f promauto.Factory) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "weft_host_" + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return f.NewGauge(prometheus.GaugeOpts{Name: "weft_host_" + name, Help: help})
	}
	executed := f.NewCounterVec(prometheus.CounterOpts{Name: "weft_host_executed_total", Help: "The group's entries run here."}, []string{"verdict"})
	return &metrics{
		executed: [...]prometheus.Counter{
			entry.Committed: executed.WithLabelValues("committed"),
			entry.Reverted:  executed.WithLabelValues("reverted"),
			entry.Void:      executed.WithLabelValues("void"),
		},
		accepted:    counter("accepted_total", "The group's entries that were not run here, since another replica told their outcomes."),
		asked:       counter("asked_total", "Call results asked of other hosts."),
		settled:     counter("settled_total", "Entries whose inputs came through the log."),
		fromLead:    counter("from_lead_total", "Entries whose inputs were fetched from their lead, because somebody waited."),
		withoutLead: counter("without_lead_total", "Entries that looked for their own inputs, because neither the log nor their lead gave them."),
		recomputed:  counter("recomputed_total", "Entries run here because their participants were suspected to be down."),
		recomputeDepth: f.NewHistogram(prometheus.HistogramOpts{
			Name: "weft_host_recompute_depth", Help: "How many recomputed entries lay between each and the one that needed it.",
			Buckets: prometheus.ExponentialBuckets(1, 4, 7),
		}),
		watermark: gauge("watermark", "The position up to which the group's entries have arrived."),
		stored:    gauge("stored", "The end of the executed prefix in the store."),
		backlog:   gauge("backlog", "Entries that have arrived and are not yet executed."),

		contradictions:       counter("contradictions_total", "Inputs that differed from the stored value. Any is an alarm."),
		settlementsCompared:  counter("settlements_compared_total", "Runs that were compared with their settlements."),
		settlementsDiffering: counter("settlements_differing_total", "Those that differed. Any is an alarm."),
		referred:             counter("second_runs_total", "Runs that no settlement had matched, so that other nodes were asked to run the entry too."),
		outvoted:             counter("outvoted_total", "Runs that lost against two others, and were not stored. Any is an alarm."),
	}
}

// count takes the tasks that have just been stored.
func (m *metrics) count(tasks []*schedule.Task) {
	var executed [len(m.executed)]int
	accepted := 0
	for _, t := range tasks {
		if t.IsAdopted() {
			accepted++
		} else {
			executed[t.Outcome.Verdict]++
		}
	}
	m.accepted.Add(float64(accepted))
	for verdict := entry.Committed; verdict <= entry.Void; verdict++ {
		m.executed[verdict].Add(float64(executed[verdict]))
	}
}

// add takes what a graph has counted since the last call.
func (m *metrics) add(c *schedule.Counts) {
	m.settlementsCompared.Add(float64(c.Matched + c.Differing))
	m.settlementsDiffering.Add(float64(c.Differing))
	*c = schedule.Counts{}
}
