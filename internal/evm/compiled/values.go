package compiled

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// An id names a value. Zero is none.
type id uint32

// A value is a word of the recorded run, and how to get it in another.
type value struct {
	formula
	word  uint256.Int // in the recorded run
	width int         // in any run, only this many of the low bytes can be other than zero
	fixed bool        // the same in any run that has passed the guards so far
	truth bool        // not zero in any such run
	data  []id        // what a hash is of
	cells *[32]cell   // what a join is of

	placed   bool
	register register
}

type formula struct {
	op      vm.OpCode
	a, b, c id
	n       uint32
}

// A cell is a byte of memory: an id and which of that value's bytes it is, or no id and the byte itself.
type cell uint32

func (c cell) of() id     { return id(c >> 8) }
func (c cell) byte() byte { return byte(c) }

// A builder makes each distinct value once, and writes the instructions of one path.
type builder struct {
	values    []*value
	constants map[uint256.Int]id
	formulas  map[formula]id
	joins     map[[32]cell]id
	hashes    map[string]id
	code      []instruction
	gas       uint64 // owed by the next effect
}

func newBuilder() builder {
	return builder{
		values: []*value{{placed: true}}, constants: map[uint256.Int]id{},
		formulas: map[formula]id{}, joins: map[[32]cell]id{}, hashes: map[string]id{},
	}
}

func (b *builder) add(v *value) id {
	b.values = append(b.values, v)
	return id(len(b.values) - 1)
}

func (b *builder) constant(word uint256.Int) id {
	x, ok := b.constants[word]
	if !ok {
		x = b.add(&value{formula: formula{op: opConstant}, word: word, width: 32, fixed: true})
		b.constants[word] = x
	}
	return x
}

func (b *builder) number(n uint64) id { return b.constant(uint256.Int{n}) }

// define returns the value of a formula, which came to word in this run.
func (b *builder) define(f formula, word uint256.Int, width int) id {
	x, ok := b.formulas[f]
	if !ok {
		x = b.add(&value{formula: f, word: word, width: width})
		b.formulas[f] = x
	}
	return x
}

// arithmetic returns the simplest form that it knows of op's result.
func (b *builder) arithmetic(op vm.OpCode, x, y, z id) id {
	vx, vy, vz := b.values[x], b.values[y], b.values[z]
	var word uint256.Int
	compute(op, &word, &vx.word, &vy.word, &vz.word)
	is := func(v *value, n uint64) bool { return v.fixed && v.word == uint256.Int{n} }
	switch {
	case vx.fixed && (y == 0 || vy.fixed) && (z == 0 || vz.fixed), op == vm.ISZERO && vx.truth, op == vm.EQ && x == y:
		return b.constant(word)
	case (op == vm.ADD || op == vm.SUB) && is(vy, 0), (op == vm.MUL || op == vm.DIV) && is(vy, 1):
		return x
	case op == vm.ADD && is(vx, 0), op == vm.MUL && is(vx, 1):
		return y
	}
	if cells, ok := b.moveBytes(op, x, y); ok {
		return b.join(cells)
	}
	width := 32
	if vm.LT <= op && op <= vm.ISZERO {
		width = 1
	}
	return b.define(formula{op: op, a: x, b: y, c: z}, word, width)
}

// moveBytes returns the result of an op that only moves, keeps or clears whole bytes.
// Compilers mask and pack the same addresses over and over, and this is what cancels it out.
func (b *builder) moveBytes(op vm.OpCode, x, y id) (cells [32]cell, ok bool) {
	switch vx, vy := b.values[x], b.values[y]; {
	case op == vm.AND || op == vm.OR:
		neutral, absorbing := cell(0xff), cell(0)
		if op == vm.OR {
			neutral, absorbing = absorbing, neutral
		}
		left, right := b.split(x), b.split(y)
		for i := range cells {
			switch l, r := left[i], right[i]; {
			case l == neutral || r == absorbing || l == r:
				cells[i] = r
			case r == neutral || l == absorbing:
				cells[i] = l
			default:
				return cells, false
			}
		}
		return cells, true
	case (op == vm.SHL || op == vm.SHR) && vx.fixed && shift(&vx.word)%8 == 0:
		return shifted(b.split(y), shift(&vx.word)/8, op == vm.SHL), true
	case (op == vm.MUL || op == vm.DIV) && vy.fixed && !vy.word.IsZero():
		bytes := uint(vy.word.BitLen() / 8)
		return shifted(b.split(x), bytes, op == vm.MUL), vy.word.Eq(new(uint256.Int).Lsh(&uint256.Int{1}, 8*bytes))
	}
	return cells, false
}

func shifted(cells [32]cell, bytes uint, left bool) (moved [32]cell) {
	if left {
		copy(moved[:], cells[bytes:])
	} else {
		copy(moved[bytes:], cells[:])
	}
	return moved
}

// split returns the bytes of x.
func (b *builder) split(x id) (cells [32]cell) {
	switch v := b.values[x]; {
	case v.fixed:
		for i, known := range v.word.Bytes32() {
			cells[i] = cell(known)
		}
	case v.op == opJoin:
		return *v.cells
	default:
		for i := 32 - v.width; i < 32; i++ {
			cells[i] = cell(x)<<8 | cell(i)
		}
	}
	return cells
}

