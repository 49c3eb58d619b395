package evm

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// The accounts of a random world. Contracts 2n and 2n+1 differ only in their immutables.
var (
	contracts = []common.Address{{19: 0xa0}, {19: 0xa1}, {19: 0xa2}, {19: 0xa3}, {19: 0xa4}, {19: 0xa5}}
	delegator = common.Address{'D'}
	strangers = []common.Address{{}, nobody, sender, delegator, params.SystemAddress, {19: 1}, {19: 2}, {19: 4}, {19: 4}, {19: 6}, {19: 9}, {18: 1}}
)

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// randomWord favours the words at which arithmetic changes its ways.
func randomWord(r *rand.Rand) *uint256.Int {
	word, bits := &uint256.Int{r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()}, uint(pick(r, 8*r.IntN(33), 32*r.IntN(9), r.IntN(258)))
	switch r.IntN(12) {
	case 0:
		return word
	case 1:
		return word.Rsh(word, bits)
	case 2:
		return word.Lsh(word.SetOne(), bits)
	case 3:
		return word.AddUint64(word.Lsh(word.SetOne(), bits), pick[uint64](r, 1, 8, 32))
	case 4, 5:
		return word.Rsh(word.SetAllOne(), bits)
	case 6:
		return word.Lsh(word.SetAllOne(), pick(r, bits, 0, 1))
	case 7:
		return word.SetUint64(uint64(bits))
	case 8:
		high := pick(r, 0, 0, word[3])
		word.SetBytes(pick(r, pick(r, contracts...), pick(r, strangers...)).Bytes())[3] = high
		return word
	}
	return word.SetUint64(r.Uint64N(4))
}

// A generator writes a random contract that mostly runs to its end. Like a compiler it keeps variables
// on the stack, across branches, loops and internal functions, and it ends by showing them.
type generator struct {
	*rand.Rand
	*program.Program
	// immutables is apart from Rand, so that one seed can make contracts that differ in nothing else.
	immutables *rand.Rand
	callees    []common.Address
	readOnly   bool
	wild       bool // it also does what traces leave to the interpreter
	stateful   bool // many of its words come from the state, and it leaves them all there

	// variables has an element for each word of the running function's stack: false if it must not change.
	variables []bool
	functions []function
	labels    []int // so far
}

type function struct{ start, arguments int }

func randomContract(r, immutables *rand.Rand, callees []common.Address, readOnly, stateful bool) []byte {
	g := &generator{Rand: r, Program: program.New(), immutables: immutables, callees: callees, readOnly: readOnly, stateful: stateful, wild: r.IntN(8) == 0}
	main := g.forward()
	g.op(-1, vm.JUMP)
	for range g.IntN(4) {
		g.function()
	}
	main()
	if g.IntN(2) == 0 {
		g.op(0, vm.CALLDATASIZE, vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY)
	}
	for stateful && g.IntN(3) > 0 {
		g.stateWord()
		g.push(g.IntN(200))
		g.op(-2, vm.MSTORE)
	}
	for range pick(r, 2, 3, 5, 8, 14, 14, 14+g.IntN(400)*g.IntN(2)*g.IntN(2)) {
		g.expression(g.IntN(2))
	}
	for range 1 + g.IntN(3) {
		g.statements(3, pick(r, 2, 4, 8))
		if g.IntN(3) == 0 { // paths meet with stacks of different heights
			g.condition()
			done := g.forward()
			g.op(-2, vm.JUMPI, vm.DUP2)
			done()
		}
	}
	g.end()
	if g.IntN(4) == 0 { // data, which may be a push that is cut short
		g.immutable()
		return g.Bytes()[:g.Size()-pick(r, 0, 1, 20)]
	}
	return g.Bytes()
}

// op emits opcodes that together make the stack higher by so much.
func (g *generator) op(growth int, ops ...vm.OpCode) {
	g.Op(ops...)
	g.variables = append(g.variables, slices.Repeat([]bool{true}, max(0, growth))...)[:len(g.variables)+growth]
}

