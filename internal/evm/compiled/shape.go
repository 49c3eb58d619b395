package compiled

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A shape is bytecode with zeros for its immutables, and the traces that all its contracts share.
type shape struct {
	code      string
	jumpDests []uint64 // a bit for each byte
	start     atomic.Pointer[trace]

	mu        sync.Mutex
	entry     exit // leads to start
	joins     map[string]*join
	constants []uint256.Int
	numbers   map[uint256.Int]uint32 // of the constants
	bytes     int
	// Traces are compiled in the order in which they run. They lie side by side in that order, so the processor can fetch them ahead.
	spareTraces []trace
	spareCode   []instruction
}

// isImmutable guesses whether the argument of a PUSH32, with which code starts, is an immutable.
//
// Contracts deployed from one source differ only in those. The literals that are worth knowing in
// advance are negative numbers, masks and selectors, so any other word is read from the code at hand.
// A wrong guess costs only time.
func isImmutable[T string | []byte](code T) bool {
	return len(code) >= 32 && (code[0] == 0 || code[0]&code[1]&code[2] != 0xff && code[29]|code[30]|code[31] != 0)
}

func newShape(bytecode []byte) *shape {
	s := &shape{jumpDests: make([]uint64, len(bytecode)/64+1), joins: map[string]*join{}, numbers: map[uint256.Int]uint32{}}
	blank := slices.Clone(bytecode)
	for pc := 0; pc < len(blank); pc++ {
		switch op := vm.OpCode(blank[pc]); {
		case op == vm.JUMPDEST:
			s.jumpDests[pc/64] |= 1 << (pc % 64)
		case op == vm.PUSH32 && isImmutable(blank[pc+1:]):
			clear(blank[pc+1 : pc+33])
			fallthrough
		case op.IsPush():
			pc += int(op - vm.PUSH0)
		}
	}
	s.code, s.entry.link, s.bytes = string(blank), &s.start, shapeBytes+len(blank)*9/8
	return s
}

func (s *shape) isJumpDest(pc uint64) bool {
	return pc < uint64(len(s.code)) && s.jumpDests[pc/64]>>(pc%64)&1 != 0
}

func (s *shape) size() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}