// join is the inverse of split.
func (b *builder) join(cells [32]cell) id {
	if x := cells[31].of(); x != 0 && b.split(x) == cells {
		return x
	}
	var bytes [32]byte
	fixed := true
	for i, c := range cells {
		if bytes[i] = c.byte(); c.of() != 0 {
			v, at := b.values[c.of()], 31-c.byte()
			if bytes[i] = byte(v.word[at/8] >> (at % 8 * 8)); v.fixed {
				cells[i] = cell(bytes[i])
			} else {
				fixed = false
			}
		}
	}
	var word uint256.Int
	if word.SetBytes32(bytes[:]); fixed {
		return b.constant(word)
	}
	x, ok := b.joins[cells]
	if !ok {
		x = b.add(&value{formula: formula{op: opJoin}, word: word, width: 32, cells: new(cells)})
		b.joins[cells] = x
	}
	return x
}

// words pads the last word with zeros.
func (b *builder) words(data []cell) (words []id) {
	for i := 0; i < len(data); i += 32 {
		var cells [32]cell
		copy(cells[:], data[i:])
		words = append(words, b.join(cells))
	}
	return words
}

func (b *builder) keccak(data []cell) id {
	v := &value{formula: formula{op: vm.KECCAK256, n: uint32(len(data))}, data: b.words(data), width: 32, fixed: true}
	var bytes []byte
	key := binary.BigEndian.AppendUint32(nil, v.n)
	for _, x := range v.data {
		word := b.values[x].word.Bytes32()
		bytes, key, v.fixed = append(bytes, word[:]...), binary.BigEndian.AppendUint32(key, uint32(x)), v.fixed && b.values[x].fixed
	}
	x, ok := b.hashes[string(key)]
	if !ok {
		v.word.SetBytes32(crypto.Keccak256(bytes[:v.n]))
		x = b.add(v)
		b.hashes[string(key)] = x
	}
	return x
}

func (b *builder) emit(in instruction) register {
	if len(b.code) == maxInstructions {
		panic(unrecordable("too many instructions"))
	}
	b.code = append(b.code, in)
	return register(len(b.code) - 1)
}

// place returns the register of x, and first emits whatever it takes to get x there.
func (b *builder) place(x id) register {
	v := b.values[x]
	switch {
	case v.placed:
		return v.register
	case v.op == opConstant:
		v.register = b.emit(instruction{op: opConstant, extra: &extra{word: v.word}})
	case v.fixed:
		v.register = b.place(b.constant(v.word))
	case v.op == opJoin:
		v.register = b.place(b.assemble(v.cells))
	case v.op == vm.KECCAK256:
		v.register = b.emit(instruction{op: v.op, n: v.n, extra: &extra{data: b.placeAll(v.data)}})
	default:
		v.register = b.emit(instruction{op: v.op, a: b.place(v.a), b: b.place(v.b), c: b.place(v.c), n: v.n})
	}
	v.placed = true
	return v.register
}

func (b *builder) placeAll(values []id) (registers []register) {
	for _, x := range values {
		registers = append(registers, b.place(x))
	}
	return registers
}

// assemble spells a join out in shifts and masks. The values that it makes serve only to be placed.
func (b *builder) assemble(cells *[32]cell) (whole id) {
	apply := func(op vm.OpCode, x, y id) id {
		var word uint256.Int
		compute(op, &word, &b.values[x].word, &b.values[y].word, nil)
		return b.define(formula{op: op, a: x, b: y}, word, 32)
	}
	include := func(part id) {
		if whole != 0 {
			part = apply(vm.OR, whole, part)
		}
		whole = part
	}
	var literal [32]byte
	for i := 0; i < 32; {
		first := cells[i]
		if first.of() == 0 {
			literal[i] = first.byte()
			i++
			continue
		}
		part, left := first.of(), int(first.byte())-i
		var mask [32]byte
		for next := first; i < 32 && cells[i] == next; i, next = i+1, next+1 {
			mask[i] = 0xff
		}
		if left > 0 {
			part = apply(vm.SHL, b.number(uint64(8*left)), part)
		} else if left < 0 {
			part = apply(vm.SHR, b.number(uint64(-8*left)), part)
		}
		include(apply(vm.AND, part, b.constant(*new(uint256.Int).SetBytes32(mask[:]))))
	}
	if literal != [32]byte{} {
		include(b.constant(*new(uint256.Int).SetBytes32(literal[:])))
	}
	return whole
}

// effect emits an instruction that pays the gas owed, and returns its result. The caller fills in the word.
func (b *builder) effect(f formula, more *extra) id {
	in := instruction{op: f.op, a: b.place(f.a), b: b.place(f.b), c: b.place(f.c), n: f.n, gas: uint32(b.gas), extra: more}
	b.gas = 0
	return b.add(&value{formula: f, width: 32, placed: true, register: b.emit(in)})
}

// pin guards that x is what it was in this run, and returns that.
func (b *builder) pin(x id) *uint256.Int {
	switch v := b.values[x]; {
	case v.fixed:
	// Offsets are mostly sums, and pinning the term fixes all the other sums of it too.
	case v.op == vm.ADD && b.values[v.a].fixed:
		b.pin(v.b)
	case v.op == vm.ADD && b.values[v.b].fixed:
		b.pin(v.a)
	default:
		b.emit(instruction{op: opGuardWord, a: b.place(x), extra: &extra{word: v.word}})
	}
	b.values[x].fixed = true
	return &b.values[x].word
}

// decide guards that x is zero if and only if it was in this run, and reports whether it was not.
func (b *builder) decide(x id) bool {
	v := b.values[x]
	truth := !v.word.IsZero()
	switch {
	case v.fixed || v.truth:
		return truth
	case v.op == vm.ISZERO:
		b.decide(v.a)
	default:
		b.emit(instruction{op: opGuardTruth, a: b.place(x), n: uint32(bit(truth)), extra: new(extra)})
	}
	v.truth, v.fixed = truth, !truth || vm.LT <= v.op && v.op <= vm.ISZERO
	return truth
}