func (g *generator) push(constant any) { g.Push(constant); g.op(1) }

func (g *generator) immutable() {
	word := randomWord(g.immutables).Bytes32()
	word[0] = pick(g.Rand, 0, 0, word[0])
	g.op(1, vm.PUSH32)
	g.Append(word[:])
}

// forward pushes a label, and returns the function that places it.
func (g *generator) forward() (place func()) {
	g.op(1, vm.PUSH2, 0, 0)
	at := g.Size() - 2
	return func() {
		binary.BigEndian.PutUint16(g.Bytes()[at:], uint16(g.Size()))
		g.labels = append(g.labels, g.Size())
		g.Op(vm.JUMPDEST)
	}
}

// variable returns the depth of a word that may change, from 1 to 16 below the top, or 0.
func (g *generator) variable() int {
	depth := 1 + g.IntN(max(1, min(16, len(g.variables)-1)))
	if depth >= len(g.variables) || !g.variables[len(g.variables)-1-depth] {
		return 0
	}
	return depth
}

// keep may copy the top of the stack to a variable, so that a result has more than one use.
func (g *generator) keep() {
	if depth := g.variable(); 0 < depth && depth < 16 && g.IntN(6) == 0 {
		g.op(0, vm.DUP1, vm.SWAP1+vm.OpCode(depth), vm.POP)
	}
}

// assign pops into a variable or into memory.
func (g *generator) assign() {
	if depth := g.variable(); depth > 0 && g.IntN(3) > 0 {
		g.op(-1, vm.SWAP1+vm.OpCode(depth-1), vm.POP)
		return
	}
	g.below(200)
	g.op(-2, pick(g.Rand, vm.MSTORE, vm.MSTORE, vm.MSTORE8))
}

// below pushes a number that is nearly always under limit.
func (g *generator) below(limit int) {
	switch n := g.IntN(600); {
	case n == 0:
		g.expression(0)
	case n < 150:
		g.expression(1)
		g.push(1 + g.IntN(limit))
		g.op(-1, vm.SWAP1, vm.MOD)
	default:
		g.push(pick(g.Rand, g.IntN(limit), g.IntN(limit)&^31))
	}
}

func (g *generator) area() {
	if g.IntN(16) == 0 { // with no size, any offset will do
		g.push(0)
		g.expression(0)
		return
	}
	g.below(130)
	g.below(pick(g.Rand, 100, 200, 200, 4000))
}

func (g *generator) slot() {
	if g.below(4); g.IntN(4) == 0 {
		g.op(0, vm.PUSH0, vm.MSTORE, vm.PUSH1, vm.OpCode(pick(g.Rand, 32, 64)), vm.PUSH0, vm.KECCAK256)
	}
}

func (g *generator) address() {
	switch choice := g.IntN(10); {
	case choice == 0:
		g.expression(0)
	case choice < 3 || len(g.callees) == 0:
		g.push(pick(g.Rand, strangers...))
	case choice < 6:
		g.below(2)
		g.push(pick(g.Rand, g.callees...))
		g.op(-1, vm.XOR)
	default:
		g.push(pick(g.Rand, g.callees...))
	}
}

func (g *generator) binary() vm.OpCode {
	return pick(g.Rand, vm.ADD+vm.OpCode(g.IntN(7)), vm.ADD+vm.OpCode(g.IntN(4)), vm.EXP+vm.OpCode(g.IntN(2)),
		vm.LT+vm.OpCode(g.IntN(5)), vm.AND+vm.OpCode(g.IntN(3)), vm.AND, vm.BYTE+vm.OpCode(g.IntN(4)))
}

