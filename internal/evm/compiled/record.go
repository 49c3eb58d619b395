package compiled

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// Cells names the places of a World. Asking for a slot or a balance makes the World fetch it.
type Cells interface {
	Slot(_ Account, key *uint256.Int) Cell
	Transient(_ Account, key *uint256.Int) Cell
	Balance(common.Address) Cell
	// These two are not for transient cells. Varies reports whether a replay may begin with another value.
	Values(Cell) (original, current uint256.Int)
	Varies(Cell) bool
}

// These bound a recorder's memory and time. A run that needs more gives up.
const (
	maxNodes       = 1 << 12
	maxCells       = 1 << 11
	maxCellWrites  = 1 << 11
	maxMarkedBytes = 16 << 10 // of a frame's memory
)

// A recorder follows the words of a run that depend on the cells that vary, through registers, memory, calls and state.
// Beside each such word it keeps the term that computes it. Term 0 means a word that is the same in every replay.
//
// It sees each instruction before that runs. Where it can't follow a word, it pins the word: a guard then demands the recorded value.
type recorder struct {
	world     Cells
	nodes     []node // by term
	constants [64]term
	cells     []cellTerms // by Cell
	undos     []cellUndo
	output    []mark // of the frame that has just ended
}

// A node is a term, and its value in the recorded run.
type node struct {
	step
	origin         origin
	pinned, needed bool
	final          term // in the slice
	value          uint256.Int
}

type origin uint8

const (
	fromStep origin = iota
	fromConstant
	fromInput // the first value of cell n
)

type cellTerms struct {
	lasts             bool // it has been seen, and is not transient
	original, current term
}

type cellUndo struct {
	cell Cell
	term term
}

// A shadow has the terms of a frame's words.
type shadow struct {
	registers               [registerCount]term
	memory, input, returned []mark // each may be shorter than its bytes
	value                   term
	undos                   int // the recorder's, when the frame began
}

// Record is Run, and also returns the slice of a call that returned or reverted.
func (r *Runner) Record(call *Call, cells Cells) (Exit, *Slice) {
	if r.spareRecorder == nil {
		r.spareRecorder = new(recorder)
	}
	rec := r.spareRecorder
	*rec = recorder{world: cells, nodes: append(rec.nodes[:0], node{pinned: true}), cells: rec.cells[:0], undos: rec.undos[:0]}
	rec.begin(r.frame(0), nil, 0)
	r.recorder = rec
	defer func() { r.recorder = nil }()
	exit := r.Run(call)
	if exit.Status != Returned && exit.Status != Reverted {
		return exit, nil
	}
	return exit, rec.slice()
}

func (rec *recorder) add(in step) (term, *node) {
	t := len(rec.nodes)
	if t == maxNodes {
		panic(GaveUp)
	}
	rec.nodes = append(rec.nodes, node{step: in})
	return term(t), &rec.nodes[t]
}

// live returns t, or 0 if a guard has made sure of its value.
func (rec *recorder) live(t term) term {
	if rec.nodes[t].pinned {
		return 0
	}
	return t
}

func (rec *recorder) termOf(s *shadow, o operand) term {
	if o >= registerCount {
		return 0
	}
	return rec.live(s.registers[o])
}

// operand returns t, or if that is 0 a term for the constant.
func (rec *recorder) operand(t term, value *uint256.Int) term {
	if t != 0 {
		return t
	}
	recent := &rec.constants[(value[0]+3*value[1]+5*value[2]+7*value[3])*0x9e3779b97f4a7c15>>58]
	if *recent == 0 || !rec.nodes[*recent].value.Eq(value) {
		t, n := rec.add(step{})
		*recent, n.origin, n.value = t, fromConstant, *value
	}
	return *recent
}

func (rec *recorder) pin(t term) {
	if rec.live(t) != 0 {
		value := rec.nodes[t].value
		rec.add(step{op: opIfEqual, a: t, b: rec.operand(0, &value), n: 1})
		rec.nodes[t].pinned = true
	}
}

// keepZeroness guards that t stays zero, or stays other than zero.
func (rec *recorder) keepZeroness(t term) {
	if t != 0 {
		rec.add(step{op: opIfNonZero, a: t, n: uint32(bit(!rec.nodes[t].value.IsZero()))})
	}
}

// compute adds an arithmetic step, whose operands are all terms.
func (rec *recorder) compute(in step) term {
	t, n := rec.add(in)
	compute(in.op, &n.value, &rec.nodes[in.a].value, &rec.nodes[in.b].value, &rec.nodes[in.c].value)
	return t
}

