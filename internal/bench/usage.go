package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/scrape"
)

// Usage is what the nodes of one role spent during the load, by their own metrics.
type Usage struct {
	Role cluster.Role `json:"role"`
	// Nodes counts those that ran from start to end. The others are left out.
	Nodes            int     `json:"nodes"`
	CPUMicrosPerTx   float64 `json:"cpuMicrosPerTx"`
	SentBytesPerTx   float64 `json:"sentBytesPerTx"` // to other nodes
	BusiestCores     float64 `json:"busiestCores"`
	LargestMemoryMiB float64 `json:"largestMemoryMiB"`
	// Counters has the growth of each of Weft's counters, summed over nodes and labels.
	Counters map[string]float64 `json:"counters"`
}

func scrapeAll(ctx context.Context, nodes []cluster.Node) []scrape.Metrics {
	all := make([]scrape.Metrics, len(nodes))
	var scrapes errgroup.Group
	scrapes.SetLimit(64)
	for i, node := range nodes {
		scrapes.Go(func() error {
			all[i] = scrape.Node(ctx, node)
			return nil
		})
	}
	scrapes.Wait()
	return all
}

func usageByRole(nodes []cluster.Node, before, after []scrape.Metrics, txs int, elapsed time.Duration) (usages []Usage) {
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Sequencer, cluster.Relay, cluster.Host} {
		u := Usage{Role: role, Counters: map[string]float64{}}
		for i, node := range nodes {
			if node.Role != role || before[i] == nil || after[i] == nil || after[i][scrape.Started] != before[i][scrape.Started] {
				continue
			}
			grown := func(name string) float64 { return after[i][name] - before[i][name] }
			u.Nodes++
			u.CPUMicrosPerTx += grown(scrape.CPU) * 1e6 / float64(txs)
			u.SentBytesPerTx += grown(scrape.Sent) / float64(txs)
			u.BusiestCores = max(u.BusiestCores, grown(scrape.CPU)/elapsed.Seconds())
			u.LargestMemoryMiB = max(u.LargestMemoryMiB, after[i][scrape.Memory]/(1<<20))
			for name := range after[i] {
				if strings.HasPrefix(name, "weft_") && strings.HasSuffix(name, "_total") {
					u.Counters[name] += grown(name)
				}
			}
		}
		if u.Nodes > 0 {
			usages = append(usages, u)
		}
	}
	return usages
}

func (r *Report) printUsage(w io.Writer) {
	if len(r.Usage) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "role\tnodes\tCPU µs/tx\tsent B/tx\tbusiest, cores\tlargest, MiB\t")
	for _, u := range r.Usage {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.2f\t%.0f\t\n", u.Role, u.Nodes, u.CPUMicrosPerTx, u.SentBytesPerTx, u.BusiestCores, u.LargestMemoryMiB)
	}
	fmt.Fprintln(table)
	table.Flush()
}
