package node

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/workers"
)

// MeasureSpeed has the node's replies say how fast it works, until the context ends. It wakes a hundred times a second, so it is
// only for the roles that the whole network waits for. position may take no lock, and sample leaves the CPU time out.
//
// The samples are taken on a goroutine of their own. On one of the role's loops they would be late under mere overload too.
func (e *Env) MeasureSpeed(ctx context.Context, position func() entry.Position, sample func() detector.Sample) {
	e.Server.SetReporter(func() detector.Report {
		return detector.Report{Position: position(), Waited: e.Network.OwnWait()}
	})
	sleep, cpu := time.Sleep, workers.CPUTime
	if e.sleep != nil {
		sleep, cpu = e.sleep, func() time.Duration { return 0 }
	}
	take := func() detector.Sample {
		s := sample()
		s.CPU = cpu()
		return s
	}
	go func() {
		var meter detector.Meter
		for began := time.Now(); ctx.Err() == nil; {
			sleep(detector.SampleEvery)
			meter.Add(time.Since(began), take())
			e.Network.SetOwnWait(meter.Waited())
			if meter.WantsProbe(time.Since(began)) {
				spin(detector.ProbeWork)
				meter.Probed(time.Since(began), take())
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
