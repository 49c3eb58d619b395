package forerunner

import (
	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

type status struct {
	ahead.Counts
	last      protocol.Head
	keptBytes int
}

func (f *forerunner) status() (s status) {
	f.Await(func() { s = status{f.core.Counts, f.core.Last(), f.core.KeptBytes()} })
	return s
}

// export tells operators what the forerunner is doing.
func (f *forerunner) export() {
	f.env.OnHealth(func(health *protocol.HealthReply) {
		if !isListed(f.env) {
			return
		}
		s := f.status()
		health.Forerunner = &protocol.ForerunnerHealth{Read: s.last.Position, Ran: s.Ran, Skipped: s.Skipped, Late: s.Late, Differences: s.Differences}
		if f.env.Self.Role == cluster.Forerunner {
			health.Position = s.last.Position
		}
	})
	f.env.MeasureLoop("forerunner", f.Busy)
	f.lag = f.env.Metrics.NewHistogram(prometheus.HistogramOpts{
		Name: "weft_forerunner_lag_seconds", Help: "How long finishers' requests have waited for its runs. It gives up at 50 ms.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 8),
	})
	gauge := func(name, help string, value func(status) float64) {
		f.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_forerunner_" + name, Help: help}, func() float64 { return value(f.status()) })
	}
	gauge("position", "The last position that it has read.", func(s status) float64 { return float64(s.last.Position) })
	gauge("kept_bytes", "Memory of the entries and runs that it keeps.", func(s status) float64 { return float64(s.keptBytes) })
	f.env.Metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "weft_forerunner_log_wait_seconds_total", Help: "The part of the sum of its lag in which it had yet to get the entries.",
	}, func() float64 { return f.status().LogWait.Seconds() })
	counter := func(name, help string, count func(status) uint64) {
		f.env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "weft_forerunner_" + name + "_total", Help: help}, func() float64 { return float64(count(f.status())) })
	}
	counter("runs", "Entries that it has run.", func(s status) uint64 { return s.Ran })
	counter("heavy_runs", "Those of them that it has run on its cores for heavy entries.", func(s status) uint64 { return s.Heavy })
	counter("skipped", "Entries that it could not run, for lack of an input or of code.", func(s status) uint64 { return s.Skipped })
	counter("late", "Entries that were settled before their turn.", func(s status) uint64 { return s.Late })
	counter("gaps", "Times that it has started again because it had left out batches.", func(s status) uint64 { return s.Gaps })
	counter("overloads", "Times that it has started again because its cores were far behind.", func(s status) uint64 { return s.Overloads })
	counter("differences", "Times that it has started again because a settlement differed from its own run.", func(s status) uint64 { return s.Differences })
}
