package plot

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"math"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/capacity"
	"weft.dev/weft/lab/workload"
)

func run(cores int, rate, p99 float64) *bench.Report {
	return &bench.Report{
		Load:     workload.Config{Workload: "market", Rate: rate, Duration: time.Minute},
		Rate:     rate,
		Waits:    bench.Waits{Count: 1000, P99: bench.Millis(p99)},
		Checked:  bench.Checked{Receipts: 1000},
		Machines: bench.Machines{Cores: cores},
	}
}

func read(t *testing.T, outputs ...any) ([]*bench.Report, error) {
	var text bytes.Buffer
	for _, output := range outputs {
		if err := json.NewEncoder(&text).Encode(output); err != nil {
			t.Fatal(err)
		}
	}
	return Read(&text)
}

func wantIn(t *testing.T, svg string, parts ...string) {
	t.Helper()
	if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil {
		t.Error(err)
	}
	for _, part := range parts {
		if !strings.Contains(svg, part) {
			t.Errorf("there is no %s in\n%s", part, svg)
		}
	}
}

func TestOnlyARateThatMostRunsHeldIsDrawnAsHeld(t *testing.T) {
	reports, err := read(t,
		run(100, 10_000, 10), run(100, 20_000, 100),
		run(100, 30_000, 90), run(100, 30_000, 1000), run(100, 30_000, 1000),
		run(100, 40_000, math.Inf(1)), // null in JSON, which must not be read as zero
		capacity.Result{Rate: 40_000, Report: run(200, 40_000, 50)},
	)
	if err != nil {
		t.Fatal(err)
	}
	// The frame goes from 64 to 536 across, and from 260 up to 40.
	wantIn(t, P99ByLoad(reports), `points="182,205 300,150 418,95 536,40"`, ">failed<", "market, 100 cores", "market, 200 cores")
	svg, _ := RateByCores(reports)
	wantIn(t, svg, `points="300,150 536,40"`, `points="300,40 536,40"`, ">40,000<", "at least 60 s")

	svg, _ = RateByCores([]*bench.Report{run(100, 1000, 101), run(0, 1000, 5)})
	if wantIn(t, svg, "the most carried"); strings.Contains(svg, "held") {
		t.Error("it drew as held a run that did not hold, or one whose cores are unknown")
	}
}

func TestRunsThatWouldMisleadAreRejected(t *testing.T) {
	closed, paused, wrong := run(8, 1000, 5), run(8, 1000, 5), run(8, 1000, 5)
	closed.Window, paused.Events = 64, []bench.Effect{{Name: "pause"}}
	wrong.Mismatches.Addf("a wrong receipt")
	for name, outputs := range map[string][]any{
		"a closed loop": {closed}, "a fault": {paused}, "a wrong answer": {wrong},
		"a search that found nothing": {capacity.Result{}}, "other JSON": {"text"}, "an empty file": nil,
	} {
		if _, err := read(t, outputs...); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}
