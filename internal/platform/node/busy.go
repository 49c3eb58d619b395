package node

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// serialLoops has, by name, a function for each serial loop that returns how long the loop has worked.
type serialLoops struct{ sync.Map }

// MeasureLoop exports how long a serial part of the main path has been at work: a loop, or all that runs under one lock.
// Such a part bounds the rate, however many cores are idle. A later call with the same name replaces the earlier.
func (e *Env) MeasureLoop(name string, busy func() time.Duration) { e.loops.Store(name, busy) }

var loopBusy = prometheus.NewDesc("weft_node_loop_busy_seconds_total", "Time for which a serial loop has worked.", []string{"loop"}, nil)

func (l *serialLoops) collect(metrics chan<- prometheus.Metric) {
	for name, busy := range l.Range {
		metrics <- prometheus.MustNewConstMetric(loopBusy, prometheus.CounterValue, busy.(func() time.Duration)().Seconds(), name.(string))
	}
}
