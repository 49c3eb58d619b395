// Package plot draws pictures for the documents from the reports of weft bench.
package plot

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/capacity"
)

// Read returns the reports in what one or more runs of weft bench --json have printed. Of a search it takes the best run.
func Read(r io.Reader) (reports []*bench.Report, err error) {
	for decoder := json.NewDecoder(r); ; {
		var output struct {
			bench.Report
			Best *bench.Report `json:"report"`
		}
		err := decoder.Decode(&output)
		if errors.Is(err, io.EOF) && len(reports) > 0 {
			return reports, nil
		}
		if err != nil {
			return nil, fmt.Errorf("not the output of weft bench --json: %w", err)
		}
		report := cmp.Or(output.Best, &output.Report)
		switch {
		case report.Load.Workload == "":
			return nil, errors.New("it has no report of a run")
		case report.Window > 0 || len(report.Events) > 0:
			return nil, errors.New("a run with a closed loop, a fault or an attack does not show what a rate costs")
		case report.Mismatches.Count > 0:
			return nil, report.Mismatches.Err()
		}
		reports = append(reports, report)
	}
}

// P99ByLoad draws p99 against the offered load as SVG, with a line for each workload and number of cores. It needs a report.
func P99ByLoad(reports []*bench.Report) string {
	c := &chart{title: "p99 from send to receipt, ms", xLabel: "offered load, tx/s", logarithmic: true, limit: float64(capacity.Limit.Milliseconds())}
	for _, r := range reports {
		name, waits := r.Load.Workload, r.Waits
		if r.Machines.Cores > 0 {
			name += fmt.Sprintf(", %d cores", r.Machines.Cores)
		}
		if len(r.Phases) > 0 {
			waits = r.Phases[0].Waits
		}
		c.add(name, point{r.Load.Rate, float64(waits.P99)})
	}
	return c.svg()
}

// A trial is a load on a network of one size. It may have been run several times.
type trial struct {
	workload string
	cores    int
	rate     float64
}

// RateByCores draws, for each workload and number of cores, the highest rate at which most runs held.
// It returns false if there is no such rate.
func RateByCores(reports []*bench.Report) (svg string, ok bool) {
	lead := map[trial]int{}               // the runs that held, less those that did not
	shortest := map[trial]time.Duration{} // of those that held
	for _, r := range reports {
		t := trial{r.Load.Workload, r.Machines.Cores, r.Load.Rate}
		switch {
		case t.cores == 0 || len(r.Phases) > 0:
		case capacity.Holds(r):
			lead[t]++
			shortest[t] = min(cmp.Or(shortest[t], r.Load.Duration), r.Load.Duration)
		default:
			lead[t]--
		}
	}
	maps.DeleteFunc(lead, func(_ trial, lead int) bool { return lead <= 0 })
	if len(lead) == 0 {
		return "", false
	}
	held := slices.SortedFunc(maps.Keys(lead), func(a, b trial) int {
		return cmp.Or(cmp.Compare(a.workload, b.workload), cmp.Compare(a.cores, b.cores), cmp.Compare(b.rate, a.rate))
	})
	best := slices.CompactFunc(held, func(a, b trial) bool { return a.workload == b.workload && a.cores == b.cores })

	c, duration := &chart{xLabel: "cores of the servers"}, shortest[best[0]]
	for _, t := range best {
		c.add(t.workload, point{float64(t.cores), t.rate})
		duration = min(duration, shortest[t])
	}
	c.title = fmt.Sprintf("tx/s held, with p99 within %d ms for at least %.0f s", capacity.Limit.Milliseconds(), duration.Seconds())
	return c.svg(), true
}
