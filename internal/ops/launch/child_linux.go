package launch

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keep a terminal's Ctrl-C for the launcher, and have the kernel
// kill a node, even a paused one, when the launcher dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// awaitStop waits until SIGSTOP has stopped all of a process's threads. They
// run on until the one that got the signal has a core, which a busy machine delays.
func awaitStop(pid int) {
	for deadline := time.Now().Add(stopPatience); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WNOHANG, nil); err != nil || info.Signo != 0 {
			return
		}
	}
}
