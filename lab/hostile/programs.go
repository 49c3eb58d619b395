// Package hostile has bytecode that does as much of one thing as it is told, to reach a limit or pass it.
//
// Unless it says otherwise, a function returns init code: send it as the data of a
// transaction or call without a recipient.
package hostile

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
)

// repeat runs body n times, with a counter on top of the stack that goes from n down to 1.
func repeat(p *program.Program, n int, body func(*program.Program)) []byte {
	_, start := p.Push(n).Jumpdest()
	body(p)
	return p.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(start).Op(vm.JUMPI).Bytes()
}

// ReadSlots reads n slots, at about 2,130 gas each.
func ReadSlots(n int) []byte {
	return repeat(program.New(), n, func(p *program.Program) { p.Op(vm.DUP1, vm.SLOAD, vm.POP) })
}

// WriteSlots fills n slots, at about 22,130 gas each.
func WriteSlots(n int) []byte {
	return repeat(program.New(), n, func(p *program.Program) { p.Op(vm.DUP1, vm.DUP1, vm.SSTORE) })
}

// ReadAccounts looks at n empty accounts, at about 2,640 gas each. That takes three keys each, the most that gas can buy.
func ReadAccounts(n int) []byte {
	return repeat(program.New(), n, func(p *program.Program) { p.Op(vm.DUP1, vm.NOT, vm.EXTCODEHASH, vm.POP) })
}

// Log emits n events of a size, at about 410 gas each and 8 a byte.
func Log(n, bytes int) []byte {
	return repeat(program.New(), n, func(p *program.Program) { p.Push(bytes).Push(0).Op(vm.LOG0) })
}

// Revert reverts with so many bytes.
func Revert(bytes int) []byte { return program.New().Push(bytes).Push(0).Op(vm.REVERT).Bytes() }

// Call calls an address n times, each with the same input of so many zeros. The input costs gas only once.
func Call(to common.Address, n, bytes int) []byte {
	return repeat(program.New(), n, func(p *program.Program) { p.StaticCall(nil, to, 0, bytes, 0, 0).Op(vm.POP) })
}

// CallWith calls an address once, with an input that starts as given and goes on with zeros. It fails if the call does.
func CallWith(to common.Address, start []byte, bytes int) []byte {
	p := program.New().Mstore(start, 0).StaticCall(nil, to, 0, bytes, 0, 0)
	p.Push(p.Size()+4).Op(vm.JUMPI, vm.INVALID, vm.JUMPDEST) // the push takes two bytes
	return p.Bytes()
}

// Fill deploys a contract of a size, 32 bytes at least, whose code differs from every other's.
func Fill(bytes int) []byte {
	return program.New().Op(vm.ADDRESS).Push(0).Op(vm.MSTORE).Return(0, bytes).Bytes()
}

// Spawn deploys n contracts as Fill does. Spawned gives their addresses.
func Spawn(n, bytes int) []byte {
	child := Fill(bytes)
	return repeat(program.New().Mstore(child, 0), n, func(p *program.Program) { p.Push(len(child)).Push(0).Push(0).Op(vm.CREATE, vm.POP) })
}

// Spawned lists what a sender's Spawn has deployed, as calldata for an Inspector.
func Spawned(sender common.Address, nonce uint64, n int) (words []byte) {
	for i := range n {
		words = append(words, common.LeftPadBytes(crypto.CreateAddress(crypto.CreateAddress(sender, nonce), uint64(i+1)).Bytes(), 32)...)
	}
	return words
}

// Inspector deploys a contract that looks at the code of each address in its calldata, one to a word.
// A fickle one leaves out the last address in every other block.
func Inspector(look vm.OpCode, fickle bool) []byte {
	p := program.New().Op(vm.CALLDATASIZE)
	if fickle {
		p.Op(vm.NUMBER).Push(1).Op(vm.AND).Push(32).Op(vm.MUL, vm.SWAP1, vm.SUB)
	}
	_, start := p.Jumpdest()
	p.Push(32).Op(vm.SWAP1, vm.SUB, vm.DUP1, vm.CALLDATALOAD, look, vm.POP, vm.DUP1).Push(start).Op(vm.JUMPI)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// Recursor deploys a contract that passes its calldata on to itself until it has no gas left.
func Recursor() []byte {
	p := program.New().Push(0).Push(0).Op(vm.CALLDATASIZE).Push(0).Push(0).Op(vm.ADDRESS, vm.GAS, vm.CALL)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// List deploys a linked list, in which slot n holds n+1. A call with two words adds the nodes from
// the first up to the second. Any other call walks the list from slot 1, and returns the last slot that it read.
func List() []byte {
	const walk = 29 // where the walk's code starts
	p := program.New().Op(vm.CALLDATASIZE).Push(64).Op(vm.EQ, vm.ISZERO).Push(walk).Op(vm.JUMPI)
	_, next := p.Push(0).Op(vm.CALLDATALOAD).Jumpdest()
	p.Op(vm.DUP1).Push(1).Op(vm.ADD, vm.DUP1, vm.SWAP2, vm.SSTORE, vm.DUP1).Push(32).Op(vm.CALLDATALOAD, vm.GT).Push(next).Op(vm.JUMPI)
	for p.Size() < walk {
		p.Op(vm.STOP)
	}
	_, step := p.Op(vm.JUMPDEST).Push(1).Jumpdest()
	p.Op(vm.DUP1).Push(0).Op(vm.MSTORE, vm.SLOAD, vm.DUP1).Push(step).Op(vm.JUMPI).Return(0, 32)
	return program.New().ReturnViaCodeCopy(p.Bytes()).Bytes()
}

// Nodes returns the calldata of the transactions that give a List n nodes.
func Nodes(n int) (calls [][]byte) {
	const each = 700
	for from := 1; from <= n; from += each {
		calls = append(calls, append(word(from), word(min(from+each, n+1))...))
	}
	return calls
}

func word(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
