package compiled

import (
	"math"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// A shortcut is a quicker way to run a common instruction, for one form of its operands. It needs neither
// to tell registers from constants nor to load a constant.
type shortcut uint8

const (
	noShortcut shortcut = iota
	moveRegister
	moveSmall
	addRegisters
	addSmall
	subtractRegisters
	subtractSmall
	addLarge
	multiplyBySmall
	andRegisters
	equalRegisters
	aboveSmall
	maskAddress
	maskLarge
	maskSmall
	orRegisters
	isZero
	lessRegisters
	shiftLeftSmall
	shiftRightSmall
	immutable
	loadAtSmall
	loadAtRegister
	storeAtSmall
	storeSmallAtSmall // whose offset is z
	storeAtRegister
	storeSmallAtRegister
	storeLargeAtRegister
	caller
	callValue
	inputAtSmall
	inputAtRegister
	inputSize
	returnedSize
	always
	ifNonZero
	ifEqualSmall
	ifBelowSmall
	ifAboveSmall
	ifLessRegisters
	ifEqualRegisters
	ifSignedBelowSmall
)

// A form is where an instruction's first two operands are. One that it lacks counts as a register.
type form struct {
	op   vm.OpCode
	a, b place
}

var shortcuts = map[form]shortcut{
	{opMove, inRegister, inRegister}:            moveRegister,
	{opMove, small, inRegister}:                 moveSmall,
	{vm.ADD, inRegister, inRegister}:            addRegisters,
	{vm.ADD, inRegister, small}:                 addSmall,
	{vm.SUB, inRegister, inRegister}:            subtractRegisters,
	{vm.SUB, inRegister, small}:                 subtractSmall,
	{vm.ADD, inRegister, large}:                 addLarge,
	{vm.MUL, inRegister, small}:                 multiplyBySmall,
	{vm.AND, inRegister, inRegister}:            andRegisters,
	{vm.EQ, inRegister, inRegister}:             equalRegisters,
	{vm.LT, small, inRegister}:                  aboveSmall,
	{vm.MSTORE, inRegister, large}:              storeLargeAtRegister,
	{vm.CALLER, inRegister, inRegister}:         caller,
	{vm.CALLVALUE, inRegister, inRegister}:      callValue,
	{vm.AND, inRegister, large}:                 maskAddress,
	{vm.AND, inRegister, small}:                 maskSmall,
	{vm.OR, inRegister, inRegister}:             orRegisters,
	{vm.ISZERO, inRegister, inRegister}:         isZero,
	{vm.LT, inRegister, inRegister}:             lessRegisters,
	{vm.SHL, small, inRegister}:                 shiftLeftSmall,
	{vm.SHR, small, inRegister}:                 shiftRightSmall,
	{opImmutable, inRegister, inRegister}:       immutable,
	{vm.MSTORE, inRegister, small}:              storeSmallAtRegister,
	{opIfEqual, inRegister, inRegister}:         ifEqualRegisters,
	{opIfSignedLess, inRegister, small}:         ifSignedBelowSmall,
	{vm.MLOAD, small, inRegister}:               loadAtSmall,
	{vm.MLOAD, inRegister, inRegister}:          loadAtRegister,
	{vm.MSTORE, small, inRegister}:              storeAtSmall,
	{vm.MSTORE, small, small}:                   storeSmallAtSmall,
	{vm.MSTORE, inRegister, inRegister}:         storeAtRegister,
	{vm.CALLDATALOAD, small, inRegister}:        inputAtSmall,
	{vm.CALLDATALOAD, inRegister, inRegister}:   inputAtRegister,
	{vm.CALLDATASIZE, inRegister, inRegister}:   inputSize,
	{vm.RETURNDATASIZE, inRegister, inRegister}: returnedSize,
	{opContinue, inRegister, inRegister}:        always,
	{opIfNonZero, inRegister, inRegister}:       ifNonZero,
	{opIfEqual, inRegister, small}:              ifEqualSmall,
	{opIfLess, inRegister, small}:               ifBelowSmall,
	{opIfLess, small, inRegister}:               ifAboveSmall,
	{opIfLess, inRegister, inRegister}:          ifLessRegisters,
}

var addressMask = uint256.Int{math.MaxUint64, math.MaxUint64, math.MaxUint32}

// chooseShortcut completes an instruction.
func (in *instruction) chooseShortcut(constants []uint256.Int) {
	placeOf := func(o operand) place {
		if o < registerCount {
			return inRegister
		}
		word := &constants[o-registerCount]
		if word.GtUint64(math.MaxUint32) {
			return large
		}
		in.small = uint32(word[0])
		return small
	}
	a := placeOf(in.a)
	offset := in.small
	in.shortcut = shortcuts[form{in.op, a, placeOf(in.b)}]
	switch {
	case in.shortcut == maskAddress && constants[in.b-registerCount] != addressMask:
		in.shortcut = maskLarge
	case in.shortcut == storeSmallAtSmall && offset > math.MaxUint16:
		in.shortcut = noShortcut
	case in.shortcut == storeSmallAtSmall:
		in.z = operand(offset)
	}
}
