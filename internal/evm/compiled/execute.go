package compiled

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// execute runs a frame's code to its end. The commonest instructions are written out
// here, limb by limb: a call, or a copy of a whole word, takes longer than they do.
func (r *Runner) execute(f *frame) (output []byte, reverted bool) {
	t := f.code.shape.start.Load()
	if t == nil {
		t = r.follow(f, &f.code.shape.entry)
	}
	pages := [2]*page{&f.registers, t.constants}
	for code, i := t.code, 0; ; {
		in := &code[i]
		i++
		z, a, b := &f.registers[in.z%pageWords], &pages[in.a/pageWords%2][in.a%pageWords], &pages[in.b/pageWords%2][in.b%pageWords]
		var side uint64
		switch in.op {
		case opMove:
			z[0], z[1], z[2], z[3] = a[0], a[1], a[2], a[3]
			continue
		case vm.ADD:
			z0, carry := bits.Add64(a[0], b[0], 0)
			z1, carry := bits.Add64(a[1], b[1], carry)
			z2, carry := bits.Add64(a[2], b[2], carry)
			z3, _ := bits.Add64(a[3], b[3], carry)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case vm.SUB:
			z0, borrow := bits.Sub64(a[0], b[0], 0)
			z1, borrow := bits.Sub64(a[1], b[1], borrow)
			z2, borrow := bits.Sub64(a[2], b[2], borrow)
			z3, _ := bits.Sub64(a[3], b[3], borrow)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case vm.AND:
			z.And(a, b)
			continue
		case vm.OR:
			z.Or(a, b)
			continue
		case vm.ISZERO:
			z.SetUint64(bit(a.IsZero()))
			continue
		case vm.EQ:
			z.SetUint64(bit(a.Eq(b)))
			continue
		case vm.LT:
			z.SetUint64(less(a, b))
			continue
		case vm.SLT:
			z.SetUint64(signedLess(a, b))
			continue
		case vm.MUL:
			z.Mul(a, b)
			continue
		case vm.MLOAD:
			word := f.word(a)
			z[3], z[2] = binary.BigEndian.Uint64(word[:]), binary.BigEndian.Uint64(word[8:])
			z[1], z[0] = binary.BigEndian.Uint64(word[16:]), binary.BigEndian.Uint64(word[24:])
			continue
		case vm.MSTORE:
			b.PutUint256(f.word(a)[:])
			continue
		case opPay:
			f.pay(uint64(in.a) | uint64(in.b)<<16)
			continue
		case opImmutable:
			*z = f.code.immutables[in.a]
			continue
		case vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.ADDMOD, vm.MULMOD, vm.SIGNEXTEND, vm.XOR, vm.NOT, vm.BYTE, vm.SHL, vm.SHR, vm.SAR, vm.CLZ:
			compute(in.op, z, a, b, &f.registers[0])
			continue
		//lint:ignore ST1015 it belongs with the cases above, which go on to the next instruction
		default:
			r.effect(f, in.op, z, a, b)
			continue

		case opContinue:
		case opIfNonZero:
			side = bit(!a.IsZero())
		case opIfEqual:
			side = bit(a.Eq(b))
		case opIfLess:
			side = less(a, b)
		case opIfSignedLess:
			side = signedLess(a, b)
		case opComputedJump:
			f.pay(uint64(t.gas))
			t = r.jump(f, t, a)
			code, i, pages[1] = t.code, 0, t.constants
			continue
		case opGiveUp:
			panic(GaveUp)
		case vm.STOP:
			f.pay(uint64(t.gas))
			return nil, false
		case vm.RETURN, vm.REVERT:
			f.pay(uint64(t.gas))
			return f.area(a, b), in.op == vm.REVERT
		}
		f.pay(uint64(t.gas))
		next := t.next[side%2].Load()
		if next == nil {
			next = r.follow(f, &t.exits.sides[side%2])
		}
		t, code, i, pages[1] = next, next.code, 0, next.constants
	}
}

var wordSize = uint256.Int{32}

// word is area for one word.
func (f *frame) word(offset *uint256.Int) *[32]byte {
	if offset[0]>>32|offset[1]|offset[2]|offset[3] != 0 || offset[0]+32 > uint64(len(f.memory)) {
		f.area(offset, &wordSize)
	}
	return (*[32]byte)(f.memory[offset[0]:])
}
