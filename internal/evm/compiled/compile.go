package compiled

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A value is what the compiler knows of a word on the stack.
type value struct {
	place place
	bits  uint16 // the word is below 2**bits
	n     uint32
}

type place uint8

const (
	inRegister place = iota // number n
	small                   // the constant n
	large                   // the constant shape.constants[n]
)

func (v value) isConstant() bool { return v.place != inRegister }

// A position is a place in the code, with what is known on arriving there.
type position struct {
	pc    int
	stack []value
	via   route
}

// A compiler makes one trace at a time, under its shape's lock.
type compiler struct {
	position
	shape *shape
	code  []instruction
	gas   uint64                // not yet paid
	uses  [registerCount]uint16 // how many words of the stack each register holds
	exits *exits
	key   []byte
	// work is what the trace has cost to make, in opcodes, and bytes is the memory that it keeps.
	work, bytes int
}

// compile returns the trace that starts at from.
func (c *compiler) compile(s *shape, from position) *trace {
	*c = compiler{
		position: position{from.pc, append(c.stack[:0], from.stack...), from.via},
		shape:    s, code: c.code[:0], key: c.key, work: traceWork + len(from.stack)/wordsPerWork, bytes: traceBytes,
	}
	for _, v := range c.stack {
		c.retain(v)
	}
	for n := 1; c.step(); n++ {
		if n == maxOpcodes {
			c.leave(instruction{op: opContinue}, exit{from: c.here()})
			break
		}
	}
	t := &carve(&s.spareTraces, 1, s.bytes/traceBytes/4)[0]
	t.code, t.constants, t.exits = carve(&s.spareCode, len(c.code), s.bytes/instructionBytes/16), s.constants, c.exits
	for i := range copy(t.code, c.code) {
		t.code[i].chooseShortcut(s.constants)
	}
	if t.exits != nil {
		t.exits.sides[0].link, t.exits.sides[1].link = &t.next[0], &t.next[1]
	}
	c.bytes += instructionBytes * len(t.code)
	c.shape, c.exits, c.via = nil, nil, route{} // so that the cache can let them go
	return t
}

// carve takes n elements from spare, which it renews with some more than that.
func carve[T any](spare *[]T, n, more int) (taken []T) {
	if len(*spare) < n {
		*spare = make([]T, n+more)
	}
	taken, *spare = (*spare)[:n:n], (*spare)[n:]
	return taken
}

// step compiles an opcode, and reports whether the trace goes on.
func (c *compiler) step() bool {
	c.work++
	op := vm.STOP
	if c.pc < len(c.shape.code) {
		op = vm.OpCode(c.shape.code[c.pc])
	}
	info, top := &opcodes[op], len(c.stack)-1
	if info.kind == unsupported || len(c.stack) < info.takes || len(c.stack)-info.takes+info.leaves > maxHeight {
		return c.giveUp()
	}
	if op == vm.JUMPDEST && c.joins() {
		return false
	}
	pc := c.pc
	c.pc, c.gas = pc+1, c.gas+info.price

	switch {
	case info.kind != structural:
		c.operate(op, info)
		return info.kind != final
	case op.IsPush():
		c.pushArgument(int(op - vm.PUSH0))
	case vm.DUP1 <= op && op <= vm.DUP16:
		c.push(c.stack[top-int(op-vm.DUP1)])
	case vm.SWAP1 <= op && op <= vm.SWAP16:
		other := top - 1 - int(op-vm.SWAP1)
		c.stack[top], c.stack[other] = c.stack[other], c.stack[top]
	case op == vm.POP:
		c.pop()
	case op == vm.PC:
		c.push(c.number(pc))
	case op == vm.CODESIZE:
		c.push(c.number(len(c.shape.code)))
	case op == vm.JUMP:
		return c.jump(c.pop())
	case op == vm.JUMPI:
		return c.branch(c.pop(), c.pop())
	}
	return true
}

func (c *compiler) pushArgument(size int) {
	at := c.pc
	if c.pc += size; size == 32 && isImmutable(c.shape.code[at:]) {
		c.push(c.result(instruction{op: opImmutable, n: uint32(at)}, 256))
		return
	}
	var padded [32]byte
	copy(padded[32-size:], c.shape.code[at:])
	c.push(c.constant(new(uint256.Int).SetBytes32(padded[:])))
}

// operate compiles an opcode that is not structural.
func (c *compiler) operate(op vm.OpCode, info *opcode) {
	var operands [7]value
	for i := range info.takes {
		operands[i] = c.pop()
	}
	if info.kind == arithmetic {
		c.push(c.arithmetic(op, operands[:info.takes]))
		return
	}
	in := c.instruction(op, operands[:info.takes]...)
	if info.kind != simple {
		in = c.paying(in)
	}
	if info.leaves > 0 {
		c.push(c.result(in, info.bits))
	} else {
		c.code = append(c.code, in)
	}
}

