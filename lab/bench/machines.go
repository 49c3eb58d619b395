package bench

import (
	"cmp"
	"fmt"
	"io"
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
	// Spent has each machine that tells. The one from which most was stolen is last.
	Spent []Spent `json:"spent,omitempty"`
}

// Spent says where the time of a machine's cores went, in shares from 0 to 1. For the rest they were idle.
type Spent struct {
	Machine  string         `json:"machine"`
	Roles    []cluster.Role `json:"roles"`
	Programs float64        `json:"programs"`
	Kernel   float64        `json:"kernel"` // mostly sending, receiving and waking threads
	Disk     float64        `json:"disk"`   // idle, while a disk was awaited
	Stolen   float64        `json:"stolen"` // given to others by the hypervisor
}

// measureMachines takes each node's metrics from before and after the load. Any node can speak for its machine.
func measureMachines(nodes []cluster.Node, before, after []probe.Metrics) (m Machines) {
	cores, roles, spent := map[string]int{}, map[string][]cluster.Role{}, map[string]Spent{}
	for i, node := range nodes {
		machine := node.Machine()
		cores[machine] = max(cores[machine], int(before[i][probe.MetricCores]), int(after[i][probe.MetricCores]))
		if !slices.Contains(roles[machine], node.Role) {
			roles[machine] = append(roles[machine], node.Role)
		}
		all := after[i][probe.MetricMachineCPU] - before[i][probe.MetricMachineCPU]
		share := func(name string) float64 { return (after[i][name] - before[i][name]) / all }
		if before[i] != nil && all > 0 {
			spent[machine] = Spent{
				Machine: machine, Roles: roles[machine], Stolen: share(probe.MetricStolen),
				Programs: share(probe.MetricSpent + " programs"), Kernel: share(probe.MetricSpent + " kernel"), Disk: share(probe.MetricSpent + " disk"),
			}
		}
	}
	for _, n := range cores {
		m.Count++
		m.Cores += n
	}
	m.Spent = slices.SortedFunc(maps.Values(spent), func(a, b Spent) int {
		return cmp.Or(cmp.Compare(a.Stolen, b.Stolen), cmp.Compare(a.Machine, b.Machine))
	})
	return m
}

func (m Machines) String() string {
	text := fmt.Sprintf("%d, with %d cores", m.Count, m.Cores)
	if len(m.Spent) == 0 {
		return text
	}
	const named = 5
	var worst []string
	for _, s := range slices.Backward(m.Spent[max(len(m.Spent)-named, 0):]) {
		worst = append(worst, fmt.Sprintf("%.1f%% on %s", 100*s.Stolen, s.Machine))
	}
	return fmt.Sprintf("%s; stolen CPU time %.1f%% on the median one, and at worst %s", text, 100*m.Spent[len(m.Spent)/2].Stolen, strings.Join(worst, ", "))
}

// printSpent writes a line for each machine, with like machines together.
func (m Machines) printSpent(w io.Writer) {
	byRoles := func(a, b Spent) int { return slices.Compare(a.Roles, b.Roles) }
	for _, s := range slices.SortedStableFunc(slices.Values(m.Spent), byRoles) {
		labelled(w)("spent", "%s %v: programs %.0f%%, kernel %.0f%%, disk %.0f%%, stolen %.0f%%", s.Machine, s.Roles, 100*s.Programs, 100*s.Kernel, 100*s.Disk, 100*s.Stolen)
	}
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
