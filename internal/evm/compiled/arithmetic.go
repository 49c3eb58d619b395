package compiled

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// compute sets z, which may be a or b, to the result of op. a was the top of the stack.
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
		// Most products fit in a word. MulMod would first compute a reciprocal of the modulus.
		if a.BitLen()+b.BitLen() <= 256 {
			z.Mod(z.Mul(a, b), c)
		} else {
			z.MulMod(a, b, c)
		}
	case vm.EXP:
		z.Exp(a, b)
	case vm.SIGNEXTEND:
		index := *a
		z.ExtendSign(b, &index)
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
		index := *a
		z.Set(b).Byte(&index)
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

func shift(n *uint256.Int) uint {
	if n.LtUint64(256) {
		return uint(n.Uint64())
	}
	return 256
}

// less is 1 if a < b, and otherwise 0.
func less(a, b *uint256.Int) uint64 {
	_, borrow := bits.Sub64(a[0], b[0], 0)
	_, borrow = bits.Sub64(a[1], b[1], borrow)
	_, borrow = bits.Sub64(a[2], b[2], borrow)
	_, borrow = bits.Sub64(a[3], b[3], borrow)
	return borrow
}

func signedLess(a, b *uint256.Int) uint64 { return less(a, b) ^ (a[3]^b[3])>>63 }