func (c *compiler) paying(in instruction) instruction {
	in.n, c.gas = uint32(c.gas), 0
	return in
}

// instruction puts the operands where op expects them, and returns the instruction to emit next.
func (c *compiler) instruction(op vm.OpCode, operands ...value) instruction {
	in := instruction{op: op}
	for i, v := range operands {
		switch i {
		case 0:
			in.a = c.operand(v)
		case 1:
			in.b = c.operand(v)
		default:
			c.move(operand(i-2), c.operand(v))
		}
	}
	return in
}

func (c *compiler) move(to, from operand) {
	c.code = append(c.code, instruction{op: opMove, z: to, a: from})
}

// result emits an instruction into a free register, which may be that of an operand.
func (c *compiler) result(in instruction, bits uint16) value {
	in.z = c.freeRegister()
	c.code = append(c.code, in)
	return value{inRegister, bits, uint32(in.z)}
}

func (c *compiler) freeRegister() operand {
	return firstRegister + operand(slices.Index(c.uses[firstRegister:], 0))
}

func (c *compiler) jump(target value) bool {
	if c.via.pc = c.pc; !target.isConstant() {
		c.leave(c.instruction(opComputedJump, target), exit{from: c.here()})
		c.exits.computed = new(sync.Map)
		c.bytes += traceBytes
		return false
	}
	if !c.isLabel(target) {
		return c.giveUp()
	}
	c.pc = int(target.n)
	return true
}

func (c *compiler) branch(target, condition value) bool {
	switch {
	case condition.isConstant() && condition.bits == 0:
		return true
	case condition.isConstant():
		return c.jump(target)
	case !c.isLabel(target): // no compiler emits a conditional jump to a computed target
		return c.giveUp()
	}
	in, negated := c.test(c.operand(condition))
	sides := [2]exit{{from: c.here()}}
	sides[1].from = position{int(target.n), sides[0].from.stack, route{c.via.join, c.pc}}
	if negated {
		sides[0], sides[1] = sides[1], sides[0]
	}
	c.leave(in, sides[:]...)
	return false
}

func (c *compiler) giveUp() bool {
	c.code = append(c.code, instruction{op: opGiveUp})
	return false
}

// leave ends the trace.
func (c *compiler) leave(last instruction, sides ...exit) {
	c.code, c.exits = append(c.code, c.paying(last)), new(exits)
	copy(c.exits.sides[:], sides)
}

func (c *compiler) here() position {
	c.bytes += valueBytes * len(c.stack)
	return position{c.pc, slices.Clone(c.stack), c.via}
}

func (c *compiler) push(v value) {
	c.stack = append(c.stack, v)
	c.retain(v)
}

func (c *compiler) retain(v value) {
	if !v.isConstant() {
		c.uses[v.n]++
	}
}

// pop frees the value's register, which keeps its word until the next result.
func (c *compiler) pop() value {
	v := c.stack[len(c.stack)-1]
	if c.stack = c.stack[:len(c.stack)-1]; !v.isConstant() {
		c.uses[v.n]--
	}
	return v
}

// isLabel reports whether v is a constant that a jump may go to.
func (c *compiler) isLabel(v value) bool { return v.place == small && c.shape.isJumpDest(uint64(v.n)) }

func (c *compiler) number(n int) value { return c.constant(&uint256.Int{uint64(n)}) }

// constant returns equal values for equal words.
func (c *compiler) constant(word *uint256.Int) value {
	bits := uint16(word.BitLen())
	if bits > 32 {
		return value{large, bits, c.intern(word)}
	}
	return value{small, bits, uint32(word[0])}
}

func (c *compiler) intern(word *uint256.Int) uint32 {
	s := c.shape
	n, known := s.numbers[*word]
	if !known {
		n = uint32(len(s.constants))
		s.constants, s.numbers[*word] = append(s.constants, *word), n
		c.work, c.bytes = c.work+constantWork, c.bytes+constantBytes
	}
	return n
}

// word returns a constant's word.
func (c *compiler) word(v value) uint256.Int {
	if v.place == large {
		return c.shape.constants[v.n]
	}
	return uint256.Int{uint64(v.n)}
}

func (c *compiler) operand(v value) operand {
	switch v.place {
	case small:
		return registerCount + operand(c.intern(&uint256.Int{uint64(v.n)}))
	case large:
		return registerCount + operand(v.n)
	}
	return operand(v.n)
}
