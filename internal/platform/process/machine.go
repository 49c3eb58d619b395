package process

import (
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"weft.dev/weft/internal/platform/workers"
)

// RegisterMetrics exports what the process has written, and how the machine's cores are spent. A virtual machine whose time
// is stolen by its neighbours is slow for a reason that no figure of the process shows.
func RegisterMetrics(registry *prometheus.Registry) {
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: "weft_machine_cores", Help: "The cores that the node may run on."}).Set(float64(runtime.NumCPU()))

	total := prometheus.NewDesc("weft_machine_cpu_seconds_total", "The time of all the machine's cores: busy, idle or stolen.", nil, nil)
	stolen := prometheus.NewDesc("weft_machine_stolen_seconds_total", "The time for which the machine's cores had work, but the hypervisor ran something else.", nil, nil)
	spent := prometheus.NewDesc("weft_machine_spent_seconds_total", "The time of the machine's cores in programs, in the kernel, and idle while a disk was awaited.", []string{"on"}, nil)
	registry.MustRegister(Scraped(collectBytesWritten), Scraped(func(metrics chan<- prometheus.Metric) {
		if t := readMachineTime(); t.all > 0 {
			metrics <- prometheus.MustNewConstMetric(total, prometheus.CounterValue, t.all)
			metrics <- prometheus.MustNewConstMetric(stolen, prometheus.CounterValue, t.stolen)
			for on, seconds := range map[string]float64{"programs": t.programs, "kernel": t.kernel, "disk": t.disk} {
				metrics <- prometheus.MustNewConstMetric(spent, prometheus.CounterValue, seconds, on)
			}
		}
	}))
}

// StolenTime returns for how long each of the machine's cores has had work while the hypervisor ran something else, on average.
func StolenTime() time.Duration {
	t := readMachineTime()
	return time.Duration(t.stolen / max(t.cores, 1) * float64(time.Second))
}

// A machineTime is the seconds of all the machine's cores so far, and parts of those.
type machineTime struct{ all, stolen, idle, own, programs, kernel, disk, cores float64 }

// readMachineTime returns zeros if the system does not tell, as only Linux does.
func readMachineTime() machineTime {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return machineTime{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return machineTime{}
	}
	cpu := stat.CPUTotal // the time of its own guests is part of User and Nice
	t := machineTime{
		programs: cpu.User + cpu.Nice, kernel: cpu.System + cpu.IRQ + cpu.SoftIRQ, stolen: cpu.Steal,
		idle: cpu.Idle + cpu.Iowait, disk: cpu.Iowait, own: workers.CPUTime().Seconds(), cores: float64(len(stat.CPU)),
	}
	t.all = t.programs + t.kernel + t.stolen + t.idle
	return t
}

var bytesWritten = prometheus.NewDesc("weft_node_written_bytes_total", "Bytes that the process has written to disks.", nil, nil)

func collectBytesWritten(metrics chan<- prometheus.Metric) {
	self, err := procfs.Self()
	if err != nil {
		return // only Linux tells
	}
	if io, err := self.IO(); err == nil {
		metrics <- prometheus.MustNewConstMetric(bytesWritten, prometheus.CounterValue, float64(io.WriteBytes))
	}
}

// A Scraped describes nothing in advance, so it is not run when it is registered.
type Scraped func(chan<- prometheus.Metric)

func (Scraped) Describe(chan<- *prometheus.Desc) {}

func (s Scraped) Collect(metrics chan<- prometheus.Metric) { s(metrics) }