// stateWord pushes a word that comes from the state, or may.
func (g *generator) stateWord() {
	if g.IntN(4) == 0 {
		g.op(1, pick(g.Rand, vm.SELFBALANCE, vm.CALLVALUE, vm.CALLVALUE))
		return
	}
	g.push(g.IntN(4))
	g.op(0, pick(g.Rand, vm.SLOAD, vm.SLOAD, vm.SLOAD, vm.TLOAD))
}

func (g *generator) leaf() {
	if g.stateful && g.IntN(8) == 0 {
		g.stateWord()
		return
	}
	switch choice := g.IntN(16); {
	case choice < 6 && len(g.variables) > 0:
		g.op(1, vm.DUP1+vm.OpCode(g.IntN(min(16, len(g.variables)))))
	case choice < 9:
		g.push(pick(g.Rand, 4, 36, 68, 100, g.IntN(140)))
		g.op(0, vm.CALLDATALOAD)
	case choice < 10 && len(g.labels) > 0: // data that looks like a return address
		g.push(g.labels[0])
	case choice < 13:
		g.push(randomWord(g.Rand))
	case choice < 14:
		g.immutable()
	default:
		g.op(1, pick(g.Rand, vm.CALLER, vm.ORIGIN, vm.ADDRESS, vm.CALLVALUE, vm.TIMESTAMP, vm.NUMBER, vm.GAS, vm.GAS, vm.SELFBALANCE, vm.MSIZE, vm.PC, vm.GASLIMIT,
			vm.CALLDATASIZE, vm.RETURNDATASIZE, vm.CODESIZE, vm.CHAINID, vm.COINBASE, vm.GASPRICE, vm.BASEFEE, vm.BLOBBASEFEE, vm.PREVRANDAO, vm.PUSH0))
	}
}

func (g *generator) expression(depth int) {
	if depth == 0 {
		g.leaf()
		return
	}
	defer g.keep()
	switch choice := g.IntN(32); {
	case choice < 3:
		g.leaf()
	case choice < 10:
		g.expression(depth - 1)
		g.expression(depth - 1)
		g.op(-1, g.binary())
	case choice < 17:
		g.expression(depth - 1)
		g.push(pick(g.Rand, randomWord(g.Rand), randomWord(g.Rand), uint256.NewInt(g.Uint64N(260))))
		g.op(-1, append([]vm.OpCode{vm.SWAP1}[:g.IntN(2)], g.binary())...)
	case choice < 19: // a mask that only just matters, or only just does not
		shift := uint(pick(g.Rand, 0, 1, 8, 96, 192, 255))
		g.expression(depth - 1)
		if g.IntN(2) == 0 {
			g.push(uint64(shift))
			g.op(-1, vm.SHR)
		}
		g.push(new(uint256.Int).Rsh(boundless, shift+g.UintN(2)))
		g.op(-1, vm.AND)
	case choice < 22:
		g.expression(depth - 1)
		g.op(0, pick(g.Rand, vm.ISZERO, vm.ISZERO, vm.NOT, vm.CLZ))
	case choice < 23:
		g.expression(depth - 1)
		g.expression(depth - 1)
		g.expression(depth - 1)
		g.op(-2, pick(g.Rand, vm.ADDMOD, vm.MULMOD))
	case choice < 24:
		g.expression(depth - 1)
		g.op(0, vm.DUP1, g.binary())
	case choice < 27:
		g.below(200)
		g.op(0, pick(g.Rand, vm.MLOAD, vm.MLOAD, vm.MLOAD, vm.CALLDATALOAD))
	case choice < 29:
		g.slot()
		g.op(0, pick(g.Rand, vm.SLOAD, vm.SLOAD, vm.TLOAD))
	case choice < 30:
		g.area()
		g.op(-1, vm.KECCAK256)
	case choice < 31:
		g.address()
		g.op(0, pick(g.Rand, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH))
	default:
		if g.IntN(2) == 0 {
			g.push(pick(g.Rand, 0, 1, 256, 257))
			g.op(0, vm.NUMBER, vm.SUB)
		} else {
			g.leaf()
		}
		g.op(0, pick(g.Rand, vm.BLOCKHASH, vm.BLOCKHASH, vm.BLOBHASH, vm.CALLDATALOAD))
	}
}

