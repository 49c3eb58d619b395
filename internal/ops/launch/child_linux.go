package launch

import "syscall"

// childAttributes keep a terminal's Ctrl-C for the launcher, and have the kernel
// kill a node, even a paused one, when the launcher dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
