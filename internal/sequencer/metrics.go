package sequencer

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/consensus"
)

var statusNames = map[protocol.Status]string{
	protocol.Placed: "placed", protocol.Duplicate: "duplicate", protocol.NonceUsed: "nonce_used", protocol.NonceGap: "nonce_gap",
	protocol.Stale: "stale", protocol.UnknownCode: "unknown_code", protocol.Spoiled: "spoiled",
	protocol.OtherBlock: "other_block", protocol.Inexact: "inexact", protocol.Dependent: "dependent", protocol.Full: "full", protocol.Revoked: "revoked",
	protocol.BlockFull: "block_full",
}

// Every sequencer counts all the records that it applies, so take the largest, not the sum.
type metrics struct {
	leader, term, position, snapshotBytes      prometheus.Gauge
	pledged                                    prometheus.Gauge
	leaderChanges, proposals, voids, snapshots prometheus.Counter
	proposedBytes                              prometheus.Counter
	admissions                                 map[protocol.Status]prometheus.Counter
	sync, commit                               prometheus.Histogram
	ledTerm                                    uint64 // the last in which a leader was seen
}

func newMetrics(env *node.Env) *metrics {
	const prefix = "weft_sequencer_"
	gauge := func(name, help string) prometheus.Gauge {
		return env.Metrics.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return env.Metrics.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	histogram := func(name, help string) prometheus.Histogram {
		return env.Metrics.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15)})
	}
	m := &metrics{
		leader:        gauge("leader", "1 if this sequencer leads."),
		pledged:       gauge("pledged", "1 if only a bare majority is up, and this sequencer's machine may restart all the same."),
		term:          gauge("term", "Raft's term."),
		position:      gauge("position", "The last position applied."),
		snapshotBytes: gauge("snapshot_bytes", "The size of the latest snapshot."),
		leaderChanges: counter("leader_changes_total", "Leaders seen after the first."),
		proposals:     counter("proposals_total", "Records proposed as leader."),
		proposedBytes: counter("proposed_bytes_total", "Their bytes, as compressed."),
		voids:         counter("voids_total", "Attempts settled as void."),
		snapshots:     counter("snapshots_total", "Snapshots taken."),
		sync:          histogram("sync_seconds", "Time to make records durable."),
		commit:        histogram("commit_seconds", "Time from a proposal to its replies."),
		admissions:    map[protocol.Status]prometheus.Counter{},
	}
	admissions := env.Metrics.NewCounterVec(prometheus.CounterOpts{Name: prefix + "admissions_total", Help: "Submissions answered."}, []string{"status"})
	for status, name := range statusNames {
		m.admissions[status] = admissions.WithLabelValues(name)
	}
	return m
}

func (m *metrics) noteLeader(term uint64) (isNew bool) {
	if term == m.ledTerm {
		return false
	}
	if m.ledTerm != 0 {
		m.leaderChanges.Inc()
	}
	m.ledTerm = term
	return true
}

func (m *metrics) noteWrite(writes []*consensus.Write, took time.Duration) {
	if slices.ContainsFunc(writes, func(w *consensus.Write) bool { return len(w.Entries) > 0 }) {
		m.sync.Observe(took.Seconds())
	}
}

func (m *metrics) noteBatch(batch *entry.PackedBatch, replies []*protocol.SubmitReply) {
	m.position.Set(float64(batch.Header.Last))
	for _, s := range batch.Settled {
		if s.Verdict() == entry.Void {
			m.voids.Inc()
		}
	}
	for _, reply := range replies {
		for i := 0; reply != nil && i < len(reply.Admissions); i++ {
			if counter := m.admissions[reply.Admissions[i].Status]; counter != nil {
				counter.Inc()
			}
		}
	}
}

func (s *sequencer) reportTable() {
	s.Env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_table_bytes", Help: "The size of the table of nonces and code on disk."},
		func() float64 { _, bytes := s.table.Size(); return float64(bytes) })
	s.Env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_table_runs", Help: "The files of that table. Merging keeps them to about ten."},
		func() float64 { runs, _ := s.table.Size(); return float64(runs) })
}
