package capacity

import (
	"io"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/bench"
)

func report(rate float64, duration time.Duration, p99 bench.Millis) *bench.Report {
	r := &bench.Report{Waits: bench.Waits{Count: 1000, P99: p99}, Yardstick: &verify.Yardstick{Rate: 10_000}, PerTx: bench.PerTx{Voids: new(0.0)}}
	r.Load.Rate, r.Load.Duration, r.Checked.Receipts = rate, duration, 1000
	return r
}

func search(run func(float64, time.Duration) (*bench.Report, error)) (*Result, error) {
	s := Search{Run: run, From: 1000, Most: 100_000, Trial: 10 * time.Second, Duration: time.Minute, Precision: 0.1, Progress: io.Discard}
	return s.Find()
}

func TestASearchEndsWithARateThatHeldForTheFullDuration(t *testing.T) {
	for _, c := range []struct{ briefly, forLong, least, most float64 }{
		{7300, 7300, 7300 / 1.1, 7300},
		{130, 130, 130 / 1.1, 130},
		{20_000, 9000, 9000 / 1.1, 9000},
		{1e9, 1e9, 100_000, 100_000},
		{10, 10, 0, 0},
		{5000, 0, 0, 0},
	} {
		found, err := search(func(rate float64, duration time.Duration) (*bench.Report, error) {
			if rate > c.briefly || duration == time.Minute && rate > c.forLong {
				return report(rate, duration, 100.1), nil
			}
			return report(rate, duration, 100), nil
		})
		if err != nil || found.Rate < c.least || found.Rate > c.most || len(found.Runs) > 16 || found.Rate > 0 && found.Report.Load.Duration != time.Minute {
			t.Errorf("%+v: found %v in %d runs, %v", c, found, len(found.Runs), err)
		}
	}
}

func TestOnlyACheckedRunHolds(t *testing.T) {
	for name, spoil := range map[string]func(*bench.Report){
		"ended early": func(r *bench.Report) { r.GaveUp = true },
		"unchecked":   func(r *bench.Report) { r.Checked.Receipts-- },
		"empty":       func(r *bench.Report) { r.Waits.Count = 0 },
	} {
		r := report(1000, time.Minute, 5)
		if spoil(r); Holds(r) {
			t.Errorf("a run that was %s holds", name)
		}
	}
	_, err := search(func(rate float64, duration time.Duration) (*bench.Report, error) {
		r := report(rate, duration, bench.Millis(rate/20))
		if rate > 2000 {
			r.Mismatches.Addf("a wrong receipt")
		}
		return r, nil
	})
	if err == nil || !strings.Contains(err.Error(), "a wrong receipt") {
		t.Errorf("a wrong answer under overload ended the search with %v", err)
	}
}

func TestARowIsMetOnlyIfAllOfItsGoalIs(t *testing.T) {
	held := func(rate float64, duration time.Duration) *Result {
		return &Result{Rate: rate, R: 10_000, Report: report(rate, duration, 50)}
	}
	voided := held(6000, time.Minute)
	voided.Report.PerTx.Voids = new(0.02)
	one, many := Table{Groups: 8}, Table{SeparateMachines: true, Groups: 400, Rows: []Row{{Workload: "one-market", Weft: held(5000, time.Minute)}}}
	for _, c := range []struct {
		table       Table
		workload    string
		weft, anvil *Result
		want        string
	}{
		{one, "vaults", held(5000, time.Minute), held(1000, time.Minute), "met"},
		{one, "vaults", held(4000, time.Minute), held(1000, time.Minute), "missed by 20%"},
		{one, "vaults", held(6000, time.Minute), held(4000, time.Minute), "missed by 25%"},
		{one, "vaults", &Result{R: 10_000}, nil, "missed by 100%"},
		{one, "vaults", voided, held(1000, time.Minute), "missed: 2% or more void"},
		{one, "vaults", held(5000, time.Minute), nil, "reached, but anvil was not run"},
		{one, "steady", held(5000, time.Minute), nil, ""},
		{many, "vaults", held(6000, time.Minute), nil, "missed by 25%"},
		{many, "market", held(25_000, time.Minute), nil, "reached, but for 1m0s and not 10m0s"},
		{many, "busy-sender", held(2500, time.Minute), nil, "met"},
		{many, "two-markets", held(8100, time.Minute), nil, "missed by 10%"},
	} {
		var text strings.Builder
		c.table.PrintHead(&text)
		c.table.Add(&text, Row{Workload: c.workload, Weft: c.weft, Anvil: c.anvil})
		lines := strings.Split(text.String(), "\n")
		if !strings.HasSuffix(lines[2], "| "+c.want+" |") || strings.Count(lines[0], "|") != strings.Count(lines[2], "|") {
			t.Errorf("want %q:\n%s", c.want, &text)
		}
	}
}
