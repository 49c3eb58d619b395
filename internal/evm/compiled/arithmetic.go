package compiled

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// operands returns how many words op takes if it is arithmetic, and 0 if it is not.
func operands(op vm.OpCode) int {
	switch {
	case op == vm.ISZERO || op == vm.NOT || op == vm.CLZ:
		return 1
	case op == vm.ADDMOD || op == vm.MULMOD:
		return 3
	case vm.ADD <= op && op <= vm.SIGNEXTEND || vm.LT <= op && op <= vm.SAR:
		return 2
	}
	return 0
}

// compute sets z, which is none of the operands, to the result of op. a was the top of the stack.
func compute(op vm.OpCode, z, a, b, c *uint256.Int) {
	switch op {
	case vm.ADD:
		z.Add(a, b)
	case vm.MUL:
		z.Mul(a, b)
	case vm.SUB:
		z.Sub(a, b)
	case vm.DIV:
		z.Div(a, b)
	case vm.SDIV:
		z.SDiv(a, b)
	case vm.MOD:
		z.Mod(a, b)
	case vm.SMOD:
		z.SMod(a, b)
	case vm.ADDMOD:
		z.AddMod(a, b, c)
	case vm.MULMOD:
		z.MulMod(a, b, c)
	case vm.EXP:
		z.Exp(a, b)
	case vm.SIGNEXTEND:
		z.ExtendSign(b, a)
	case vm.LT:
		z.SetUint64(bit(a.Lt(b)))
	case vm.GT:
		z.SetUint64(bit(a.Gt(b)))
	case vm.SLT:
		z.SetUint64(bit(a.Slt(b)))
	case vm.SGT:
		z.SetUint64(bit(a.Sgt(b)))
	case vm.EQ:
		z.SetUint64(bit(a.Eq(b)))
	case vm.ISZERO:
		z.SetUint64(bit(a.IsZero()))
	case vm.AND:
		z.And(a, b)
	case vm.OR:
		z.Or(a, b)
	case vm.XOR:
		z.Xor(a, b)
	case vm.NOT:
		z.Not(a)
	case vm.BYTE:
		z.Set(b).Byte(a)
	case vm.SHL:
		z.Lsh(b, shift(a))
	case vm.SHR:
		z.Rsh(b, shift(a))
	case vm.SAR:
		z.SRsh(b, min(shift(a), 255))
	case vm.CLZ:
		z.SetUint64(uint64(256 - a.BitLen()))
	default:
		panic("no such instruction: " + op.String())
	}
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func shift(bits *uint256.Int) uint {
	if bits.LtUint64(256) {
		return uint(bits.Uint64())
	}
	return 256
}
