package node

import (
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// registerMachineMetrics exports how the machine's cores are spent. A virtual machine whose time
// is stolen by its neighbours is slow for a reason that no figure of the process shows.
func registerMachineMetrics(env *Env, registry *prometheus.Registry) {
	env.Metrics.NewGauge(prometheus.GaugeOpts{Name: "weft_machine_cores", Help: "The cores that the node may run on."}).Set(float64(runtime.NumCPU()))

	total := prometheus.NewDesc("weft_machine_cpu_seconds_total", "The time of all the machine's cores: busy, idle or stolen.", nil, nil)
	stolen := prometheus.NewDesc("weft_machine_stolen_seconds_total", "The time for which the machine's cores had work, but the hypervisor ran something else.", nil, nil)
	registry.MustRegister(scraped(func(metrics chan<- prometheus.Metric) {
		proc, err := procfs.NewDefaultFS()
		if err != nil {
			return // only Linux tells
		}
		stat, err := proc.Stat()
		if err != nil {
			return
		}
		cpu := stat.CPUTotal // the time of its own guests is part of User and Nice
		seconds := cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		metrics <- prometheus.MustNewConstMetric(total, prometheus.CounterValue, seconds)
		metrics <- prometheus.MustNewConstMetric(stolen, prometheus.CounterValue, cpu.Steal)
	}))
}
