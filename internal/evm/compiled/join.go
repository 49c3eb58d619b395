package compiled

import (
	"encoding/binary"
	"slices"
)

// A join is a JUMPDEST with a height of the stack and the labels on it, which are mostly the
// return addresses of internal functions. So each caller of a function gets a version of its own.
//
// While all paths come to it the same way, the compiler goes straight through it and keeps what it
// knows. Once one comes another way, all that are compiled later move their stacks into
// one layout, and share the trace that starts there. Every loop has such a place.
type join struct {
	first  route
	shared *exit // nil until paths meet here
}

// A route is the last join that a path passed, and where it last jumped from since.
type route struct {
	join *join
	pc   int
}

// joins reports whether the trace has ended at the JUMPDEST that it has come to.
func (c *compiler) joins() bool {
	// A shape that has grown large stops telling callers apart. Its returns become computed jumps.
	keepsLabels := c.shape.bytes < maxVersionedBytes
	c.key = binary.LittleEndian.AppendUint64(c.key[:0], uint64(c.pc)<<16|uint64(len(c.stack)))
	for i, v := range c.stack {
		if keepsLabels && c.isLabel(v) {
			c.key = binary.LittleEndian.AppendUint64(c.key, uint64(v.n)<<16|uint64(i))
		}
	}
	c.work += joinWork + len(c.stack)/wordsPerWork
	j := c.shape.joins[string(c.key)]
	if j == nil {
		j = &join{first: c.via}
		c.shape.joins[string(c.key)] = j
		c.bytes += joinBytes + len(c.key)
	}
	if j.shared == nil && j.first == c.via {
		c.via = route{join: j}
		return false
	}
	if j.shared == nil {
		j.shared = &exit{from: position{c.pc + 1, c.layout(keepsLabels), route{join: j}}}
		c.bytes += traceBytes + valueBytes*len(c.stack)
	}
	c.gas += opcodes[c.shape.code[c.pc]].price
	c.moveInto(j.shared.from.stack)
	c.leave(instruction{op: opContinue}, exit{join: j})
	return true
}

// layout gives each word of the stack but the labels a register to itself. Words stay
// where they are if they can, since paths that meet have most of their stacks in common.
func (c *compiler) layout(keepsLabels bool) []value {
	var taken [registerCount]bool
	layout, free := slices.Clone(c.stack), firstRegister
	for i, v := range layout {
		if keepsLabels && c.isLabel(v) {
			continue
		}
		register := operand(v.n)
		if v.isConstant() || taken[register] {
			for taken[free] || c.uses[free] > 0 {
				free++
			}
			register = free
		}
		layout[i], taken[register] = value{inRegister, 256, uint32(register)}, true
	}
	return layout
}

// moveInto emits the moves that put the stack into a layout, as if all at once.
func (c *compiler) moveInto(layout []value) {
	var source [registerCount]operand // of each register that is still to be written, or zero
	var readers [registerCount]uint16 // of each register, among those moves
	var targets []operand
	for i, to := range layout {
		if from := c.stack[i]; !to.isConstant() && (from.isConstant() || from.n != to.n) {
			if targets, source[to.n] = append(targets, operand(to.n)), c.operand(from); !from.isConstant() {
				readers[from.n]++
			}
		}
	}
	c.work += len(targets)
	// Writing a register may free the one that it was read from.
	for _, to := range targets {
		for to < registerCount && source[to] != 0 && readers[to] == 0 {
			from := source[to]
			c.move(to, from)
			if source[to], to = 0, from; from < registerCount {
				readers[from]--
			}
		}
	}
	// Only cycles are left.
	for _, first := range targets {
		if source[first] == 0 {
			continue
		}
		c.move(scratch, first)
		to := first
		for source[to] != first {
			from := source[to]
			c.move(to, from)
			source[to], to = 0, from
		}
		c.move(to, scratch)
		source[to] = 0
	}
}
