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

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("weft_forerunner_"+name, help, labels, nil)
}

var (
	entries  = describe("entries_total", "Entries that it has run, has had to skip, or has found settled before their turn.", "fate")
	heavy    = describe("heavy_runs_total", "Runs that it has made on its cores for heavy entries.")
	restarts = describe("restarts_total", "Times that it has dropped its runs: after a gap in what it read, with its cores far behind, or because a settlement differed.", "why")
	position = describe("position", "The last position that it has read.")
	kept     = describe("kept_bytes", "Memory of the entries and runs that it keeps.")
)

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
	f.env.OnScrape(func(metrics chan<- prometheus.Metric) {
		s := f.status()
		count := func(desc *prometheus.Desc, value uint64, label ...string) {
			metrics <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value), label...)
		}
		count(entries, s.Ran, "ran")
		count(entries, s.Skipped, "skipped")
		count(entries, s.Late, "late")
		count(heavy, s.Heavy)
		count(restarts, s.Gaps, "gap")
		count(restarts, s.Overloads, "overload")
		count(restarts, s.Differences, "difference")
		metrics <- prometheus.MustNewConstMetric(position, prometheus.GaugeValue, float64(s.last.Position))
		metrics <- prometheus.MustNewConstMetric(kept, prometheus.GaugeValue, float64(s.keptBytes))
	})
}
