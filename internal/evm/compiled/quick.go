package compiled

import (
	"encoding/binary"
	"math/bits"
)

// runShortcuts runs from an instruction of a trace, and returns the first that has no shortcut or can't take it: one that needs a larger buffer of memory, more gas or a new trace.
//
// Shortcuts are written out limb by limb, and this function must call nothing. Otherwise Go would save the loop's variables at every instruction.
func (f *frame) runShortcuts(t *trace, i int) (*trace, int) {
	for ; ; i++ {
		in := &t.code[i]
		var taken bool
		var next *trace
		var end uint64 // of the memory that a store needs
		switch in.shortcut {
		case moveRegister:
			z, a := f.register(in.z), f.register(in.a)
			z[0], z[1], z[2], z[3] = a[0], a[1], a[2], a[3]
			continue
		case moveSmall:
			f.register(in.z).SetUint64(uint64(in.small))
			continue
		case addRegisters:
			z, a, b := f.register(in.z), f.register(in.a), f.register(in.b)
			z0, carry := bits.Add64(a[0], b[0], 0)
			z1, carry := bits.Add64(a[1], b[1], carry)
			z2, carry := bits.Add64(a[2], b[2], carry)
			z3, _ := bits.Add64(a[3], b[3], carry)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case addSmall:
			z, a := f.register(in.z), f.register(in.a)
			z0, carry := bits.Add64(a[0], uint64(in.small), 0)
			z1, carry := bits.Add64(a[1], 0, carry)
			z2, carry := bits.Add64(a[2], 0, carry)
			z3, _ := bits.Add64(a[3], 0, carry)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case subtractRegisters:
			z, a, b := f.register(in.z), f.register(in.a), f.register(in.b)
			z0, borrow := bits.Sub64(a[0], b[0], 0)
			z1, borrow := bits.Sub64(a[1], b[1], borrow)
			z2, borrow := bits.Sub64(a[2], b[2], borrow)
			z3, _ := bits.Sub64(a[3], b[3], borrow)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case subtractSmall:
			z, a := f.register(in.z), f.register(in.a)
			z0, borrow := bits.Sub64(a[0], uint64(in.small), 0)
			z1, borrow := bits.Sub64(a[1], 0, borrow)
			z2, borrow := bits.Sub64(a[2], 0, borrow)
			z3, _ := bits.Sub64(a[3], 0, borrow)
			z[0], z[1], z[2], z[3] = z0, z1, z2, z3
			continue
		case addLarge:
			f.register(in.z).Add(f.register(in.a), &t.constants[in.b-registerCount])
			continue
		case multiplyBySmall:
			z, a, b := f.register(in.z), f.register(in.a), uint64(in.small)
			if a[2]|a[3] != 0 {
				return t, i
			}
			middle, z0 := bits.Mul64(a[0], b)
			z2, z1 := bits.Mul64(a[1], b)
			z1, carry := bits.Add64(z1, middle, 0)
			z[0], z[1], z[2], z[3] = z0, z1, z2+carry, 0
			continue
		case andRegisters:
			f.register(in.z).And(f.register(in.a), f.register(in.b))
			continue
		case equalRegisters:
			f.register(in.z).SetUint64(bit(f.register(in.a).Eq(f.register(in.b))))
			continue
		case aboveSmall:
			f.register(in.z).SetUint64(bit(f.register(in.b).GtUint64(uint64(in.small))))
			continue
		case maskAddress:
			z, a := f.register(in.z), f.register(in.a)
			z[0], z[1], z[2], z[3] = a[0], a[1], uint64(uint32(a[2])), 0
			continue
		case maskLarge:
			f.register(in.z).And(f.register(in.a), &t.constants[in.b-registerCount])
			continue
		case maskSmall:
			f.register(in.z).SetUint64(f.register(in.a)[0] & uint64(in.small))
			continue
		case orRegisters:
			f.register(in.z).Or(f.register(in.a), f.register(in.b))
			continue
		case isZero:
			f.register(in.z).SetUint64(bit(f.register(in.a).IsZero()))
			continue
		case lessRegisters:
			f.register(in.z).SetUint64(less(f.register(in.a), f.register(in.b)))
			continue
		case shiftLeftSmall: // each limb is written after all that need it have read it
			z, b, n := f.register(in.z), f.register(in.b), in.small%64
			z[3] = b[3]<<n | b[2]>>1>>(^n%64)
			z[2] = b[2]<<n | b[1]>>1>>(^n%64)
			z[1] = b[1]<<n | b[0]>>1>>(^n%64)
			z[0] = b[0] << n
			for range min(in.small/64, 4) {
				z[3], z[2], z[1], z[0] = z[2], z[1], z[0], 0
			}
			continue
		case shiftRightSmall:
			z, b, n := f.register(in.z), f.register(in.b), in.small%64
			z[0] = b[0]>>n | b[1]<<1<<(^n%64)
			z[1] = b[1]>>n | b[2]<<1<<(^n%64)
			z[2] = b[2]>>n | b[3]<<1<<(^n%64)
			z[3] = b[3] >> n
			for range min(in.small/64, 4) {
				z[0], z[1], z[2], z[3] = z[1], z[2], z[3], 0
			}
			continue
		case immutable:
			setWord(f.register(in.z), (*[32]byte)(f.bytecode[in.n:]))
			continue
		case storeSmallAtRegister:
			if word := wordAt(f.memory, f.register(in.a)); word != nil {
				*word = [32]byte{}
				binary.BigEndian.PutUint64(word[24:], uint64(in.small))
				continue
			}
			end = endOfWord(f.register(in.a))
			goto grow
		case loadAtSmall:
			if at := int(in.small); at+32 <= len(f.memory) {
				setWord(f.register(in.z), (*[32]byte)(f.memory[at:at+32]))
				continue
			}
			return t, i
		case loadAtRegister:
			if word := wordAt(f.memory, f.register(in.a)); word != nil {
				setWord(f.register(in.z), word)
				continue
			}
			return t, i
		case storeAtSmall:
			if at := int(in.small); at+32 <= len(f.memory) {
				putWord((*[32]byte)(f.memory[at:at+32]), f.register(in.b))
				continue
			}
			end = uint64(in.small) + 32
			goto grow
		case storeSmallAtSmall:
			if at := int(in.z); at+32 <= len(f.memory) {
				word := (*[32]byte)(f.memory[at : at+32])
				*word = [32]byte{}
				binary.BigEndian.PutUint64(word[24:], uint64(in.small))
				continue
			}
			end = uint64(in.z) + 32
			goto grow
		case storeAtRegister:
			if word := wordAt(f.memory, f.register(in.a)); word != nil {
				putWord(word, f.register(in.b))
				continue
			}
			end = endOfWord(f.register(in.a))
			goto grow
		case storeLargeAtRegister:
			if word := wordAt(f.memory, f.register(in.a)); word != nil {
				putWord(word, &t.constants[in.b-registerCount])
				continue
			}
			end = endOfWord(f.register(in.a))
			goto grow
		case caller, callValue:
			gas, word := f.gas-int64(in.n), &f.caller
			if gas < f.floor {
				return t, i
			}
			if in.shortcut == callValue {
				word = &f.value
			}
			z := f.register(in.z)
			f.gas, z[0], z[1], z[2], z[3] = gas, word[0], word[1], word[2], word[3]
			continue
		case inputAtSmall:
			if at := int(in.small); at+32 <= len(f.input) {
				setWord(f.register(in.z), (*[32]byte)(f.input[at:at+32]))
				continue
			}
			return t, i
		case inputAtRegister:
			if word := wordAt(f.input, f.register(in.a)); word != nil {
				setWord(f.register(in.z), word)
				continue
			}
			return t, i
		case inputSize:
			f.register(in.z).SetUint64(uint64(len(f.input)))
			continue
		case returnedSize:
			f.register(in.z).SetUint64(uint64(len(f.returned)))
			continue

		case always:
		case ifNonZero:
			taken = !f.register(in.a).IsZero()
		case ifEqualSmall:
			a := f.register(in.a)
			taken = (a[0]^uint64(in.small))|a[1]|a[2]|a[3] == 0
		case ifBelowSmall:
			taken = f.register(in.a).LtUint64(uint64(in.small))
		case ifAboveSmall:
			taken = f.register(in.b).GtUint64(uint64(in.small))
		case ifLessRegisters:
			taken = less(f.register(in.a), f.register(in.b)) != 0
		case ifEqualRegisters:
			taken = f.register(in.a).Eq(f.register(in.b))
		case ifSignedBelowSmall:
			a := f.register(in.a)
			taken = int64(a[3]) < 0 || a.LtUint64(uint64(in.small))
		default:
			return t, i
		}
		// The processor predicts a branch. With the side as an index, all that follows would wait for the condition.
		next = t.next[0].Load()
		if taken {
			next = t.next[1].Load()
		}
		if next == nil || f.gas-int64(in.n) < f.floor {
			return t, i
		}
		f.gas, t, i = f.gas-int64(in.n), next, -1
		continue

	grow:
		if !f.grow(end) {
			return t, i
		}
		i-- // the store is tried again
	}
}
