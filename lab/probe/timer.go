package probe

import (
	"context"
	"fmt"
	"time"
)

// A Rebuild is one life of the host's process, if the probe saw it not ready.
type Rebuild struct {
	// At is when the process was first seen so, in seconds from the probe's start. The other times count from there.
	At float64 `json:"at"`
	// Copied is when its snapshot was whole, and Ready when it last became ready. They are 0 for never.
	Copied float64 `json:"copiedSeconds"`
	Ready  float64 `json:"readySeconds"`
	// Relapses counts how often it stopped being ready again.
	Relapses      int     `json:"relapses"`
	Snapshots     float64 `json:"snapshots"`
	Results       float64 `json:"results"` // taken from replicas
	DiskBytes     float64 `json:"diskBytes"`
	PeakMemoryMiB float64 `json:"peakMemoryMiB"` // resident, until the probe ended
}

func (r Rebuild) String() string {
	end := "was not ready at the end"
	if r.Ready > 0 {
		end = fmt.Sprintf("was ready after %.1f s with %.2f GB", r.Ready, r.DiskBytes/1e9)
	}
	return fmt.Sprintf("began at %.1f s and %s: %.0f snapshots in %.1f s, then %.0f results; %d relapses; at most %.0f MiB of memory",
		r.At, end, r.Snapshots, r.Copied, r.Results, r.Relapses, r.PeakMemoryMiB)
}

// A timer follows the host's metrics. It goes by the probe's clock alone.
type timer struct {
	*Probe
	began     time.Time
	process   float64 // its start time, as its name
	snapshots float64
	open      bool // the last Rebuild is of this process
}

func (t *timer) look(ctx context.Context, s *subject) {
	m := Scrape(ctx, s.host.Node)
	if m == nil {
		return
	}
	now, ready := time.Since(t.began).Seconds(), m["weft_node_ready"] == 1
	restarted := m[MetricStarted] != t.process && (t.process != 0 || now > hostPatience.Seconds())
	snapshots := m["weft_host_snapshots_copied_total"]
	copied := t.process != 0 && snapshots > t.snapshots // a small state may be rebuilt between two looks
	t.process, t.snapshots, t.open = m[MetricStarted], snapshots, t.open && !restarted
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.open && (restarted || !ready || copied) {
		t.report.Rebuilds, t.open = append(t.report.Rebuilds, Rebuild{At: now}), true
	}
	if !t.open {
		return
	}
	r := &t.report.Rebuilds[len(t.report.Rebuilds)-1]
	elapsed := max(now-r.At, askEvery.Seconds())
	if snapshots > r.Snapshots {
		r.Snapshots, r.Copied = snapshots, elapsed
	}
	r.Results, r.PeakMemoryMiB = m["weft_host_adopted_total"], max(r.PeakMemoryMiB, m[MetricMemory]/(1<<20))
	if ready && r.Ready == 0 {
		r.Ready, r.DiskBytes = elapsed, m["weft_host_disk_bytes"]
	} else if !ready && r.Ready > 0 {
		r.Ready, r.Relapses = 0, r.Relapses+1
	}
}
