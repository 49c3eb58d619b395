package compiled

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// execute runs a frame's code to its end.
func (r *Runner) execute(f *frame) (output []byte, reverted bool) {
	t := f.shape.start.Load()
	if t == nil {
		t = r.follow(f, &f.shape.entry)
	}
	for i := 0; ; {
		if t.code[i].shortcut != noShortcut {
			t, i = f.runShortcuts(t, i)
		}
		in := &t.code[i]
		i++
		z, a, b := f.register(in.z), f.operand(t, in.a), f.operand(t, in.b)
		switch op, kind := in.op, opcodes[in.op].kind; {
		case kind == effect || op == vm.EXP:
			f.pay(uint64(in.n))
			r.effect(f, op, z, a, b)
		case kind == arithmetic:
			compute(op, z, a, b, &f.registers[0])
		case opContinue <= op && op <= opIfSignedLess:
			f.pay(uint64(in.n))
			side := bit(holds(op, a, b))
			next := t.next[side].Load()
			if next == nil {
				next = r.follow(f, &t.exits.sides[side])
			}
			t, i = next, 0
		case kind == final:
			if f.pay(uint64(in.n)); op == vm.STOP {
				return nil, false
			}
			return f.area(a, b), op == vm.REVERT
		case op == opComputedJump:
			f.pay(uint64(in.n))
			t, i = r.jump(f, t, a), 0
		default:
			f.simple(in, z, a, b)
		}
	}
}

// simple runs an instruction that needs only its frame, and pays nothing first.
func (f *frame) simple(in *instruction, z, a, b *uint256.Int) {
	switch in.op {
	case vm.MSTORE:
		putWord(f.word(a), b)
	case vm.MLOAD:
		setWord(z, f.word(a))
	case opMove:
		*z = *a
	case vm.CALLDATALOAD:
		var word [32]byte
		copyPadded(word[:], f.input, a)
		setWord(z, &word)
	case opImmutable:
		setWord(z, (*[32]byte)(f.bytecode[in.n:]))
	case vm.CALLDATASIZE:
		z.SetUint64(uint64(len(f.input)))
	case vm.RETURNDATASIZE:
		z.SetUint64(uint64(len(f.returned)))
	case opGiveUp:
		panic(GaveUp)
	default:
		panic("no such instruction: " + in.op.String())
	}
}

// holds returns the condition of a branch.
func holds(op vm.OpCode, a, b *uint256.Int) bool {
	switch op {
	case opIfNonZero:
		return !a.IsZero()
	case opIfEqual:
		return a.Eq(b)
	case opIfLess:
		return less(a, b) != 0
	case opIfSignedLess:
		return signedLess(a, b) != 0
	}
	return false
}

func (f *frame) register(o operand) *uint256.Int { return &f.registers[o%registerCount] }

func (f *frame) operand(t *trace, o operand) *uint256.Int {
	if o >= registerCount {
		return &t.constants[o-registerCount]
	}
	return &f.registers[o]
}

func setWord(z *uint256.Int, word *[32]byte) {
	z[3], z[2] = binary.BigEndian.Uint64(word[:]), binary.BigEndian.Uint64(word[8:])
	z[1], z[0] = binary.BigEndian.Uint64(word[16:]), binary.BigEndian.Uint64(word[24:])
}

func putWord(word *[32]byte, a *uint256.Int) {
	binary.BigEndian.PutUint64(word[:], a[3])
	binary.BigEndian.PutUint64(word[8:], a[2])
	binary.BigEndian.PutUint64(word[16:], a[1])
	binary.BigEndian.PutUint64(word[24:], a[0])
}

// wordAt returns nil unless the whole word is within data.
func wordAt(data []byte, offset *uint256.Int) *[32]byte {
	if at := offset[0]; at>>32|offset[1]|offset[2]|offset[3] == 0 && at+32 <= uint64(len(data)) {
		return (*[32]byte)(data[at : at+32])
	}
	return nil
}

// endOfWord returns where the word at an offset ends, or some end beyond any memory.
func endOfWord(offset *uint256.Int) uint64 {
	if offset[0]>>32|offset[1]|offset[2]|offset[3] != 0 {
		return 1 << 62
	}
	return offset[0] + 32
}

// word is area for one word.
func (f *frame) word(offset *uint256.Int) *[32]byte {
	if word := wordAt(f.memory, offset); word != nil {
		return word
	}
	if f.grow(endOfWord(offset)) {
		return (*[32]byte)(f.memory[offset[0]:])
	}
	return (*[32]byte)(f.area(offset, &uint256.Int{32}))
}