func (rec *recorder) binary(op vm.OpCode, ta, tb term, a, b *uint256.Int) term {
	if ta|tb == 0 {
		return 0
	}
	return rec.compute(step{op: op, a: rec.operand(ta, a), b: rec.operand(tb, b)})
}

// see follows an instruction that is about to run. It may pay for memory that the instruction is going to use.
func (rec *recorder) see(f *frame, in *instruction, a, b *uint256.Int) {
	s, info := f.shadow, &opcodes[in.op]
	var ta, tb, result term
	if info.takes > 0 {
		ta = rec.termOf(s, in.a)
	}
	if info.takes > 1 {
		tb = rec.termOf(s, in.b)
	}
	switch op := in.op; {
	case info.kind == arithmetic:
		result = rec.seeArithmetic(f, op, ta, tb, a, b)
	case op == opMove:
		result = ta
	case opIfNonZero <= op && op <= opIfSignedLess:
		rec.seeBranch(op, ta, tb, a, b)
	case op == vm.MSTORE:
		rec.pin(ta)
		f.word(a)
		s.storeWord(int(a[0]), tb)
	case op == vm.SSTORE:
		rec.pin(ta)
		rec.seeStore(rec.world.Slot(f.account, a), tb, b)
	case op == vm.TSTORE:
		rec.pin(ta)
		rec.write(rec.world.Transient(f.account, a), tb)
	default:
		rec.pin(ta)
		rec.pin(tb)
		for i := range info.takes - 2 {
			if isValue := op == vm.CALL && i == 0; !isValue {
				rec.pin(s.registers[i])
			}
		}
		result = rec.seePinned(f, op, a, b)
	}
	if info.leaves > 0 {
		s.registers[in.z] = result
	}
}

func (rec *recorder) seeArithmetic(f *frame, op vm.OpCode, ta, tb term, a, b *uint256.Int) term {
	switch takes := opcodes[op].takes; {
	case takes == 3:
		if tc := rec.termOf(f.shadow, 0); ta|tb|tc != 0 {
			return rec.compute(step{op: op, a: rec.operand(ta, a), b: rec.operand(tb, b), c: rec.operand(tc, &f.registers[0])})
		}
	case takes == 1 && ta != 0:
		return rec.compute(step{op: op, a: ta})
	case op == vm.EXP: // the exponent decides the price
		rec.pin(tb)
		tb = 0
	}
	return rec.binary(op, ta, tb, a, b)
}

func (rec *recorder) seeBranch(op vm.OpCode, ta, tb term, a, b *uint256.Int) {
	if op == opIfNonZero {
		rec.keepZeroness(ta)
	} else if ta|tb != 0 {
		rec.add(step{op: op, a: rec.operand(ta, a), b: rec.operand(tb, b), n: uint32(bit(holds(op, a, b)))})
	}
}

// seePinned returns the term of the result of an instruction whose operands are the same in every replay.
func (rec *recorder) seePinned(f *frame, op vm.OpCode, a, b *uint256.Int) term {
	s, c := f.shadow, &f.registers[0]
	switch op {
	case vm.MLOAD:
		return rec.loadWord(marksAt(s.memory, a, 32), f.word(a))
	case vm.CALLDATALOAD:
		if marks := marksAt(s.input, a, 32); len(marks) > 0 {
			var word [32]byte
			copyPadded(word[:], f.input, a)
			return rec.loadWord(marks, &word)
		}
	case vm.MSTORE8:
		s.copyMarks(a, len(f.area(a, &uint256.Int{1})), nil, a)
	case vm.CODECOPY:
		s.copyMarks(a, len(f.area(a, c)), nil, b)
	case vm.EXTCODECOPY:
		s.copyMarks(b, len(f.area(b, &f.registers[1])), nil, c)
	case vm.CALLDATACOPY:
		s.copyMarks(a, len(f.area(a, c)), s.input, b)
	case vm.RETURNDATACOPY:
		s.copyMarks(a, len(f.area(a, c)), s.returned, b)
	case vm.MCOPY:
		s.copyMarks(a, len(f.area(a, c)), s.memory, b)
	case vm.KECCAK256:
		rec.pinAll(marksAt(s.memory, a, len(f.area(a, b))))
	case vm.RETURN, vm.REVERT:
		rec.output = marksAt(s.memory, a, len(f.area(a, b)))

	case vm.CALLVALUE:
		return s.value
	case vm.SLOAD:
		return rec.input(rec.world.Slot(f.account, a)).current
	case vm.TLOAD:
		return rec.cell(rec.world.Transient(f.account, a)).current
	case vm.SELFBALANCE:
		return rec.balance(rec.world.Balance(f.self.Bytes20()))
	case vm.BALANCE:
		return rec.balance(rec.world.Balance(a.Bytes20()))
	case vm.CREATE, vm.CREATE2: // the interpreter would run the constructor, unseen
		panic(GaveUp)
	}
	return 0
}

