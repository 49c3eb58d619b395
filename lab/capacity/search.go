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
const Limit = bench.HoldLimit

// leastRate is the lowest rate that a search offers.
const leastRate = 50

// Holds reports whether a run kept its p99 within the Limit, with every answer checked and right.
func Holds(r *bench.Report) bool {
	return !r.GaveUp && r.Waits.P99 <= bench.Millis(Limit.Milliseconds()) && AllRight(r)
}

// AllRight reports whether every answer of a run was checked and right.
func AllRight(r *bench.Report) bool {
	return r.Waits.Count > 0 && r.Mismatches.Count == 0 && r.Checked.Receipts >= r.Waits.Count-r.Waits.Failed
}

// A Search doubles the rate until a short trial fails, and halves the gap between the best trial and the
// lowest failure. Then it runs the best for the full duration and, if that fails, searches below it in the same way.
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
	result := new(Result)
	best, err := s.narrow(result, min(s.From, s.Most), s.Most, min(s.Trial, s.Duration), 4)
	if best != nil && s.Trial < s.Duration {
		best, err = s.narrow(result, best.Load.Rate, best.Load.Rate, s.Duration, 1+s.Precision)
	}
	if best != nil {
		result.Rate, result.Report = best.Load.Rate, best
	}
	return result, err
}

// narrow returns the best run of one duration, or nil if none holds. Until one does, it divides the rate by ever larger steps.
func (s *Search) narrow(result *Result, rate, most float64, duration time.Duration, step float64) (best *bench.Report, err error) {
	for held, failed := 0.0, math.Inf(1); held < rate && rate < failed && failed > held*(1+s.Precision); {
		report, err := s.try(result, rate, duration)
		if err != nil {
			return nil, err
		}
		if Holds(report) {
			best, held = report, rate
		} else {
			failed = rate
		}
		switch {
		case best == nil:
			rate, step = max(rounded(failed/step), leastRate), min(step*step, 4)
		case math.IsInf(failed, 1):
			rate = min(rounded(max(2*held, result.R/2)), most)
		default:
			rate = rounded(math.Sqrt(held * failed))
		}
	}
	return best, nil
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
