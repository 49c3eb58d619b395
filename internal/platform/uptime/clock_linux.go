package uptime

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readClock does not tell the runtime of its system call. That would wake the monitor thread for each request that a quiet node gets.
func readClock(now *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(now)), 0); errno != 0 {
		return errno
	}
	return nil
}
