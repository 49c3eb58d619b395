//go:build !linux

package uptime

import "golang.org/x/sys/unix"

// readClock reads a clock that counts sleep on macOS.
func readClock(now *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, now) }
