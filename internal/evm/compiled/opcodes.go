package compiled

import (
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// An opcode is what the compiler must know of one under Osaka's rules.
type opcode struct {
	kind          kind
	price         uint64 // the fixed part
	takes, leaves int    // words on the stack
	bits          uint16 // how wide its result can be
}

type kind uint8

const (
	unsupported kind = iota // left to the interpreter
	structural              // done by the compiler: the stack, jumps and facts about the code
	arithmetic              // depends on its operands alone
	simple                  // needs only the frame, and is quick
	effect                  // all before it must have been paid for
	final                   // ends the frame
)

var opcodes = func() (table [256]opcode) {
	const address, count, word, warm = 160, 64, 256, params.WarmStorageReadCostEIP2929
	set := func(o opcode, ops ...vm.OpCode) {
		for _, op := range ops {
			table[op] = o
		}
	}
	set(opcode{arithmetic, vm.GasFastestStep, 2, 1, word}, vm.ADD, vm.SUB, vm.AND, vm.OR, vm.XOR, vm.BYTE, vm.SHL, vm.SHR, vm.SAR)
	set(opcode{arithmetic, vm.GasFastestStep, 2, 1, 1}, vm.LT, vm.GT, vm.SLT, vm.SGT, vm.EQ)
	set(opcode{arithmetic, vm.GasFastestStep, 1, 1, 1}, vm.ISZERO)
	set(opcode{arithmetic, vm.GasFastestStep, 1, 1, word}, vm.NOT)
	set(opcode{arithmetic, vm.GasFastStep, 2, 1, word}, vm.MUL, vm.DIV, vm.SDIV, vm.MOD, vm.SMOD, vm.SIGNEXTEND)
	set(opcode{arithmetic, vm.GasFastStep, 1, 1, word}, vm.CLZ)
	set(opcode{arithmetic, vm.GasMidStep, 3, 1, word}, vm.ADDMOD, vm.MULMOD)
	set(opcode{arithmetic, params.ExpGas, 2, 1, word}, vm.EXP)

	set(opcode{simple, vm.GasQuickStep, 0, 1, count}, vm.CALLDATASIZE, vm.RETURNDATASIZE)
	set(opcode{simple, vm.GasFastestStep, 1, 1, word}, vm.MLOAD, vm.CALLDATALOAD)
	set(opcode{simple, vm.GasFastestStep, 2, 0, 0}, vm.MSTORE)

	set(opcode{effect, vm.GasQuickStep, 0, 1, address}, vm.ADDRESS, vm.ORIGIN, vm.CALLER, vm.COINBASE)
	set(opcode{effect, vm.GasQuickStep, 0, 1, count}, vm.GAS, vm.MSIZE, vm.TIMESTAMP, vm.GASLIMIT, vm.CHAINID)
	set(opcode{effect, vm.GasQuickStep, 0, 1, word}, vm.CALLVALUE, vm.NUMBER, vm.PREVRANDAO, vm.GASPRICE, vm.BASEFEE, vm.BLOBBASEFEE)
	set(opcode{effect, vm.GasExtStep, 1, 1, word}, vm.BLOCKHASH)
	set(opcode{effect, vm.GasFastestStep, 1, 1, word}, vm.BLOBHASH)
	set(opcode{effect, vm.GasFastestStep, 2, 0, 0}, vm.MSTORE8)
	set(opcode{effect, vm.GasFastestStep, 3, 0, 0}, vm.CALLDATACOPY, vm.CODECOPY, vm.RETURNDATACOPY, vm.MCOPY)
	set(opcode{effect, params.Keccak256Gas, 2, 1, word}, vm.KECCAK256)
	set(opcode{effect, warm, 1, 1, word}, vm.TLOAD)
	set(opcode{effect, warm, 2, 0, 0}, vm.TSTORE)
	for topics := range 5 {
		set(opcode{effect, params.LogGas + uint64(topics)*params.LogTopicGas, 2 + topics, 0, 0}, vm.LOG0+vm.OpCode(topics))
	}
	set(opcode{effect, vm.GasFastStep, 0, 1, word}, vm.SELFBALANCE)
	set(opcode{effect, 0, 1, 1, word}, vm.SLOAD)
	set(opcode{effect, 0, 2, 0, 0}, vm.SSTORE)
	set(opcode{effect, warm, 1, 1, word}, vm.BALANCE, vm.EXTCODESIZE, vm.EXTCODEHASH)
	set(opcode{effect, warm, 4, 0, 0}, vm.EXTCODECOPY)
	set(opcode{effect, warm, 7, 1, 1}, vm.CALL)
	set(opcode{effect, warm, 6, 1, 1}, vm.DELEGATECALL, vm.STATICCALL)
	set(opcode{effect, params.CreateGas, 3, 1, address}, vm.CREATE)
	set(opcode{effect, params.Create2Gas, 4, 1, address}, vm.CREATE2)

	set(opcode{final, 0, 0, 0, 0}, vm.STOP)
	set(opcode{final, 0, 2, 0, 0}, vm.RETURN, vm.REVERT)

	// These are instructions, and no opcodes.
	set(opcode{unsupported, 0, 1, 1, word}, opMove)
	set(opcode{unsupported, 0, 0, 1, word}, opImmutable)
	set(opcode{unsupported, 0, 1, 0, 0}, opComputedJump, opIfNonZero)
	set(opcode{unsupported, 0, 2, 0, 0}, opIfEqual, opIfLess, opIfSignedLess)

	set(opcode{structural, vm.GasQuickStep, 0, 1, 0}, vm.PUSH0, vm.PC, vm.CODESIZE)
	set(opcode{structural, vm.GasQuickStep, 1, 0, 0}, vm.POP)
	set(opcode{structural, params.JumpdestGas, 0, 0, 0}, vm.JUMPDEST)
	set(opcode{structural, vm.GasMidStep, 1, 0, 0}, vm.JUMP)
	set(opcode{structural, vm.GasSlowStep, 2, 0, 0}, vm.JUMPI)
	for i := range 32 {
		set(opcode{structural, vm.GasFastestStep, 0, 1, 0}, vm.PUSH1+vm.OpCode(i))
	}
	for i := range 16 {
		set(opcode{structural, vm.GasFastestStep, i + 1, i + 2, 0}, vm.DUP1+vm.OpCode(i))
		set(opcode{structural, vm.GasFastestStep, i + 2, i + 2, 0}, vm.SWAP1+vm.OpCode(i))
	}
	return table
}()
