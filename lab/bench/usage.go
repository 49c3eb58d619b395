package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/probe"
)

// Usage is what the nodes of one role spent during the load, by their own metrics.
type Usage struct {
	Role cluster.Role `json:"role"`
	// Nodes counts those that ran from start to end. The others are LeftOut of all but MemoryMiB and Counters.
	Nodes            int     `json:"nodes"`
	LeftOut          int     `json:"leftOut,omitempty"`
	CPUMicrosPerTx   float64 `json:"cpuMicrosPerTx"`
	SentBytesPerTx   float64 `json:"sentBytesPerTx"`     // to other nodes
	MostSentPerTx    float64 `json:"mostSentBytesPerTx"` // by one node: among sequencers, the leader
	WrittenPerTx     float64 `json:"writtenBytesPerTx"`  // to disks
	Busiest          string  `json:"busiest"`            // the node, and its machine
	BusiestCores     float64 `json:"busiestCores"`
	LargestMemoryMiB float64 `json:"largestMemoryMiB"`
	// MemoryMiB is the largest node's in each of equal parts of the load.
	MemoryMiB []int `json:"memoryMiB"`
	// Connections are those from other nodes, at the end.
	MeanConnections float64 `json:"meanConnections"`
	MostConnections float64 `json:"mostConnections"`
	// Loops has each serial loop's share of busy time, on the node where that is highest.
	Loops map[string]float64 `json:"loops,omitempty"`
	// Counters has the growth of each of Weft's counters, summed over nodes and labels.
	Counters map[string]float64 `json:"counters"`
}

// PerTx is what the gateways and lanes counted for each transaction sent. A figure is nil if they have no such counter.
type PerTx struct {
	EVMRuns    *float64 `json:"evmRuns,omitempty"`
	RoundTrips *float64 `json:"roundTrips,omitempty"` // waits for the network, one after another
	Voids      *float64 `json:"voids,omitempty"`
}

func perTx(counters map[string]float64, txs int) PerTx {
	each := func(name string) *float64 {
		if total, ok := counters["weft_gateway_"+name]; ok {
			return new((total + counters["weft_lane_"+name]) / float64(txs))
		}
		return nil
	}
	return PerTx{each("evm_runs_total"), each("round_trips_total"), each("voids_total")}
}

// Figure formats one of PerTx's figures, times a factor.
func Figure(format string, value *float64, factor float64) string {
	if value == nil {
		return "n/a"
	}
	return fmt.Sprintf(format, *value*factor)
}

func (p PerTx) String() string {
	return fmt.Sprintf("%s EVM runs, %s serial round trips, %s void", Figure("%.2f", p.EVMRuns, 1), Figure("%.2f", p.RoundTrips, 1), Figure("%.2f%%", p.Voids, 100))
}

// Own is what bench itself spent during the load, with the check if that was live.
type Own struct {
	CPUMicrosPerTx float64 `json:"cpuMicrosPerTx"`
	MemoryMiB      float64 `json:"memoryMiB"` // at most
	// Stolen is the share of CPU time that the hypervisor took from the worst of the generators' machines.
	Stolen float64 `json:"stolen"`
}

const (
	// The memory is sampled this often at most, so that neither the nodes nor bench notice it.
	maxMemorySamples, leastSampleGap, samplesPerSecond = 10, 5 * time.Second, 40
)

// meter measures the nodes, and this process, from its making until stop.
type meter struct {
	nodes         []cluster.Node
	before, after []probe.Metrics
	began         time.Time
	elapsed       time.Duration
	ownCPU        time.Duration // until the start, and once it has stopped, since the start
	stolenSince   func() float64
	stolen        float64
	memory        [][]float64 // by sample and node
}

func newMeter(ctx context.Context, nodes []cluster.Node) *meter {
	m := &meter{nodes: nodes, before: scrapeAll(ctx, nodes), began: time.Now(), stolenSince: timeStolen()}
	m.ownCPU, _ = ownUsage()
	return m
}

func ownUsage() (cpu time.Duration, memoryMiB float64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on a wrong argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), float64(u.Maxrss) / 1024
}

// watch samples the nodes' memory during the load, one node after another at an even pace.
func (m *meter) watch(ctx context.Context, start time.Time, duration time.Duration) error {
	gap := max(leastSampleGap, time.Duration(len(m.nodes))*time.Second/samplesPerSecond)
	samples := min(int(duration/gap), maxMemorySamples)
	var scrapes sync.WaitGroup
	defer scrapes.Wait()
	for sample := range samples {
		memory := make([]float64, len(m.nodes))
		m.memory = append(m.memory, memory)
		for i, node := range m.nodes {
			due := duration / time.Duration(samples*len(m.nodes)) * time.Duration(sample*len(m.nodes)+i)
			if !wait.For(ctx, time.Until(start.Add(due))) {
				return nil
			}
			scrapes.Go(func() { memory[i] = probe.Scrape(ctx, node)[probe.MetricMemory] })
		}
	}
	return nil
}

func scrapeAll(ctx context.Context, nodes []cluster.Node) []probe.Metrics {
	all := make([]probe.Metrics, len(nodes))
	var scrapes errgroup.Group
	scrapes.SetLimit(256)
	for i, node := range nodes {
		scrapes.Go(func() error {
			all[i] = probe.Scrape(ctx, node)
			return nil
		})
	}
	scrapes.Wait()
	return all
}

