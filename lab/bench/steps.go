package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"weft.dev/weft/lab/probe"
)

// A Step is one part of a transaction's way, as all gateways have timed it. Their histograms' buckets are a factor of two apart,
// so the percentiles are estimates.
type Step struct {
	Name  string `json:"name"` // the route and the step, such as "lane order"
	Count int    `json:"count"`
	P50   Millis `json:"p50Ms"`
	P90   Millis `json:"p90Ms"`
	P99   Millis `json:"p99Ms"`
}

// A histogram has, for each upper bound in seconds, how many took no longer. The last bound is infinite.
type histogram map[float64]float64

// quantile interpolates within a bucket. Beyond the last finite bound it returns that bound.
func (h histogram) quantile(q float64) Millis {
	rank := q * h[math.Inf(1)]
	var from, below float64
	for _, to := range slices.Sorted(maps.Keys(h)) {
		if math.IsInf(to, 1) {
			break
		}
		if h[to] >= rank {
			return Millis(1000 * (from + (to-from)*(rank-below)/(h[to]-below)))
		}
		from, below = to, h[to]
	}
	return Millis(1000 * from)
}

// measureSteps takes each node's metrics from before and after the load, and leaves out nodes that have restarted.
func measureSteps(before, after []probe.Metrics) (steps []Step) {
	histograms := map[string]histogram{}
	for i := range after {
		if before[i][probe.MetricStarted] != after[i][probe.MetricStarted] {
			continue
		}
		for series, count := range after[i] {
			words := strings.Fields(series)
			if len(words) != 4 || words[0] != probe.MetricSteps {
				continue
			}
			name := words[1] + " " + words[2]
			if histograms[name] == nil {
				histograms[name] = histogram{}
			}
			bound, _ := strconv.ParseFloat(words[3], 64) // Scrape has printed it
			histograms[name][bound] += count - before[i][series]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(histograms)) {
		if h := histograms[name]; h[math.Inf(1)] > 0 {
			steps = append(steps, Step{name, int(h[math.Inf(1)]), h.quantile(0.5), h.quantile(0.9), h.quantile(0.99)})
		}
	}
	return steps
}

func (s Step) String() string {
	return fmt.Sprintf("%s, %d: p50 %.1f ms, p90 %.1f ms, p99 %.1f ms", s.Name, s.Count, float64(s.P50), float64(s.P90), float64(s.P99))
}

func (r *Report) printSteps(w io.Writer) {
	for _, step := range r.Steps {
		labelled(w)("step", "%v", step)
	}
}
