package node

import (
	"os"
	"strconv"
	"syscall"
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
