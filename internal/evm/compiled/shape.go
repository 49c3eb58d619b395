package compiled

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// Code is a contract's bytecode, taken apart into a shape and immutables.
//
// Contracts deployed from one source differ only in their immutables, which a compiler
// leaves in the code as the arguments of PUSH32. For a literal it picks the shortest push,
// so an immutable is taken to be any PUSH32 whose first byte is zero. A wrong guess costs
// only time: traces read each immutable from the code at hand.
type Code struct {
	shape      *shape
	immutables []uint256.Int
}

// A shape is bytecode with zeros for its immutables, and the traces that all its contracts share.
type shape struct {
	code       string
	immutables []uint32 // their offsets, ascending
	jumpDests  []uint64 // a bit for each byte
	start      atomic.Pointer[trace]

	mu      sync.Mutex
	entry   exit // leads to start
	joins   map[string]*join
	large   []uint256.Int
	inLarge map[uint256.Int]uint32
	page    *page // the newest page of constants
	inPage  map[value]operand
	bytes   int
}

func takeApart(bytecode []byte) *Code {
	s := &shape{jumpDests: make([]uint64, len(bytecode)/64+1), joins: map[string]*join{}, inLarge: map[uint256.Int]uint32{}}
	c, blank := &Code{shape: s}, append([]byte(nil), bytecode...)
	for pc := 0; pc < len(blank); pc++ {
		switch op := vm.OpCode(blank[pc]); {
		case op == vm.JUMPDEST:
			s.jumpDests[pc/64] |= 1 << (pc % 64)
		case op == vm.PUSH32 && pc+32 < len(blank) && blank[pc+1] == 0 && len(s.immutables) < 1<<16:
			s.immutables = append(s.immutables, uint32(pc+1))
			c.immutables = append(c.immutables, *new(uint256.Int).SetBytes32(blank[pc+1:]))
			clear(blank[pc+1 : pc+33])
			fallthrough
		case op.IsPush():
			pc += int(op - vm.PUSH0)
		}
	}
	s.code, s.entry.link, s.bytes = string(blank), &s.start, shapeBytes+len(blank)*5/4
	return c
}

func (s *shape) isJumpDest(pc uint64) bool {
	return pc < uint64(len(s.code)) && s.jumpDests[pc/64]>>(pc%64)&1 != 0
}

func (s *shape) size() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}