func (g *generator) condition() {
	switch g.IntN(8) {
	case 0, 1, 2, 3: // as likely one way as the other, also from one turn of a loop to the next
		g.op(1, vm.GAS, vm.PUSH1, vm.OpCode(4+32*g.IntN(4)), vm.CALLDATALOAD, vm.ADD, vm.PUSH1, vm.OpCode(3+g.IntN(200)), vm.SWAP1, vm.MOD, vm.PUSH1, 1, vm.AND)
	case 4: // after a comparison that nothing uses
		g.expression(1)
		g.op(0, vm.MSIZE, vm.ISZERO, vm.POP)
	default:
		g.expression(g.IntN(3))
	}
	if g.IntN(3) == 0 {
		g.expression(g.IntN(2))
		g.op(-1, vm.LT+vm.OpCode(g.IntN(5)))
		g.keep()
	}
	for range g.IntN(3) {
		g.op(0, vm.ISZERO)
		g.keep()
	}
}

func (g *generator) statements(depth, most int) {
	for range 1 + g.IntN(most) {
		switch choice := g.IntN(40); {
		case choice < 10:
			g.expression(1 + g.IntN(3))
			g.assign()
		case choice < 14:
			g.shuffle()
		case choice < 20 && !g.readOnly:
			g.write()
		case choice < 23:
			g.copy()
		case choice < 27:
			g.call()
		case choice < 30 && len(g.functions) > 0:
			g.invoke(pick(g.Rand, g.functions...))
		case choice < 36 && depth > 0:
			g.branch(depth - 1)
		case choice < 38 && depth > 0:
			g.loop(depth - 1)
		case choice < 39:
			g.computedJump()
		case !g.readOnly && !g.stateful && g.IntN(2) == 0:
			g.create()
		case g.wild:
			g.rarity()
		}
	}
}

// shuffle permutes variables, so that paths meet with their stacks in different registers.
func (g *generator) shuffle() {
	g.op(1, vm.PUSH0)
	for range 2 + g.IntN(5) {
		if depth := g.variable(); depth > 0 {
			g.op(0, vm.SWAP1+vm.OpCode(depth-1))
		}
	}
	g.assign()
}

func (g *generator) write() {
	if g.IntN(4) > 0 {
		if g.IntN(3) > 0 {
			g.below(3)
		} else {
			g.expression(1)
		}
		g.slot()
		g.op(-2, pick(g.Rand, vm.SSTORE, vm.SSTORE, vm.SSTORE, vm.TSTORE))
		return
	}
	topics := g.IntN(5)
	for range topics {
		g.expression(1)
	}
	g.area()
	g.op(-2-topics, vm.LOG0+vm.OpCode(topics))
}

func (g *generator) copy() {
	op := pick(g.Rand, vm.CALLDATACOPY, vm.CODECOPY, vm.EXTCODECOPY, vm.MCOPY, vm.RETURNDATACOPY)
	switch {
	case op == vm.RETURNDATACOPY && g.IntN(8) == 0: // a byte too far
		g.op(2, vm.RETURNDATASIZE, vm.PUSH1, 1)
	case op == vm.RETURNDATACOPY && g.IntN(20) > 0:
		g.op(2, vm.RETURNDATASIZE, vm.PUSH1, 1, vm.SHR, pick(g.Rand, vm.DUP1, vm.PUSH0))
	case op == vm.CODECOPY || op == vm.EXTCODECOPY:
		g.below(130)
		g.below(g.Size() + 100)
	default:
		g.area()
	}
	if g.below(200); op == vm.EXTCODECOPY {
		g.address()
		g.op(-1)
	}
	g.op(-3, op)
}

