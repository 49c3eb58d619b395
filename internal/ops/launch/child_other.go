//go:build !linux

package launch

import "syscall"

// childAttributes leave a node in the launcher's process group. Only Linux can
// tie it to the launcher's life, so here it survives a kill -9 of the launcher alone.
func childAttributes() *syscall.SysProcAttr { return nil }

// awaitStop does not wait, so here a paused node may run on for a moment.
func awaitStop(int) {}
