// Package uptime reads a monotonic clock that goes on while the machine is suspended. Go's own stops then,
// so a lease that was timed by it would outlast any sleep.
package uptime

import (
	"time"

	"golang.org/x/sys/unix"
)

var read = sinceBoot

// Now returns the time since the machine started.
func Now() time.Duration { return read() }

// FollowGoClock has Now go on by time.Now, which testing/synctest can fake. Call it before any node starts.
func FollowGoClock() {
	boot := time.Now().Add(-sinceBoot())
	read = func() time.Duration { return time.Since(boot) }
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	if err := readClock(&now); err != nil {
		panic("uptime: " + err.Error()) // every supported system has this clock
	}
	return time.Duration(now.Nano())
}
