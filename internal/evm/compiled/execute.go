package compiled

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// execute runs a frame's code to its end. The commonest instructions are written out
// here, limb by limb: a call, or a copy of a whole word, takes longer than they do.
// The switch is sparse on purpose. Go would make a jump table of a dense one, and processors
// predict long sequences of indirect jumps far worse than those of comparisons.
func (r *Runner) execute(f *frame) (output []byte, reverted bool) {
	t := f.shape.start.Load()
	if t == nil {
		t = r.follow(f, &f.shape.entry)
	}
	for code, i := t.code, 0; ; {
		in := &code[i]
		i++
		z, a, b := &f.registers[in.z%registerCount], &f.registers[in.a%registerCount], &f.registers[in.b%registerCount]
		if in.a >= registerCount {
			a = &t.constants[in.a-registerCount]
		}
		if in.b >= registerCount {
			b = &t.constants[in.b-registerCount]
		}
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
		case vm.CALLDATASIZE:
			z.SetUint64(uint64(len(f.input)))
			continue
		case vm.RETURNDATASIZE:
			z.SetUint64(uint64(len(f.returned)))
			continue
		case opImmutable:
			z.SetBytes32(f.bytecode[in.n:])
			continue
		case vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.ADDMOD, vm.MULMOD, vm.SIGNEXTEND, vm.XOR, vm.NOT, vm.BYTE, vm.SHL, vm.SHR, vm.SAR, vm.CLZ:
			compute(in.op, z, a, b, &f.registers[0])
			continue
		//lint:ignore ST1015 it belongs with the cases above, which go on to the next instruction
		default:
			f.pay(uint64(in.n))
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
			f.pay(uint64(in.n))
			t = r.jump(f, t, a)
			code, i = t.code, 0
			continue
		case opGiveUp:
			panic(GaveUp)
		case vm.STOP:
			f.pay(uint64(in.n))
			return nil, false
		case vm.RETURN, vm.REVERT:
			f.pay(uint64(in.n))
			return f.area(a, b), in.op == vm.REVERT
		}
		f.pay(uint64(in.n))
		// The processor predicts a branch. With side as an index, all that follows would wait for the condition.
		next := t.next[0].Load()
		if side != 0 {
			next = t.next[1].Load()
		}
		if next == nil {
			next = r.follow(f, &t.exits.sides[side])
		}
		t, code, i = next, next.code, 0
	}
}

// word is area for one word.
func (f *frame) word(offset *uint256.Int) *[32]byte {
	if at := offset[0]; at>>32|offset[1]|offset[2]|offset[3] == 0 && at+32 <= uint64(len(f.memory)) {
		return (*[32]byte)(f.memory[at : at+32])
	}
	return (*[32]byte)(f.area(offset, &uint256.Int{32}))
}
