package testnet

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Starve lets a process run for a twentieth of each period, as a container's limit of 5% of a core does.
func Starve(pid int, period time.Duration) (mend func()) { return Freeze(pid, period*19/20, period) }

// Freeze stops a process for some time in each period, until mend is called.
func Freeze(pid int, stopped, period time.Duration) (mend func()) {
	if pid <= 0 { // it has exited, and such a number would stand for other processes
		return func() {}
	}
	var starving sync.WaitGroup
	var mended atomic.Bool
	starving.Go(func() {
		for !mended.Load() {
			_ = syscall.Kill(pid, syscall.SIGSTOP) // if it has exited, the network's end says so
			time.Sleep(stopped)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			turn := unix.NsecToTimeval(int64(period - stopped))
			_, _ = unix.Select(0, nil, nil, nil, &turn) // time.Sleep may take a millisecond longer
		}
	})
	return func() { mended.Store(true); starving.Wait() }
}
