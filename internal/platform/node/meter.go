package node

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/workers"
)

// MeasureSpeed has the node's replies say how fast it works, until the context ends. It wakes a hundred times a second, so it is
// only for the roles that the whole network waits for. position may take no lock, and sample leaves out the CPU time and the stolen time.
//
// The samples are taken on a goroutine of their own. On one of the role's loops they would be late under mere overload too.
func (e *Env) MeasureSpeed(ctx context.Context, position func() entry.Position, sample func() detector.Sample) {
	var lost atomic.Uint32
	e.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_lost_ratio", Help: "The share of its time that a sequencer or a lane typically loses to its machine's neighbours."},
		func() float64 { return float64(lost.Load()) / 100 })
	e.Server.SetReporter(func() detector.Report {
		return detector.Report{Position: position(), Waited: e.Network.OwnWait(), Lost: detector.Loss(lost.Load())}
	})
	sleep, cpu := time.Sleep, workers.CPUTime
	if e.sleep != nil {
		sleep, cpu = e.sleep, func() time.Duration { return 0 }
	}
	var meter detector.Meter
	began := time.Now()
	take := func() (time.Duration, detector.Sample) {
		now, s := time.Since(began), sample()
		if s.CPU = cpu(); e.stolen != nil && meter.EndsSlot(now) {
			s.Stolen = e.stolen()
		}
		return now, s
	}
	go func() {
		for ctx.Err() == nil {
			sleep(detector.SampleEvery)
			meter.Add(take())
			lost.Store(uint32(meter.Lost()))
			e.Network.SetOwnWait(meter.Waited())
			if meter.WantsProbe(time.Since(began)) {
				spin(detector.ProbeWork)
				meter.Probed(take())
			}
		}
	}()
}

// spin uses so much CPU time on one thread.
func spin(work time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	used := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for a bad argument
		return time.Duration(t.Nano())
	}
	for end := used() + work; used() < end; {
	}
}
