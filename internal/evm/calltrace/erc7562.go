package calltrace

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
)

// ERC7562 names the tracer that is callTracer with the opcodes, slots and hashed bytes of each call, by which a bundler validates an operation.
const ERC7562 = "erc7562Tracer"

// mostStackItems bounds what erc7562Tracer copies at each opcode. It looks only at the first.
const mostStackItems = 16

// CheckERC7562 refuses a configuration that would crash that tracer, or make it slow.
func CheckERC7562(config json.RawMessage) error {
	var options struct{ StackTopItemsSize int }
	_ = json.Unmarshal(config, &options) // the tracer checks their form, if there are any
	if options.StackTopItemsSize < 0 || options.StackTopItemsSize > mostStackItems {
		return fmt.Errorf("stackTopItemsSize must be from 0 to %d", mostStackItems)
	}
	return nil
}

// BoundOpcodes counts what erc7562Tracer keeps of each opcode, and hides the opcodes that no longer fit.
// It also hides an opcode that lacks its operands, on which that tracer would crash.
func BoundOpcodes(inner tracing.OpcodeHook, fits func(bytes int) bool) tracing.OpcodeHook {
	const keyBytes = 150 // of JSON, for a slot or an account
	return func(pc uint64, op byte, gas, cost uint64, scope tracing.OpContext, returned []byte, depth int, err error) {
		if _, lacksOperands := errors.AsType[*vm.ErrStackUnderflow](err); lacksOperands {
			return
		}
		bytes := 0
		switch stack := scope.StackData(); vm.OpCode(op) {
		case vm.KECCAK256:
			bytes = 2 * int(min(stack[len(stack)-2].Uint64(), uint64(len(scope.MemoryData()))+1<<20)) // the tracer pads no more than that
		case vm.SLOAD, vm.SSTORE, vm.TLOAD, vm.TSTORE, vm.EXTCODESIZE, vm.EXTCODEHASH, vm.EXTCODECOPY:
			bytes = keyBytes
		case vm.CALL, vm.CALLCODE, vm.DELEGATECALL, vm.STATICCALL, vm.CREATE, vm.CREATE2:
			bytes = 4 * keyBytes // its frame has more fields than callTracer's
		}
		if fits(bytes) {
			inner(pc, op, gas, cost, scope, returned, depth, err)
		}
	}
}
