// Package compiled runs bytecode as compiled traces, several times faster than go-ethereum's interpreter.
//
// A run either does to the World exactly what the interpreter would, or does a prefix of
// that and gives up. The caller then starts again on the interpreter. So only the common
// cases are here: every frame ends by STOP, RETURN or REVERT.
//
// Most opcodes only shuffle the stack and jump. The compiler does that once, on a stack whose
// words are constants or the names of registers, and emits instructions for the rest. It
// follows every jump whose target it knows, so a call of an internal function and its return
// cost nothing at run time. It stops at the first branch that it can't decide, and each side
// is compiled when a run first takes it. This is lazy basic block versioning
// (Chevalier-Boisvert and Feeley, 2015), with return addresses in the place of types.
//
// Paths that have parted share their traces again where they meet (join.go). Twenty branches
// in a row are a million paths, but only some dozens of traces.
//
// Gas with a fixed price is added up by the compiler, and paid at the end of each trace and
// before each effect. Work that grows with its operands is paid for first.
package compiled

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A trace is a run of instructions of which only the last decides what comes next.
type trace struct {
	code      []instruction
	constants []uint256.Int // its shape's, so far
	// next is where a branch leads if its condition is false, and if it is true. A trace
	// is entered here only once a run through it has been checked against the interpreter.
	next  [2]atomic.Pointer[trace]
	exits *exits
}

// exits are the slow ways out of a trace.
type exits struct {
	sides [2]exit
	// computed has an *exit for each target that a computed jump has had. They start from sides[0].
	computed *sync.Map
}

// An exit leads to a trace that may not exist yet. The shape's lock guards it.
type exit struct {
	link  *atomic.Pointer[trace] // gets the trace once it has been checked
	from  position
	join  *join // instead of from
	trace *trace
}

// An operand is the number of a register, or registerCount plus that of a constant.
type operand uint16

const (
	// The registers before scratch carry an instruction's operands after the second.
	scratch       operand = 5
	firstRegister operand = 6
	registerCount         = 512
)

// An instruction puts in register z the result of op on a, which was the top of the stack, and b.
type instruction struct {
	op       vm.OpCode
	shortcut shortcut
	z, a, b  operand
	// For an effect, and at the end of a trace, n is the gas to pay first: the fixed prices since
	// the last payment. For opImmutable it is an offset in the code.
	n uint32
	// small is the last of a and b that is a constant of 32 bits, for the shortcut.
	small uint32
}

// Instructions go by the names of the opcodes that they stand for. The others take numbers that Ethereum leaves free.
const (
	opMove = vm.KECCAK256 + 1 + iota
	opImmutable

	// These, STOP, RETURN and REVERT end a trace.
	opGiveUp
	opComputedJump
	opContinue // as if on a false condition
	opIfNonZero
	opIfEqual
	opIfLess
	opIfSignedLess
)

const (
	// maxHeight is the highest stack that is compiled. Only deep recursion gets there.
	maxHeight = registerCount - int(firstRegister)
	// maxOpcodes ends a trace. It bounds the work that a run can do after its gas has run out.
	maxOpcodes = 128
)
