package calltrace

import (
	"errors"
	"math/big"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"weft.dev/weft/internal/evm"
)

// A Format is a way to list a transaction's frames as JSON, in the order of their beginnings.
type Format struct {
	Hides  func(*Frame) bool // for a Selection
	Append func(b []byte, f *Frame, origin *tracers.Context) []byte
}

// Parity is the format of the trace_ methods, as Erigon writes it. A frame that has reverted has both an error and a whole result.
var Parity = Format{
	Hides:  func(f *Frame) bool { return f.Depth > 0 && callsPrecompile(f) && !f.Pays() },
	Append: appendParity,
}

// Otterscan is the format of ots_traceTransaction, as Erigon writes it.
var Otterscan = Format{Hides: callsPrecompile, Append: appendOtterscan}

var operationTypes = map[vm.OpCode]int{vm.CALL: 0, vm.SELFDESTRUCT: 1, vm.CREATE: 2, vm.CREATE2: 3}

// IsOperation reports whether a frame is a payment, a creation or a self-destruction that a contract has made, and that has lasted.
func IsOperation(f *Frame) bool {
	_, isListed := operationTypes[f.Kind]
	return isListed && f.Depth > 0 && !f.IsUndone && (f.Kind != vm.CALL || f.Pays())
}

// OperationType is Otterscan's number for an operation.
func OperationType(f *Frame) int { return operationTypes[f.Kind] }

func callsPrecompile(f *Frame) bool { return f.Kind != vm.SELFDESTRUCT && evm.IsPrecompile(f.To) }

func appendOtterscan(b []byte, f *Frame, _ *tracers.Context) []byte {
	b = strconv.AppendInt(append(b, `{"type":"`+f.Kind.String()+`","depth":`...), int64(f.Depth), 10)
	b = appendBytes(append(b, `,"from":`...), f.From[:])
	b = appendBytes(append(b, `,"to":`...), f.To[:])
	if b = append(b, `,"value":`...); f.Kind == vm.DELEGATECALL || f.Kind == vm.STATICCALL { // they can move none
		b = append(b, "null"...)
	} else {
		b = appendValue(b, f.Value)
	}
	b = appendBytes(append(b, `,"input":`...), f.Input)
	return append(appendBytes(append(b, `,"output":`...), f.Output), '}')
}

func appendParity(b []byte, f *Frame, origin *tracers.Context) []byte {
	kind := "call"
	switch b = append(b, `{"action":{`...); {
	case f.Kind == vm.SELFDESTRUCT:
		kind = "suicide"
		b = appendBytes(append(b, `"address":`...), f.From[:])
		b = appendValue(append(b, `,"balance":`...), f.Value)
		b = append(appendBytes(append(b, `,"refundAddress":`...), f.To[:]), `},"result":null`...)
	case f.IsCreation():
		kind = "create"
		b = appendBytes(append(appendAction(b, "creationMethod", f), `,"init":`...), f.Input)
		b = appendResult(b, "code", f)
	default:
		b = appendBytes(append(appendAction(b, "callType", f), `,"to":`...), f.To[:])
		b = appendResult(appendBytes(append(b, `,"input":`...), f.Input), "output", f)
	}
	b = append(strconv.AppendInt(append(b, `,"subtraces":`...), int64(f.Children), 10), `,"traceAddress":[`...)
	for i, index := range f.Path {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendInt(b, int64(index), 10)
	}
	b = appendBytes(append(b, `],"blockHash":`...), origin.BlockHash[:])
	b = origin.BlockNumber.Append(append(b, `,"blockNumber":`...), 10)
	b = appendBytes(append(b, `,"transactionHash":`...), origin.TxHash[:])
	b = strconv.AppendInt(append(b, `,"transactionPosition":`...), int64(origin.TxIndex), 10)
	return append(b, `,"type":"`+kind+`"}`...)
}

// appendAction appends the fields that calls and creations share.
func appendAction(b []byte, kindField string, f *Frame) []byte {
	b = appendBytes(append(b, `"`+kindField+`":"`+strings.ToLower(f.Kind.String())+`","from":`...), f.From[:])
	return appendValue(append(appendQuantity(append(b, `,"gas":`...), f.Gas), `,"value":`...), f.Value)
}

// appendResult also ends the action.
func appendResult(b []byte, outputField string, f *Frame) []byte {
	if b = append(b, '}'); f.Err != nil {
		b = appendText(append(b, `,"error":`...), parityError(f.Err))
	}
	if !f.HasResult() {
		return append(b, `,"result":null`...)
	}
	if b = appendQuantity(append(b, `,"result":{"gasUsed":`...), f.GasUsed); f.IsCreation() {
		b = appendBytes(append(b, `,"address":`...), f.To[:])
	}
	return append(appendBytes(append(b, `,"`+outputField+`":`...), f.Output), '}')
}

var parityErrors = map[int]string{
	vm.VMErrorCodeExecutionReverted:     "Reverted",
	vm.VMErrorCodeOutOfGas:              "Out of gas",
	vm.VMErrorCodeCodeStoreOutOfGas:     "Out of gas",
	vm.VMErrorCodeGasUintOverflow:       "Out of gas",
	vm.VMErrorCodeMaxCodeSizeExceeded:   "Out of gas",
	vm.VMErrorCodeInvalidJump:           "Bad jump destination",
	vm.VMErrorCodeInvalidOpCode:         "Bad instruction",
	vm.VMErrorCodeStackUnderflow:        "Stack underflow",
	vm.VMErrorCodeStackOverflow:         "Out of stack",
	vm.VMErrorCodeReturnDataOutOfBounds: "Out of bounds",
	vm.VMErrorCodeWriteProtection:       "Mutable Call In Static Context",
}

// parityError keeps go-ethereum's words where Parity has none.
func parityError(err error) string {
	if coded, ok := errors.AsType[*vm.VMError](err); ok && parityErrors[coded.ErrorCode()] != "" {
		return parityErrors[coded.ErrorCode()]
	}
	return err.Error()
}

func appendValue(b []byte, value *big.Int) []byte {
	if value == nil {
		return append(b, `"0x0"`...)
	}
	return append(b, `"`+hexutil.EncodeBig(value)+`"`...)
}
