// Package capacity finds the highest rate that a network holds, and sets it against the project's goals.
package capacity

import (
	"fmt"
	"io"
	"math"
	"time"

	"weft.dev/weft/lab/bench"
)

// Limit is the longest p99 of a run that holds.
const Limit = 100 * time.Millisecond

// leastRate is the lowest rate that a search offers.
const leastRate = 50

// Holds reports whether a run kept its p99 within the Limit, with every answer checked and right.
func Holds(r *bench.Report) bool {
	return !r.GaveUp && r.Waits.Count > 0 && r.Waits.P99 <= bench.Millis(Limit.Milliseconds()) &&
		r.Mismatches.Count == 0 && r.Checked.Receipts >= r.Waits.Count-r.Waits.Failed
}

// A Search doubles the rate until a short trial fails, halves the gap between the best trial and
// the lowest failure, and then comes down from the best until a run of the full duration holds.
type Search struct {
	// Run offers one load, and checks it.
	Run             func(rate float64, duration time.Duration) (*bench.Report, error)
	From, Most      float64 // the first rate, and the highest worth trying
	Trial, Duration time.Duration
	Precision       float64 // it stops when a rate this share above the best has failed
	Progress        io.Writer
}

// A Result is what a Search found.
type Result struct {
	Rate   float64       `json:"rate"`             // the highest that held for the full duration, or zero
	Report *bench.Report `json:"report,omitempty"` // of that run
	// R and CriticalPath are those of the run whose R was highest, since whatever disturbs a measurement lowers it.
	R            float64 `json:"r"`
	CriticalPath float64 `json:"criticalPath"`
	Runs         []Run   `json:"runs"`
}

// A Run is one step of a search.
type Run struct {
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"durationNs"`
	Waits    bench.Waits   `json:"waits"`
	Held     bool          `json:"held"`
}

// Find returns what it has found so far even if a run fails. A wrong answer at any rate is an error.
func (s *Search) Find() (*Result, error) {
	result, trial := new(Result), min(s.Trial, s.Duration)
	var best *bench.Report
	for rate, failed := min(s.From, s.Most), math.Inf(1); ; {
		report, err := s.try(result, rate, trial)
		if err != nil {
			return result, err
		}
		if Holds(report) {
			best = report
		} else {
			failed = rate
		}
		if rate = s.next(best, failed, result.R); rate == 0 {
			break
		}
	}
	if best == nil {
		return result, nil
	}
	for rate, step := best.Load.Rate, 1+s.Precision; trial < s.Duration; rate, step = rounded(rate/step), step*(1+s.Precision) {
		if rate < leastRate {
			return result, nil
		}
		var err error
		if best, err = s.try(result, rate, s.Duration); err != nil {
			return result, err
		}
		if Holds(best) {
			break
		}
	}
	result.Rate, result.Report = best.Load.Rate, best
	return result, nil
}

// next returns the rate of the next trial, or zero if there is no need of one.
func (s *Search) next(best *bench.Report, failed, r float64) float64 {
	if best == nil && failed <= leastRate {
		return 0
	} else if best == nil {
		return max(rounded(failed/4), leastRate)
	}
	held := best.Load.Rate
	rate := rounded(math.Sqrt(held * failed))
	if math.IsInf(failed, 1) {
		rate = min(rounded(max(2*held, r/2)), s.Most)
	}
	if rate <= held || rate >= failed || failed <= held*(1+s.Precision) {
		return 0
	}
	return rate
}

func (s *Search) try(result *Result, rate float64, duration time.Duration) (*bench.Report, error) {
	r, err := s.Run(rate, duration)
	if r != nil && r.Mismatches.Count > 0 {
		err = r.Mismatches.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("at %.0f tx/s: %w", rate, err)
	}
	if y := r.Yardstick; y != nil && y.Rate > result.R {
		result.R, result.CriticalPath = y.Rate, y.CriticalPath
	}
	result.Runs = append(result.Runs, Run{rate, duration, r.Waits, Holds(r)})
	word := "fails"
	switch {
	case Holds(r):
		word = "holds"
	case r.FellBehind:
		word = "fails, and the generator fell behind"
	}
	fmt.Fprintf(s.Progress, "%s at %.0f tx/s for %v %s: p50 %v ms, p99 %v ms, worst second %v ms, %d failed; %v\n",
		r.Load.Workload, rate, duration, word, r.Waits.P50, r.Waits.P99, r.WorstP99, r.Waits.Failed, r.PerTx)
	return r, nil
}

// rounded keeps three digits.
func rounded(rate float64) float64 {
	unit := math.Pow(10, max(math.Floor(math.Log10(rate))-2, 0))
	return math.Round(rate/unit) * unit
}

func (r *Result) String() string {
	if r.Report == nil {
		return fmt.Sprintf("no rate holds, down to %d tx/s; R is %.0f", leastRate, r.R)
	}
	return fmt.Sprintf("%s holds %.0f tx/s for %v, with p99 %v ms; R is %.0f, and the critical path %.1f%%",
		r.Report.Load.Workload, r.Rate, r.Report.Load.Duration, r.Report.Waits.P99, r.R, 100*r.CriticalPath)
}
