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

	"github.com/dustin/go-humanize"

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
		name, waits := nameOf(r), r.Waits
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

// nameOf tells apart the loads that must not share a line.
func nameOf(r *bench.Report) string {
	if r.CallRate > 0 {
		return fmt.Sprintf("%s beside %s calls/s", r.Load.Workload, humanize.Commaf(r.CallRate))
	}
	return r.Load.Workload
}

// A trial is a load on a network of one size. It may have been run several times.
type trial struct {
	workload string
	cores    int
	rate     float64
}

// RateByCores draws, for each workload and number of cores, the highest rate at which most runs held,
// and the most that any checked run carried, whatever its waits. It returns false if no checked run knew its cores.
func RateByCores(reports []*bench.Report) (svg string, ok bool) {
	lead := map[trial]int{}               // the runs that held, less those that did not
	shortest := map[trial]time.Duration{} // of those that held
	var carried []trial
	for _, r := range reports {
		t := trial{nameOf(r), r.Machines.Cores, r.Load.Rate}
		if t.cores == 0 || len(r.Phases) > 0 {
			continue
		}
		if capacity.AllRight(r) {
			carried = append(carried, trial{t.workload, t.cores, r.Rate})
		}
		if capacity.Holds(r) {
			lead[t]++
			shortest[t] = min(cmp.Or(shortest[t], r.Load.Duration), r.Load.Duration)
		} else {
			lead[t]--
		}
	}
	maps.DeleteFunc(lead, func(_ trial, lead int) bool { return lead <= 0 })
	if len(carried) == 0 {
		return "", false
	}
	c := &chart{title: "tx/s", xLabel: "cores of the servers"}
	var duration time.Duration
	for _, t := range highest(slices.Collect(maps.Keys(lead))) {
		c.add(t.workload+", held", point{float64(t.cores), t.rate})
		duration = min(cmp.Or(duration, shortest[t]), shortest[t])
		c.title = fmt.Sprintf("tx/s; held means p99 within %d ms for at least %.0f s", capacity.Limit.Milliseconds(), duration.Seconds())
	}
	for _, t := range highest(carried) {
		c.add(t.workload+", the most carried, at any p99", point{float64(t.cores), t.rate})
	}
	return c.svg(), true
}

// highest keeps the highest rate for each workload and number of cores.
func highest(trials []trial) []trial {
	slices.SortFunc(trials, func(a, b trial) int {
		return cmp.Or(cmp.Compare(a.workload, b.workload), cmp.Compare(a.cores, b.cores), cmp.Compare(b.rate, a.rate))
	})
	return slices.CompactFunc(trials, func(a, b trial) bool { return a.workload == b.workload && a.cores == b.cores })
}
