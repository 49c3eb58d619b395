package host

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/entry"
)

// lifeMetrics tell of a host's stores: how they are kept, checked and rebuilt.
type lifeMetrics struct {
	corrupt, diverged, copied, adopted    prometheus.Counter
	compared                              prometheus.Counter
	bytesLeft, positionsLeft, secondsLeft prometheus.Gauge
}

func newLifeMetrics(h *host) *lifeMetrics {
	f := h.env.Metrics
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "weft_host_" + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return f.NewGauge(prometheus.GaugeOpts{Name: "weft_host_" + name, Help: help})
	}
	ofReplica := func(name, help string, value func(*replica) uint64) {
		f.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_host_" + name, Help: help}, func() float64 {
			if r := h.replica.Load(); r != nil {
				return float64(value(r))
			}
			return 0
		})
	}
	ofReplica("disk_bytes", "The size of the store.", func(r *replica) uint64 { return r.store.DiskBytes() })
	ofReplica("durable", "The position that would survive a power loss.", func(r *replica) uint64 { return uint64(r.store.Durable()) })
	ofReplica("oldest", "The first position that has not been pruned.", func(r *replica) uint64 { return uint64(r.store.Oldest()) })
	return &lifeMetrics{
		corrupt:       counter("corrupt_total", "Stores set aside because the disk had damaged them."),
		diverged:      counter("diverged_total", "Stores set aside because they were outvoted."),
		copied:        counter("snapshots_copied_total", "Snapshots copied from other replicas."),
		adopted:       counter("adopted_total", "Results taken from other replicas to catch up."),
		compared:      counter("compared_total", "Digests compared with other replicas'."),
		bytesLeft:     gauge("rebuild_bytes_left", "What remains to copy of a snapshot."),
		positionsLeft: gauge("rebuild_positions_left", "How far ahead the replica is whose results are being applied."),
		secondsLeft:   gauge("rebuild_seconds_left", "About how long the present step of catching up will take."),
	}
}

func (m *lifeMetrics) showProgress(bytes int64, positions entry.Position, left time.Duration) {
	m.bytesLeft.Set(float64(bytes))
	m.positionsLeft.Set(float64(positions))
	m.secondsLeft.Set(left.Seconds())
}