func (m *meter) stop(ctx context.Context) {
	cpu, _ := ownUsage()
	m.ownCPU, m.stolen, m.elapsed = cpu-m.ownCPU, m.stolenSince(), time.Since(m.began)
	m.after = scrapeAll(ctx, m.nodes)
}

func (m *meter) report(txs, ownTxs int, r *Report) {
	_, memory := ownUsage()
	r.Own = Own{float64(m.ownCPU.Microseconds()) / float64(ownTxs), memory, max(r.Own.Stolen, m.stolen)}
	elapsed, before, after := m.elapsed, m.before, m.after
	r.Machines, r.Steps = measureMachines(m.nodes, before, after), measureSteps(before, after)
	counters := map[string]float64{} // of all roles, since a lane may be a node or part of a gateway
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Lane, cluster.Forerunner, cluster.Sequencer, cluster.Relay, cluster.Host, cluster.History} {
		u := Usage{Role: role, MemoryMiB: make([]int, len(m.memory)), Loops: map[string]float64{}, Counters: map[string]float64{}}
		for i, node := range m.nodes {
			if node.Role != role {
				continue
			}
			for sample, memory := range m.memory {
				u.MemoryMiB[sample] = max(u.MemoryMiB[sample], int(memory[i])>>20)
			}
			if before[i] == nil || after[i] == nil {
				u.LeftOut++
				continue
			}
			restarted := after[i][probe.MetricStarted] != before[i][probe.MetricStarted]
			for name, value := range after[i] {
				if strings.HasPrefix(name, "weft_") && strings.HasSuffix(name, "_total") {
					if u.Counters[name] += value; !restarted {
						u.Counters[name] -= before[i][name]
					}
				}
			}
			if restarted {
				u.LeftOut++
				continue
			}
			grown := func(name string) float64 { return after[i][name] - before[i][name] }
			u.Nodes++
			for name := range after[i] {
				if loop, ok := strings.CutPrefix(name, probe.MetricLoopBusy+" "); ok {
					u.Loops[loop] = max(u.Loops[loop], grown(name)/elapsed.Seconds())
				}
			}
			u.WrittenPerTx += grown(probe.MetricWritten) / float64(txs)
			u.CPUMicrosPerTx += grown(probe.MetricCPU) * 1e6 / float64(txs)
			u.SentBytesPerTx += grown(probe.MetricSent) / float64(txs)
			u.MostSentPerTx = max(u.MostSentPerTx, grown(probe.MetricSent)/float64(txs))
			u.MeanConnections += (after[i][probe.MetricConnections] - u.MeanConnections) / float64(u.Nodes)
			u.MostConnections = max(u.MostConnections, after[i][probe.MetricConnections])
			if cores := grown(probe.MetricCPU) / elapsed.Seconds(); cores >= u.BusiestCores {
				u.Busiest, u.BusiestCores = node.Name+" on "+node.Machine(), cores
			}
			u.LargestMemoryMiB = max(u.LargestMemoryMiB, after[i][probe.MetricMemory]/(1<<20))
		}
		if u.Nodes > 0 {
			r.Usage = append(r.Usage, u)
		}
		for name, grown := range u.Counters {
			counters[name] += grown
		}
	}
	r.PerTx = perTx(counters, txs)
}

func (r *Report) printUsage(w io.Writer) {
	if len(r.Usage) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "role\tnodes\tleft out\tCPU µs/tx\tbusiest, cores\tsent B/tx\tmost by one\twritten B/tx\tconnections in\tmost\tlargest, MiB\t  over time, and the busiest node")
	for _, u := range r.Usage {
		fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t  %v %s\n", u.Role, u.Nodes, u.LeftOut, u.CPUMicrosPerTx, u.BusiestCores,
			u.SentBytesPerTx, u.MostSentPerTx, u.WrittenPerTx, u.MeanConnections, u.MostConnections, u.LargestMemoryMiB, u.MemoryMiB, u.Busiest)
	}
	fmt.Fprintln(table)
	table.Flush()
	r.printLoops(w)
	r.printCPU(w)
	r.printSteps(w)
	r.Machines.printSpent(w)
	labelled(w)("machines", "%v", r.Machines)
	labelled(w)("each tx", "%v", r.PerTx)
	voids := r.counted("weft_gateway_voids_total") + r.counted("weft_lane_voids_total")
	labelled(w)("counted", "%.0f void attempts, %.0f entries recomputed", voids, r.counted("weft_host_recomputed_total"))
}

func (r *Report) printCPU(w io.Writer) {
	var all float64
	var roles []string
	for _, u := range r.Usage {
		all, roles = all+u.CPUMicrosPerTx, append(roles, fmt.Sprintf("%s %.0f", u.Role, u.CPUMicrosPerTx))
	}
	labelled(w)("CPU", "%.0f µs for each transaction: %s", all, strings.Join(roles, ", "))
}

func (r *Report) printLoops(w io.Writer) {
	for _, u := range r.Usage {
		var shares []string
		for _, loop := range slices.Sorted(maps.Keys(u.Loops)) {
			shares = append(shares, fmt.Sprintf("%s %.0f%%", loop, 100*u.Loops[loop]))
		}
		if len(shares) > 0 {
			labelled(w)("loops", "%s: %s", u.Role, strings.Join(shares, ", "))
		}
	}
}

func (r *Report) counted(counter string) (sum float64) {
	for _, u := range r.Usage {
		sum += u.Counters[counter]
	}
	return sum
}
