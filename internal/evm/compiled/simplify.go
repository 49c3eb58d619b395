package compiled

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// arithmetic returns the result of op, by as little as must be left to run time.
func (c *compiler) arithmetic(op vm.OpCode, operands []value) value {
	if folded, ok := c.fold(op, operands); ok {
		return folded
	}
	bits := opcodes[op].bits
	if len(operands) != 2 {
		return c.result(c.instruction(op, operands...), bits)
	}

	a, b := operands[0], operands[1]
	switch op {
	case vm.GT:
		op, a, b = vm.LT, b, a
	case vm.SGT:
		op, a, b = vm.SLT, b, a
	case vm.ADD, vm.MUL, vm.AND, vm.OR, vm.XOR, vm.EQ:
		if a.isConstant() {
			a, b = b, a
		}
	}
	if b.isConstant() {
		word := c.word(b)
		switch {
		case word.IsZero() && (op == vm.ADD || op == vm.SUB || op == vm.OR || op == vm.XOR):
			return a
		case word.IsZero() && op == vm.EQ:
			return c.result(c.instruction(vm.ISZERO, a), 1)
		case op == vm.AND && lowOnes(&word) >= int(a.bits):
			return a
		case op == vm.MUL && isPowerOfTwo(&word):
			op, a, b = vm.SHL, c.number(int(b.bits)-1), a
		case op == vm.DIV && isPowerOfTwo(&word):
			op, a, b = vm.SHR, c.number(int(b.bits)-1), a
		}
	}
	if a.place == small {
		switch {
		case a.n == 0 && (op == vm.SHL || op == vm.SHR || op == vm.SAR):
			return b
		case op == vm.SHR:
			bits = uint16(max(0, int64(b.bits)-int64(a.n)))
		}
	}
	switch op {
	case vm.AND:
		bits = min(a.bits, b.bits)
	case vm.OR, vm.XOR:
		bits = max(a.bits, b.bits)
	}
	return c.result(c.instruction(op, a, b), bits)
}

// fold computes op if its operands are constants.
func (c *compiler) fold(op vm.OpCode, operands []value) (result value, ok bool) {
	var z uint256.Int
	var words [3]uint256.Int
	for i, v := range operands {
		if !v.isConstant() {
			return value{}, false
		}
		words[i] = c.word(v)
	}
	if op == vm.EXP {
		if operands[1].bits > 8 {
			return value{}, false // it is slow, so a run must pay first
		}
		c.gas += params.ExpByteEIP158 * uint64(words[1].ByteLen())
	}
	compute(op, &z, &words[0], &words[1], &words[2])
	return c.constant(&z), true
}

// lowOnes counts the bits that are set from the lowest up.
func lowOnes(word *uint256.Int) int {
	var ones uint256.Int
	return ones.AddUint64(word, 1).Not(&ones).And(&ones, word).BitLen()
}

func isPowerOfTwo(word *uint256.Int) bool {
	var rest uint256.Int
	return !word.IsZero() && rest.SubUint64(word, 1).And(&rest, word).IsZero()
}

// test returns the instruction that branches on a register. It takes the place of the
// comparisons that have just been emitted, if nothing else needs their results.
func (c *compiler) test(condition operand) (in instruction, negated bool) {
	in = instruction{op: opIfNonZero, a: condition}
	for in.op == opIfNonZero && len(c.code) > 0 {
		switch last := c.code[len(c.code)-1]; {
		case last.z != in.a || c.uses[last.z] > 0:
			return in, negated
		case last.op == vm.ISZERO:
			in.a, negated = last.a, !negated
		case branches[last.op] != 0:
			in = instruction{op: branches[last.op], a: last.a, b: last.b}
		default:
			return in, negated
		}
		c.code = c.code[:len(c.code)-1]
	}
	return in, negated
}

var branches = [256]vm.OpCode{vm.EQ: opIfEqual, vm.LT: opIfLess, vm.SLT: opIfSignedLess}
