//go:build slow

// Package pool_test shows that transactions end, and hold up no others, whatever the pool and the lane meet.
package pool_test

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

// groups is how many most of these networks have.
const groups = 3

// mintCode is code that counts its calls in slot 0, and fills the slot of that number.
func mintCode() *program.Program {
	return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SWAP1, vm.SSTORE)
}
