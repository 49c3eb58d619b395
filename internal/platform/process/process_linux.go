package process

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// yieldCores gives this process about a tenth of another's share of a core that both want.
// Linux has a priority for each thread, which new threads inherit.
func yieldCores() {
	const niceness = 10
	threads, _ := os.ReadDir("/proc/self/task") // without it, the priority stays
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness) // it fails if the priority is lower already
		}
	}
}

// growDescriptorTable makes room for descriptors before they are needed, at 8 bytes each. Linux doubles the table at the 64th,
// the 128th and so on, and meanwhile nothing can be opened or accepted for about 25 ms. That is just when load begins.
func growDescriptorTable() {
	const wanted = 16 << 10
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, wanted))-1); err == nil {
		unix.Close(last)
	}
}
