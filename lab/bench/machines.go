package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/probe"
)

// Machines describes those on which the nodes ran during the load.
type Machines struct {
	Count int `json:"count"`
	Cores int `json:"cores"` // that their nodes may use, in all
	// Stolen has, for each machine that tells, the share of its cores' time that the hypervisor gave to others. The worst is last.
	Stolen []Stolen `json:"stolen,omitempty"`
}

// Stolen is a machine's stolen share of CPU time, from 0 to 1.
type Stolen struct {
	Machine string  `json:"machine"`
	Share   float64 `json:"share"`
}

// measureMachines takes each node's metrics from before and after the load. Any node can speak for its machine.
func measureMachines(nodes []cluster.Node, before, after []probe.Metrics) (m Machines) {
	cores, stolen := map[string]int{}, map[string]Stolen{}
	for i, node := range nodes {
		machine := node.Machine()
		cores[machine] = max(cores[machine], int(before[i][probe.MetricCores]), int(after[i][probe.MetricCores]))
		grown := func(name string) float64 { return after[i][name] - before[i][name] }
		if before[i] != nil && grown(probe.MetricMachineCPU) > 0 {
			stolen[machine] = Stolen{machine, grown(probe.MetricStolen) / grown(probe.MetricMachineCPU)}
		}
	}
	for _, n := range cores {
		m.Count++
		m.Cores += n
	}
	m.Stolen = slices.SortedFunc(maps.Values(stolen), func(a, b Stolen) int {
		return cmp.Or(cmp.Compare(a.Share, b.Share), cmp.Compare(a.Machine, b.Machine))
	})
	return m
}

func (m Machines) String() string {
	text := fmt.Sprintf("%d, with %d cores", m.Count, m.Cores)
	if len(m.Stolen) == 0 {
		return text
	}
	const named = 5
	var worst []string
	for _, s := range slices.Backward(m.Stolen[max(len(m.Stolen)-named, 0):]) {
		worst = append(worst, fmt.Sprintf("%.1f%% on %s", 100*s.Share, s.Machine))
	}
	return fmt.Sprintf("%s; stolen CPU time %.1f%% on the median one, and at worst %s", text, 100*m.Stolen[len(m.Stolen)/2].Share, strings.Join(worst, ", "))
}

// timeStolen returns a function that tells what share of this machine's CPU time has been stolen since. Only Linux tells; elsewhere that is zero.
func timeStolen() (since func() float64) {
	read := func() (stolen, all float64) {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, 0
		}
		stat, _ := proc.Stat()
		cpu := stat.CPUTotal
		return cpu.Steal, cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	stolenBefore, allBefore := read()
	return func() float64 {
		stolen, all := read()
		return (stolen - stolenBefore) / cmp.Or(all-allBefore, 1)
	}
}
