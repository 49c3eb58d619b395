package capacity

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/workload/protocols"
)

// The size of the network that Weft is meant for. The workload market has it unless told otherwise.
const (
	FullContracts = 60_000
	FullSenders   = 1_000_000

	fullGroups   = 400
	fullRate     = 25_000
	fullDuration = 10 * time.Minute
)

// A Table sets what a network holds of each workload against its goal. docs/bench.md gives the goals in words.
type Table struct {
	SeparateMachines bool  `json:"separateMachines"`
	Groups           int   `json:"groups"`
	Rows             []Row `json:"rows"`
}

// A Row is one workload's.
type Row struct {
	Workload string  `json:"workload"`
	Weft     *Result `json:"weft"`
	Anvil    *Result `json:"anvil,omitempty"` // nil if it was not run
	Error    string  `json:"error,omitempty"`
}

// ofOneProtocol lists the workloads that market mixes.
func ofOneProtocol() []string {
	return slices.DeleteFunc(protocols.Parts("market"), func(name string) bool { return !protocols.Has(name) })
}

// Workloads lists the table's usual rows.
func (t *Table) Workloads() []string {
	names := append(ofOneProtocol(), "market", "v3-pool")
	if t.SeparateMachines {
		names = append(names, "busy-sender", "one-market", "two-markets")
	}
	return append(names, "hot-pool", "steady")
}

// NeedsAnvil reports whether a workload's goal depends on what anvil holds.
func (t *Table) NeedsAnvil(workload string) bool {
	return !t.SeparateMachines && (workload == "market" || slices.Contains(ofOneProtocol(), workload))
}

// goal returns the rate that a row must hold, and for how long. The rate is zero if there is none.
func (t *Table) goal(row Row) (float64, time.Duration) {
	switch name := row.Workload; {
	case t.NeedsAnvil(name) && row.Anvil != nil:
		return max(min(row.Weft.R/2, 8000), 2*row.Anvil.Rate), time.Minute
	case t.NeedsAnvil(name):
		return min(row.Weft.R/2, 8000), time.Minute
	case !t.SeparateMachines:
	case name == "market" && t.Groups >= fullGroups:
		return fullRate, fullDuration
	case name == "market" || slices.Contains(ofOneProtocol(), name):
		return min(0.8*row.Weft.R, 10_000), time.Minute
	case name == "busy-sender":
		return 2500, time.Minute
	case name == "two-markets":
		if i := slices.IndexFunc(t.Rows, func(r Row) bool { return r.Workload == "one-market" }); i >= 0 {
			return 1.8 * t.Rows[i].Weft.Rate, time.Minute
		}
	}
	return 0, 0
}

// judge never says "met" of a row for which something was not measured.
func (t *Table) judge(row Row) string {
	rate, duration := t.goal(row)
	r := row.Weft.Report
	switch oneMachine := t.NeedsAnvil(row.Workload); {
	case row.Error != "":
		return "error: " + strings.Join(strings.Fields(row.Error), " ")
	case rate == 0:
		return ""
	case row.Weft.Rate < rate:
		return fmt.Sprintf("missed by %.0f%%", 100*(1-row.Weft.Rate/rate))
	case oneMachine && r.PerTx.Voids != nil && *r.PerTx.Voids >= 0.02:
		return "missed: 2% or more void"
	case r.Load.Duration < duration:
		return fmt.Sprintf("reached, but for %v and not %v", r.Load.Duration, duration)
	case oneMachine && row.Anvil == nil:
		return "reached, but anvil was not run"
	case oneMachine && r.PerTx.Voids == nil:
		return "reached, but voids were not counted"
	}
	return "met"
}

// PrintHead begins the table, in Markdown.
func (t *Table) PrintHead(w io.Writer) {
	names := []string{"Workload", "R", "Critical path", "anvil holds", "Weft holds", "Of R", "p50, ms", "p99, ms", "Worst second's p99", "EVM runs", "Round trips", "Void", "Goal", "Result"}
	fmt.Fprintf(w, "| %s |\n%s|\n", strings.Join(names, " | "), strings.Repeat("|---", len(names)))
}

// Add adds a row, and prints it.
func (t *Table) Add(w io.Writer, row Row) {
	t.Rows = append(t.Rows, row)
	whole := func(n float64) string {
		if n == 0 {
			return ""
		}
		return fmt.Sprintf("%.0f", n)
	}
	found, anvil := row.Weft, ""
	if row.Anvil != nil {
		anvil = fmt.Sprintf("%.0f", row.Anvil.Rate)
	}
	cells := []string{row.Workload, whole(found.R), fmt.Sprintf("%.1f%%", 100*found.CriticalPath), anvil, fmt.Sprintf("%.0f", found.Rate)}
	if r := found.Report; r != nil {
		cells = append(cells, fmt.Sprintf("%.0f%%", 100*found.Rate/found.R), r.Waits.P50.String(), r.Waits.P99.String(), r.WorstP99.String(),
			bench.Figure("%.2f", r.PerTx.EVMRuns, 1), bench.Figure("%.2f", r.PerTx.RoundTrips, 1), bench.Figure("%.2f%%", r.PerTx.Voids, 100))
	} else {
		cells = append(cells, make([]string, 7)...)
	}
	goal, _ := t.goal(row)
	fmt.Fprintf(w, "| %s |\n", strings.Join(append(cells, whole(goal), t.judge(row)), " | "))
}
