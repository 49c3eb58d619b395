// Package compiled turns runs of go-ethereum's interpreter into straight-line
// programs, and runs those instead when a call takes the same path again.
//
// A program either does to the World exactly what the interpreter would, or does a
// prefix of that and gives up. The caller then starts again on the interpreter.
package compiled

import (
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A Program is the paths that calls to one function have taken, through every
// contract that they entered.
//
// Most of what the interpreter does for a call is the same each time: it shuffles
// the stack, jumps, and copies arguments through memory from frame to frame. Record
// watches one run and keeps only what depends on its inputs: arithmetic on registers,
// effects on the World, and guards. A guard stands wherever the run's course
// depended on a value: a branch, a jump target, a memory offset, the shape of a callee's Code.
// While the guards hold, the interpreter would execute the very same opcodes, so
// the gas of all those with a fixed price is one number for each effect.
//
// Effects and guards keep their order, and an effect first pays for all that came
// before it. So a program asks the World only what the interpreter would have asked
// by then, even in a run that it goes on to give up. Nothing is assumed about state:
// whether a slot is warm, or the same as another, is the World's business on each run.
//
// Arithmetic is placed just before its first use. That drops what is never used, and
// makes a path's instructions up to a guard independent of what follows it. Paths
// therefore share their beginnings and form a tree: a guard that fails leads to a
// branch, which starts with the same guard expecting another value. No work is done twice.
//
// A Program is immutable, except that a guard without a branch may gain one.
type Program struct {
	start int // how many instructions lead here from the root
	code  []instruction
	uses  atomic.Uint64 // runs that ended at the end of code
}

// A register holds the result of the instruction with the same number.
type register uint16

type instruction struct {
	op      vm.OpCode
	a, b, c register
	gas     uint32 // the fixed price of the opcodes since the last effect, with this one
	n       uint32 // a length of data in bytes, an offset in calldata, or a guard's truth
	*extra
}

type extra struct {
	word   uint256.Int // a constant, or what a guard expects
	topics []register
	data   []register // n bytes, in words
	branch atomic.Pointer[Program]
}

// Instructions go by the names of the opcodes that they stand for. These have no use for theirs.
const (
	opConstant   = vm.PUSH32
	opGuardWord  = vm.JUMP     // a equals word
	opGuardTruth = vm.JUMPI    // a is zero if and only if n is
	opImmutable  = vm.CODECOPY // number n&0xffff of the code of the run's frame number n>>16
	opLeave      = vm.STOP     // ends an inner frame, and reverts it if n is 1
	opJoin       = vm.MSTORE   // only while recording: a word made of bytes of others
)

// newProgram copies code into three blocks of memory, which a run reads from front to back.
// A program that is seldom run has left the processor's caches, and that order lets them fetch ahead.
func newProgram(start int, code []instruction) *Program {
	p := &Program{start: start, code: slices.Clone(code)}
	var extraCount, registerCount int
	for _, in := range code {
		if in.extra != nil {
			extraCount, registerCount = extraCount+1, registerCount+len(in.topics)+len(in.data)
		}
	}
	extras, registers := make([]extra, extraCount), make([]register, registerCount)
	move := func(from []register) (to []register) {
		n := copy(registers, from)
		to, registers = registers[:n], registers[n:]
		return to
	}
	for i, in := range code {
		if in.extra != nil {
			extras[0] = extra{word: in.word, topics: move(in.topics), data: move(in.data)}
			p.code[i].extra, extras = &extras[0], extras[1:]
		}
	}
	return p
}

func (in *instruction) isGuard() bool { return in.op == opGuardWord || in.op == opGuardTruth }

func (in *instruction) equal(other *instruction) bool {
	return in.op == other.op && in.a == other.a && in.b == other.b && in.c == other.c && in.gas == other.gas && in.n == other.n &&
		(in.extra == nil || in.word == other.word && slices.Equal(in.topics, other.topics) && slices.Equal(in.data, other.data))
}

// graft adds a path to the tree at the guard where it parts from it. It returns
// the branch, or nil if the path is there already. Only one graft may run at a time.
func (p *Program) graft(path []instruction) *Program {
	for i := 0; i < len(path) && i-p.start < len(p.code); {
		switch in := &p.code[i-p.start]; {
		case in.equal(&path[i]):
			i++
		case !in.isGuard():
			return nil // no run would get past here to the path
		case in.branch.Load() != nil:
			p = in.branch.Load()
		default:
			branch := newProgram(i, path[i:])
			in.branch.Store(branch)
			return branch
		}
	}
	return nil
}

// bytes estimates the memory of p, without its branches.
func (p *Program) bytes() int {
	total := 256
	for i := range p.code {
		if total += 24; p.code[i].extra != nil {
			total += 112 + 2*len(p.code[i].data)
		}
	}
	return total
}
