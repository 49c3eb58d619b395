package evm

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

var contracts = []common.Address{{19: 0xa0}, {19: 0xa1}, {19: 0xa2}, {19: 0xa3}}

// A grammar writes a random contract that mostly runs to its end. It calls only the contracts after it,
// unless its inputs say otherwise.
type grammar struct {
	*rand.Rand
	*program.Program
	self int
	// immutables is apart from Rand, so that one seed can make contracts that differ in little else.
	immutables *rand.Rand
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomWord(r *rand.Rand) *uint256.Int {
	word, bits := &uint256.Int{r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()}, uint(pick(r, 8*r.IntN(33), r.IntN(257)))
	switch r.IntN(7) {
	case 0:
		return word
	case 1:
		return word.Lsh(word.SetOne(), bits)
	case 2:
		return word.Rsh(word.SetAllOne(), bits)
	case 3:
		return word.Lsh(word.SetAllOne(), bits)
	case 4:
		return word.SetUint64(uint64(bits))
	}
	return word.SetUint64(r.Uint64N(3))
}

// below pushes a number under a power of two, which is now and then not a constant.
func (g grammar) below(limit int) {
	if g.IntN(8) > 0 {
		g.Push(pick(g.Rand, g.IntN(limit), g.IntN(limit)&^31))
		return
	}
	g.expression(1)
	g.Push(pick(g.Rand, 1, limit/2)).Op(vm.AND).Push(g.IntN(limit / 2)).Op(vm.ADD)
}

func (g grammar) area() { g.below(128); g.below(128) }

func (g grammar) address() {
	switch choice := g.IntN(12); {
	case choice == 0:
		g.Op(pick(g.Rand, vm.CALLER, vm.ORIGIN))
	case choice == 1:
		g.expression(1)
	case choice == 2 || g.self == len(contracts)-1:
		g.Push(nobody)
	case choice == 3:
		g.expression(1)
		g.Push(1).Op(vm.AND).Push(contracts[g.self+1]).Op(vm.ADD)
	default:
		g.Push(pick(g.Rand, contracts[g.self+1:]...))
	}
}

func (g grammar) expression(depth int) {
	switch choice := g.IntN(4 + 12*min(depth, 1)); choice {
	case 0, 1:
		if g.IntN(3) > 0 {
			g.Push(randomWord(g.Rand))
		} else {
			word := randomWord(g.immutables).Bytes32()
			word[0] = pick[byte](g.Rand, 0, 0, 0, 1)
			g.Op(vm.PUSH32).Append(word[:])
		}
	case 2:
		g.Push(pick(g.Rand, 4, 36, 68, g.IntN(110))).Op(vm.CALLDATALOAD)
	case 3:
		g.Op(pick(g.Rand, vm.CALLER, vm.ORIGIN, vm.ADDRESS, vm.CALLVALUE, vm.TIMESTAMP, vm.NUMBER, vm.GAS, vm.SELFBALANCE, vm.MSIZE, vm.PC,
			vm.CALLDATASIZE, vm.RETURNDATASIZE, vm.CODESIZE, vm.CHAINID, vm.COINBASE, vm.GASPRICE, vm.BASEFEE, vm.PREVRANDAO, vm.PUSH0))
	case 4:
		g.below(4)
		g.Op(pick(g.Rand, vm.SLOAD, vm.SLOAD, vm.TLOAD))
	case 5, 6:
		g.below(128)
		g.Op(pick(g.Rand, vm.MLOAD, vm.MLOAD, vm.CALLDATALOAD))
	case 7:
		g.area()
		g.Op(vm.KECCAK256)
	case 8:
		g.address()
		g.Op(pick(g.Rand, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH))
	case 9:
		g.expression(depth - 1)
		g.Op(pick(g.Rand, vm.ISZERO, vm.ISZERO, vm.NOT, vm.CLZ))
	case 10:
		g.expression(depth - 1)
		g.expression(depth - 1)
		g.expression(depth - 1)
		g.Op(pick(g.Rand, vm.ADDMOD, vm.MULMOD))
	case 11, 12: // what the recorder turns into moves of bytes
		g.expression(depth - 1)
		g.Push(randomWord(g.Rand)).Op(pick(g.Rand, vm.JUMPDEST, vm.SWAP1), pick(g.Rand, vm.AND, vm.OR, vm.SHL, vm.SHR, vm.MUL, vm.DIV))
	default:
		if g.expression(depth - 1); g.IntN(8) == 0 {
			g.Op(vm.DUP1)
		} else {
			g.expression(depth - 1)
		}
		g.Op(pick(g.Rand, vm.ADD+vm.OpCode(g.IntN(7)), vm.EXP+vm.OpCode(g.IntN(2)), vm.LT+vm.OpCode(g.IntN(5)), vm.AND+vm.OpCode(g.IntN(3)), vm.BYTE+vm.OpCode(g.IntN(4))))
	}
}

func (g grammar) statement(depth int) {
	switch g.IntN(12) {
	case 0, 1, 2:
		g.expression(3)
		g.below(128)
		g.Op(pick(g.Rand, vm.MSTORE, vm.MSTORE, vm.MSTORE8))
	case 3, 4:
		g.expression(pick(g.Rand, 0, 2))
		g.Push(pick(g.Rand, new(uint256.Int).SetAllOne(), uint256.NewInt(1))).Op(vm.AND)
		g.below(4)
		g.Op(pick(g.Rand, vm.SSTORE, vm.SSTORE, vm.SSTORE, vm.TSTORE))
	case 5:
		topics := g.IntN(5)
		for range topics {
			g.expression(2)
		}
		g.area()
		g.Op(vm.LOG0 + vm.OpCode(topics))
	case 6:
		g.area()
		g.below(128)
		g.Op(pick(g.Rand, vm.CALLDATACOPY, vm.CODECOPY, vm.MCOPY))
	case 7:
		g.Op(vm.RETURNDATASIZE, vm.PUSH0)
		g.below(128)
		g.Op(vm.RETURNDATACOPY)
	case 8, 9:
		op := pick(g.Rand, vm.CALL, vm.CALL, vm.CALL, vm.DELEGATECALL, vm.STATICCALL)
		g.area()
		if g.area(); op == vm.CALL {
			g.below(2)
		}
		if g.address(); g.IntN(4) == 0 {
			g.Push(g.IntN(200_000))
		} else {
			g.Op(vm.GAS)
		}
		g.Op(op)
		g.below(128)
		g.Op(vm.MSTORE8)
	default: // a branch, whose condition is stored afterwards: a guard teaches the recorder something about it
		g.expression(2)
		g.Op(vm.DUP1, vm.PUSH2).Append([]byte{0, 0})
		target := g.Size() - 2
		g.Op(vm.JUMPI)
		for range depth {
			g.statement(depth - 1)
		}
		if g.IntN(4) == 0 {
			g.end()
		}
		g.Bytes()[target], g.Bytes()[target+1] = byte(g.Size()>>8), byte(g.Size())
		g.Op(vm.JUMPDEST, pick(g.Rand, vm.JUMPDEST, vm.ISZERO))
		g.below(128)
		g.Op(vm.MSTORE)
	}
}

func (g grammar) end() {
	g.Push(pick(g.Rand, 160, g.IntN(160))).Push(0).Op(pick(g.Rand, vm.RETURN, vm.RETURN, vm.RETURN, vm.REVERT))
}

// shakeRandomContracts compares runs of the contracts that a seed makes.
func (tw twins) shakeRandomContracts(seed uint64) {
	r, state := rand.New(rand.NewPCG(seed, 0)), newMemory()
	deploy := func(i int) {
		g := grammar{rand.New(rand.NewPCG(seed, uint64(1+i))), program.New(), i, r}
		for range 1 + g.IntN(10) {
			g.statement(2)
		}
		g.end()
		state.deploy(contracts[i], g.Bytes())
	}
	for i, address := range contracts {
		deploy(i)
		state.values[entry.Key{Address: address, Kind: entry.Balance}] = common.Hash{31: byte(r.IntN(8))}
	}
	for i := range 6 {
		msg := &Message{From: sender, To: &contracts[0], Nonce: 1, Gas: 1_000_000, Data: []byte{1, 2, 3, 4}}
		for range 3 {
			msg.Data = append(msg.Data, randomWord(r).PaddedBytes(32)...)
		}
		msg.Data = msg.Data[:[]int{100, 100, 100, 77, 2}[seed%5]]
		if i == 0 {
			tw.sweepGas(r, Env{}, *msg, state, 20)
		}
		state.apply(tw.shake(r, Env{Block: r.Uint64(), Time: r.Uint64()}, msg, state, 8))
		deploy(r.IntN(len(contracts)))
		tw.run(Env{}, msg, state, 0)
	}
}

func TestProgramsOnRandomContracts(t *testing.T) {
	tw := newTwins(t, compiled.NewCache(reckless))
	for seed := range uint64(600) {
		tw.shakeRandomContracts(seed)
	}
	tw.wantHits(0.5)
}

func FuzzPrograms(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { newTwins(t, compiled.NewCache(reckless)).shakeRandomContracts(seed) })
}