func (g *generator) call() {
	op, before := pick(g.Rand, vm.CALL, vm.CALL, vm.CALL, vm.DELEGATECALL, vm.STATICCALL), len(g.variables)
	if g.wild && g.IntN(8) == 0 {
		op = vm.CALLCODE
	}
	if g.area(); g.IntN(2) == 0 {
		g.push(132)
		g.push(0)
	} else {
		g.area()
	}
	if op == vm.CALL || op == vm.CALLCODE {
		g.below(pick(g.Rand, 1, 3))
	}
	switch g.address(); g.IntN(12) {
	case 0:
		g.push(pick(g.Rand, 0, 2300, g.IntN(200_000)))
	case 1:
		g.push(pick(g.Rand, boundless, &uint256.Int{1 << 63}, &uint256.Int{100_000, 1}))
	case 2:
		g.op(1, vm.GAS, vm.PUSH1, 1, vm.SHR)
	default:
		g.op(1, vm.GAS)
	}
	g.op(before+1-len(g.variables), op)
	g.assign()
}

func (g *generator) branch(depth int) {
	g.condition()
	otherwise := g.forward()
	g.op(-2, vm.JUMPI)
	if g.statements(depth, 3); g.IntN(10) == 0 {
		g.end()
	}
	if g.IntN(2) == 0 {
		otherwise()
		return
	}
	done := g.forward()
	g.op(-1, vm.JUMP)
	otherwise()
	g.statements(depth, 3)
	done()
}

func (g *generator) loop(depth int) {
	g.below(5)
	g.op(0, vm.PUSH1, 7, vm.AND)
	g.variables[len(g.variables)-1] = false
	_, top := g.Jumpdest()
	g.op(1, vm.DUP1, vm.ISZERO)
	done := g.forward()
	g.op(-2, vm.JUMPI)
	g.statements(depth, 3)
	g.Op(vm.PUSH1, 1, vm.SWAP1, vm.SUB).Jump(top)
	done()
	g.op(-1, vm.POP)
}

// computedJump lands on one of three JUMPDESTs, or now and then on a byte of a push that looks like one.
func (g *generator) computedJump() {
	conditional := g.wild && g.IntN(2) == 0
	if conditional {
		g.condition()
	}
	g.below(pick(g.Rand, 3, 3, 3, 3, 3, 5))
	if g.IntN(12) == 0 {
		g.push(&uint256.Int{0, 1})
		g.op(-1, vm.ADD)
	}
	first := g.forward()
	if conditional {
		g.op(-3, vm.ADD, vm.JUMPI)
	} else {
		g.op(-2, vm.ADD, vm.JUMP)
	}
	first()
	g.Op(vm.JUMPDEST, vm.JUMPDEST, vm.PUSH1, vm.JUMPDEST, vm.POP)
}

// function writes one that takes a return address and arguments, and leaves a result. The first argument bounds its recursion.
func (g *generator) function() {
	_, start := g.Jumpdest()
	f := function{int(start), 1 + g.IntN(4)}
	g.variables = append([]bool{false, false}, slices.Repeat([]bool{true}, f.arguments-1)...)
	if g.statements(1, 3); g.IntN(3) == 0 {
		g.op(1, vm.DUP1+vm.OpCode(f.arguments-1), vm.ISZERO)
		done := g.forward()
		g.op(-2, vm.JUMPI)
		for range 1 + g.IntN(2) {
			g.invokeWith(f, func() { g.op(1, vm.DUP1+vm.OpCode(f.arguments), vm.PUSH1, 1, vm.SHR) })
		}
		done()
	}
	g.expression(2)
	g.op(-1, vm.SWAP1+vm.OpCode(f.arguments-1), vm.POP)
	g.Op(slices.Repeat([]vm.OpCode{vm.POP}, f.arguments-1)...).Op(vm.SWAP1, vm.JUMP)
	g.variables, g.functions = nil, append(g.functions, f)
}

