package health

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Print writes the report for a terminal, with at most limit problems, and as
// many groups: the ailing first, then the busiest.
func (r *Report) Print(w io.Writer, limit int) {
	fmt.Fprintf(w, "Position %d, block %d: %.0f tx/s, %.0f void/s, %d in flight (%d for over a second)", r.Position, r.Block, r.Rate, r.VoidRate, r.InFlight, r.Backlog)
	if r.Latency != nil {
		fmt.Fprintf(w, ", p50 %.1f ms, p99 %.1f ms", r.Latency.P50Ms, r.Latency.P99Ms)
	}
	fmt.Fprint(w, "\n\n")
	if len(r.Problems) == 0 {
		fmt.Fprintln(w, "Every node is healthy.")
	}
	for _, p := range r.Problems[:min(limit, len(r.Problems))] {
		fmt.Fprintln(w, map[bool]string{true: "!!", false: " !"}[p.Severe], p.Text)
	}
	more(w, len(r.Problems)-limit, "problems")
	fmt.Fprintln(w, r.Backup)

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nNODE\tSTATE\tPOSITION\tMEMORY\tUP")
	for _, n := range r.Nodes {
		if n.Name == r.Leader {
			n.State += ", leads"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d MiB\t%v\n", n.Name, n.State, n.Position, n.MemoryMiB, time.Duration(n.UptimeS)*time.Second)
	}

	r.printLanes(table)
	r.printForerunners(table)
	r.printWaits(table)
	r.Versions.print(table)

	groups := slices.DeleteFunc(slices.Clone(r.Groups), func(g Group) bool { return g.State == Removed })
	if len(groups) > limit {
		rank := map[State]int{Down: 3, Lagging: 2, Degraded: 1}
		slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Or(rank[b.State]-rank[a.State], cmp.Compare(b.Rate, a.Rate)) })
	}
	fmt.Fprintln(table, "\nGROUP\tSTATE\tSIZE\tENTRIES/S\tLAG\tWAITING\tHOSTS")
	for _, g := range groups[:min(limit, len(groups))] {
		var hosts []string
		for _, host := range g.Hosts {
			hosts = append(hosts, string(host.State))
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%.0f\t%d ms\t%d\t%s\n", g.Number, g.State, humanize.IBytes(g.Bytes), g.Rate, g.LagMs, g.Waiting, strings.Join(hosts, ", "))
	}
	more(table, len(groups)-limit, "groups")

	if len(r.Keys) > 0 {
		fmt.Fprintln(table, "\nHOT CONTRACT\tGROUP\tWRITES/S\tKEY")
	}
	for _, k := range r.Keys[:min(3, len(r.Keys))] {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%s\n", k.Address, k.Group, k.Rate, k.Key)
	}
	r.printUse(table)
}

func more(w io.Writer, count int, things string) {
	if count > 0 {
		fmt.Fprintf(w, "and %d more %s (--all lists them)\n", count, things)
	}
}
