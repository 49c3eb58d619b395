package process

import (
	"runtime/debug"
	"syscall"
)

// useHugePages asks for huge pages behind the heap's next so many bytes, but for the first of those. Many systems give them only on request.
//
// Caches of keys are read at random, so with small pages most look-ups miss the TLB, which is dear on a virtual machine. Go has no setting
// for this. But it maps address space only once, so the advice on a block that is freed untouched stays for all that is later put there.
func useHugePages(smallBytes, bytes int) {
	_ = syscall.Madvise(make([]byte, bytes)[smallBytes:], syscall.MADV_HUGEPAGE) // only speed depends on it
	debug.FreeOSMemory()
}
