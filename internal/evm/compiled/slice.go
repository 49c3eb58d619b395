package compiled

import (
	"slices"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A Slice is the part of one run that depends on some of its inputs, without branches, memory or frames.
//
// Its guards demand that all else stays as it was recorded: each branch, address, key, offset and price. So if they hold,
// a whole run on the new inputs would use the same keys and gas, and end with the slice's outputs. A Slice never changes.
type Slice struct {
	// The words of a replay are the constants, then the inputs, then one for each step.
	constants []uint256.Int
	inputs    []Cell
	steps     []step
	outputs   []output
}

// A Cell is a World's number for a place in its state. Numbers are small.
type Cell int32

// A term is the number of a word that a slice knows or computes.
type term uint16

// A step is an arithmetic opcode on up to three terms, or one of the following.
type step struct {
	op      vm.OpCode
	a, b, c term
	n       uint32
}

const (
	// opSplice is a, with some bytes of b. Its n is a splice.
	opSplice = opIfSignedLess + 1 + iota
	// opCharge guards a write of c to a slot that began as a and now is b. Its n is a charge.
	// The branches, from opIfNonZero on, are guards too. Their n is the side to take.
	opCharge
)

type output struct {
	cell Cell
	term term
}

func splice(to, from, size int) uint32 { return uint32(to | from<<8 | size<<16) }

func charge(original, current, value *uint256.Int) uint32 {
	price, refund := StorePrice(original, current, value)
	return uint32(price) | uint32(refund)<<16
}

func (s *step) isGuard() bool {
	return opIfNonZero <= s.op && s.op <= opIfSignedLess || s.op == opCharge
}

// Inputs returns the cells whose first values may change. Those of all others must be as they were recorded.
func (s *Slice) Inputs() []Cell { return s.inputs }

// Outputs yields the cells whose last values depend on the inputs.
func (s *Slice) Outputs(yield func(Cell) bool) {
	for _, o := range s.outputs {
		if !yield(o.cell) {
			return
		}
	}
}

// Replay runs a slice on the first values that read gives, and reports whether its guards held.
// If so, it calls write for each cell whose last value depends on those.
func (r *Runner) Replay(s *Slice, read, write func(Cell, *uint256.Int)) bool {
	first := len(s.constants) + len(s.inputs)
	r.terms = slices.Grow(r.terms[:0], first+len(s.steps))
	words := r.terms[:first+len(s.steps)]
	copy(words, s.constants)
	for i, cell := range s.inputs {
		read(cell, &words[len(s.constants)+i])
	}
	for i := range s.steps {
		in := &s.steps[i]
		z, a, b := &words[first+i], &words[in.a], &words[in.b]
		var found uint64
		switch in.op {
		case opIfNonZero, opIfEqual, opIfLess, opIfSignedLess:
			found = bit(holds(in.op, a, b))
		case opCharge:
			found = uint64(charge(a, b, &words[in.c]))
		case opSplice:
			to, from := a.Bytes32(), b.Bytes32()
			copy(to[byte(in.n):][:byte(in.n>>16)], from[byte(in.n>>8):])
			z.SetBytes32(to[:])
			continue
		default:
			compute(in.op, z, a, b, &words[in.c])
			continue
		}
		if found != uint64(in.n) {
			return false
		}
	}
	for _, o := range s.outputs {
		write(o.cell, &words[o.term])
	}
	return true
}

// slice returns what has been recorded, less the steps that no guard and no cell needs, such as those for the data of logs.
func (rec *recorder) slice() *Slice {
	nodes, outputs := rec.nodes, 0
	for _, c := range rec.cells {
		if c.lasts && c.current != 0 {
			nodes[c.current].needed = true
			outputs++
		}
	}
	var counts [3]int // by origin
	for i := len(nodes) - 1; i > 0; i-- {
		n := &nodes[i]
		if n.needed = n.needed || n.origin == fromInput || n.isGuard(); n.needed {
			nodes[n.a].needed, nodes[n.b].needed, nodes[n.c].needed = true, true, true
			counts[n.origin]++
		}
	}
	s := &Slice{
		constants: make([]uint256.Int, 0, counts[fromConstant]), inputs: make([]Cell, 0, counts[fromInput]),
		steps: make([]step, 0, counts[fromStep]), outputs: make([]output, 0, outputs),
	}
	for i := 1; i < len(nodes); i++ {
		switch n := &nodes[i]; {
		case !n.needed:
		case n.origin == fromConstant:
			n.final, s.constants = term(len(s.constants)), append(s.constants, n.value)
		case n.origin == fromInput:
			n.final, s.inputs = term(counts[fromConstant]+len(s.inputs)), append(s.inputs, Cell(n.n))
		default:
			n.final = term(counts[fromConstant] + counts[fromInput] + len(s.steps))
			s.steps = append(s.steps, step{n.op, nodes[n.a].final, nodes[n.b].final, nodes[n.c].final, n.n})
		}
	}
	for i, c := range rec.cells {
		if c.lasts && c.current != 0 {
			s.outputs = append(s.outputs, output{Cell(i), nodes[c.current].final})
		}
	}
	return s
}
