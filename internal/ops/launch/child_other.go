//go:build !linux

package launch

import "syscall"

// childAttributes leave a node in the launcher's process group. Only Linux can
// tie it to the launcher's life, so here it survives a kill -9 of the launcher alone.
func childAttributes() *syscall.SysProcAttr { return nil }