func (g *generator) invoke(f function) {
	g.invokeWith(f, func() { g.below(8); g.op(0, vm.PUSH1, 7, vm.AND) })
}

func (g *generator) invokeWith(f function, first func()) {
	back := g.forward()
	g.variables[len(g.variables)-1] = false
	first()
	g.variables[len(g.variables)-1] = false
	for range f.arguments - 1 {
		g.expression(1)
	}
	g.Jump(f.start)
	back()
	g.op(-f.arguments - 1)
	g.op(1)
	g.assign()
}

// create runs a short constructor, and then calls what it made.
func (g *generator) create() {
	p := program.New().Op(pick(g.Rand, vm.NUMBER, vm.TIMESTAMP, vm.GAS, vm.ORIGIN, vm.CALLER, vm.GASPRICE), vm.PUSH0, vm.SSTORE)
	p.Push([]byte{byte(vm.PUSH0), byte(vm.SLOAD), byte(vm.PUSH0), byte(vm.PUSH0), byte(pick(g.Rand, vm.LOG1, vm.LOG1, vm.SELFDESTRUCT))})
	p.Op(vm.PUSH0, vm.MSTORE).Push(5).Push(27).Op(pick(g.Rand, vm.RETURN, vm.RETURN, vm.RETURN, vm.REVERT, vm.STOP, vm.SELFDESTRUCT, vm.INVALID))
	g.Push(common.RightPadBytes(p.Bytes(), 32)).Op(vm.PUSH0, vm.MSTORE)
	op, before := pick(g.Rand, vm.CREATE, vm.CREATE2), len(g.variables)
	if op == vm.CREATE2 {
		g.leaf()
	}
	g.push(pick(g.Rand, 0, 32, 32, 32, 33, 100, params.MaxInitCodeSize+g.IntN(2)))
	g.push(0)
	g.push(pick(g.Rand, 0, 0, 1, 4))
	g.op(before+1-len(g.variables), op)
	g.op(1, vm.RETURNDATASIZE)
	g.assign()
	g.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.DUP6, vm.GAS, vm.CALL, vm.POP)
	g.assign()
}

func (g *generator) rarity() {
	switch g.IntN(3) {
	case 0:
		g.address()
		g.op(-1, vm.SELFDESTRUCT)
	case 1:
		g.Op(vm.OpCode(g.IntN(256)))
	default: // it calls itself while gas lasts
		g.op(1, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.PUSH1, 2, vm.SHR, vm.DELEGATECALL)
		g.assign()
	}
}

// end shows the variables and memory.
func (g *generator) end() {
	if g.stateful && !g.readOnly {
		g.Op(vm.PUSH0)
		for i := range min(len(g.variables), 15) {
			g.Op(vm.DUP2+vm.OpCode(i), vm.ADD, vm.PUSH1, 3, vm.MUL)
		}
		for offset := 0; offset < 330; offset += 32 {
			g.Push(offset).Op(vm.MLOAD, vm.ADD, vm.PUSH1, 3, vm.MUL)
		}
		g.Op(vm.PUSH1, 9, vm.SSTORE)
	}
	if g.IntN(16) == 0 {
		g.Op(vm.STOP)
		return
	}
	for i := range min(len(g.variables), 16) {
		if g.Op(vm.DUP1 + vm.OpCode(i)); g.IntN(2) == 0 { // a mask, which does nothing on some paths
			g.Op(vm.DUP1).Push(new(uint256.Int).Rsh(boundless, pick[uint](g.Rand, 96, 192, 248))).Op(vm.AND, vm.ADD)
		}
		g.Push(224 + 32*i).Op(vm.MSTORE)
	}
	if g.IntN(4) == 0 {
		g.area()
	} else {
		g.push(736)
		g.push(0)
	}
	g.op(-2, pick(g.Rand, vm.RETURN, vm.RETURN, vm.RETURN, vm.REVERT))
}
