// Package uptime reads a monotonic clock that goes on while the machine is suspended. Go's own stops then,
// so a lease that was timed by it would outlast any sleep.
package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now returns the time since the machine started.
func Now() time.Duration {
	var now unix.Timespec
	if err := readClock(&now); err != nil {
		panic("uptime: " + err.Error()) // every supported system has this clock
	}
	return time.Duration(now.Nano())
}
