package compiled

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// Code is a contract's bytecode, taken apart into a shape and immutables.
//
// Contracts deployed from one source differ only in their immutables, which a compiler
// leaves in the code as the arguments of PUSH32. For a literal it picks the shortest push,
// so an immutable is taken to be any PUSH32 whose first byte is zero. A wrong guess costs
// only time: programs guard the shape, and read each immutable from the code at hand.
type Code struct {
	shape      uint256.Int // the hash of the bytecode with zeros for its immutables
	offsets    []uint32    // of the immutables in the bytecode, ascending
	immutables []uint256.Int
}

func takeApart(bytecode []byte) *Code {
	c, blank := new(Code), slices.Clone(bytecode)
	for pc := 0; pc < len(blank); pc++ {
		op := vm.OpCode(blank[pc])
		if op == vm.PUSH32 && pc+32 < len(blank) && blank[pc+1] == 0 {
			c.offsets = append(c.offsets, uint32(pc+1))
			c.immutables = append(c.immutables, wordAt(blank, pc+1))
			clear(blank[pc+1 : pc+33])
		}
		if op.IsPush() {
			pc += int(op - vm.PUSH0)
		}
	}
	shape := sha256.Sum256(blank)
	c.shape.SetBytes32(shape[:])
	return c
}

const maxCodeBytes = 8 << 20

func (c *Code) bytes() int { return 192 + 4*cap(c.offsets) + 32*cap(c.immutables) }

// codes remembers bytecode that has been taken apart, by its hash.
type codes struct {
	mu     sync.RWMutex
	byHash map[common.Hash]*Code
	bytes  int
}

// get returns nil for bytecode that belies its hash. Programs are shared,
// so one run's State must not be trusted about what a hash stands for.
func (cs *codes) get(hash common.Hash, bytecode []byte) *Code {
	cs.mu.RLock()
	c := cs.byHash[hash]
	cs.mu.RUnlock()
	if c != nil || crypto.Keccak256Hash(bytecode) != hash {
		return c
	}
	c = takeApart(bytecode)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byHash == nil || cs.bytes > maxCodeBytes {
		cs.byHash, cs.bytes = map[common.Hash]*Code{}, 0
	}
	cs.byHash[hash] = c
	cs.bytes += c.bytes()
	return c
}