// cell is valid until the next call.
func (rec *recorder) cell(cell Cell) *cellTerms {
	if cell >= maxCells {
		panic(GaveUp)
	}
	for int(cell) >= len(rec.cells) {
		rec.cells = append(rec.cells, cellTerms{})
	}
	return &rec.cells[cell]
}

// input is cell for a slot or a balance.
func (rec *recorder) input(cell Cell) *cellTerms {
	c := rec.cell(cell)
	if !c.lasts && rec.world.Varies(cell) {
		t, n := rec.add(step{n: uint32(cell)})
		n.origin, c.original, c.current = fromInput, t, t
		n.value, _ = rec.world.Values(cell)
	}
	c.lasts = true
	return c
}

func (rec *recorder) write(cell Cell, t term) {
	if len(rec.undos) == maxCellWrites {
		panic(GaveUp)
	}
	c := rec.cell(cell)
	rec.undos, c.current = append(rec.undos, cellUndo{cell, c.current}), t
}

func (rec *recorder) seeStore(cell Cell, t term, value *uint256.Int) {
	if c := rec.input(cell); c.original|c.current|t != 0 {
		original, current := rec.world.Values(cell)
		rec.add(step{opCharge, rec.operand(c.original, &original), rec.operand(c.current, &current), rec.operand(t, value), charge(&original, &current, value)})
	}
	rec.write(cell, t)
}

// balance returns a balance's term. The World looks at balances, unseen, to tell whether
// an account is empty. So every term that a balance has is guarded by keepZeroness.
func (rec *recorder) balance(cell Cell) term {
	isNew := !rec.cell(cell).lasts
	t := rec.input(cell).current
	if isNew {
		rec.keepZeroness(t)
	}
	return t
}

// seeTransfer follows the value that f has been sent, before that moves.
func (rec *recorder) seeTransfer(f *frame) {
	from, sent := rec.world.Balance(f.caller.Bytes20()), f.shadow.value
	_, funds := rec.world.Values(from)
	rec.seeBranch(opIfLess, rec.balance(from), sent, &funds, &f.value)
	change := func(cell Cell, op vm.OpCode) {
		_, balance := rec.world.Values(cell)
		t := rec.binary(op, rec.balance(cell), sent, &balance, &f.value)
		rec.keepZeroness(t)
		rec.write(cell, t)
	}
	change(from, vm.SUB)
	change(rec.world.Balance(f.self.Bytes20()), vm.ADD)
}

// seeCall gives a callee its shadow. Its input starts at an offset in f's memory.
func (rec *recorder) seeCall(f, callee *frame, op vm.OpCode, offset *uint256.Int) {
	var value term
	switch op {
	case vm.CALL:
		value = rec.termOf(f.shadow, 0)
		rec.keepZeroness(value)
	case vm.DELEGATECALL:
		value = f.shadow.value
	}
	rec.begin(callee, marksAt(f.shadow.memory, offset, len(callee.input)), value)
}

func (rec *recorder) begin(f *frame, input []mark, value term) {
	if f.shadow == nil {
		f.shadow = new(shadow)
	}
	s := f.shadow
	s.memory, s.input, s.returned, s.value, s.undos = s.memory[:0], input, s.returned[:0], value, len(rec.undos)
}

// seeReturn follows a callee's output, of which so many bytes went to an offset in f's memory.
func (rec *recorder) seeReturn(f *frame, offset *uint256.Int, size int) {
	s := f.shadow
	s.returned, rec.output = append(s.returned[:0], rec.output...), nil
	s.copyMarks(offset, size, s.returned, new(uint256.Int))
}

func (rec *recorder) seeRevert(f *frame) {
	for ; len(rec.undos) > f.shadow.undos; rec.undos = rec.undos[:len(rec.undos)-1] {
		undo := rec.undos[len(rec.undos)-1]
		rec.cells[undo.cell].current = undo.term
	}
}
