package process

import (
	"runtime"
	"runtime/debug"
	"syscall"
)

// useHugePages asks for huge pages behind the heap's next so many bytes, but for the first of those. Many systems give them only on request.
//
// Caches of keys are read at random, so with small pages most look-ups miss the TLB, which is expensive on a virtual machine. Go has no setting
// for this. But it maps address space only once, so the advice on a block that is freed untouched stays for all that is later put there.
// It clears a whole block if any of its pages has been used before, so the blocks are small.
func useHugePages(smallBytes, bytes int) {
	const blockBytes = 8 << 20
	percent := debug.SetGCPercent(-1)
	var blocks [][]byte
	for taken := 0; taken < bytes; taken += blockBytes {
		block := make([]byte, blockBytes)
		if blocks = append(blocks, block); taken >= smallBytes {
			_ = syscall.Madvise(block, syscall.MADV_HUGEPAGE) // only speed depends on it
		}
	}
	runtime.KeepAlive(blocks)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}
