package traces

import (
	"encoding/json"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/limits"
)

const (
	// frameBytes is about the JSON of a call or a log, without its data.
	frameBytes = 300
	// callTracer encodes each call anew for every level above it. All those copies may be this many times a trace's limit.
	maxTraceCopies = 8
)

var errCallsTooLarge = traceTooLarge(`try callTracer with "onlyTopCall"`)

func traceTooLarge(advice string) error {
	return jsonrpc.Errorf(jsonrpc.LimitExceeded, "trace too large: at most %d MiB, less if its calls nest deeply; %s", limits.TraceBytes>>20, advice)
}

// opcodeTracer cuts a trace short only if the client has asked for that.
func opcodeTracer(options logger.Config) *tracers.Tracer {
	mayCut := options.Limit > 0 && options.Limit <= limits.TraceBytes
	if !mayCut {
		options.Limit = limits.TraceBytes
	}
	opcodes := logger.NewStructLogger(&options)
	return &tracers.Tracer{Hooks: opcodes.Hooks(), GetResult: func() (json.RawMessage, error) {
		trace, err := opcodes.GetResult()
		if len(trace) > limits.TraceBytes && !mayCut {
			return nil, traceTooLarge(`give a "limit" in bytes to get its start, or use callTracer`)
		}
		return trace, err
	}}
}

// boundCalls keeps from a tracer of calls all that follows once its trace would be too large.
// Gas does not bound that: each call may have the same megabyte as its input.
func boundCalls(tracer *tracers.Tracer, config *traceConfig) *tracers.Tracer {
	var options calltrace.Options
	nested := config.Tracer != "flatCallTracer"
	if nested {
		_ = json.Unmarshal(config.TracerConfig, &options) // the tracer has checked them, if there are any
		options.OnlyTopCall = options.OnlyTopCall && config.Tracer != calltrace.ERC7562
	}
	size, copies, level := 0, 0, 0
	fits := func(bytes int) bool {
		if level == 0 || !options.OnlyTopCall {
			if size += bytes; nested {
				copies += bytes * level
			} else if bytes > 0 {
				size += 2 * level // its traceAddress
			}
		}
		return size <= limits.TraceBytes && copies <= maxTraceCopies*limits.TraceBytes
	}
	inner, hooks := tracer.Hooks, *tracer.Hooks
	hooks.OnEnter = func(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
		if level = depth; fits(frameBytes + 2*len(input)) {
			inner.OnEnter(depth, kind, from, to, input, gas, value)
		}
	}
	hooks.OnExit = func(depth int, output []byte, gasUsed uint64, err error, reverted bool) {
		var reason string // is given as text too, of which JSON may make six bytes for each
		if nested && reverted {
			reason, _ = abi.UnpackRevert(output)
		}
		if level = depth; fits(2*len(output) + 6*len(reason)) {
			inner.OnExit(depth, output, gasUsed, err, reverted)
		}
		level = max(depth-1, 0)
	}
	if config.Tracer == calltrace.ERC7562 {
		hooks.OnOpcode = calltrace.BoundOpcodes(inner.OnOpcode, fits)
	}
	if options.WithLog {
		hooks.OnLog = func(log *types.Log) {
			if fits(frameBytes + 2*len(log.Data)) {
				inner.OnLog(log)
			}
		}
	}
	hooks.OnTxEnd = func(receipt *types.Receipt, err error) {
		if fits(0) {
			inner.OnTxEnd(receipt, err)
		}
	}
	return &tracers.Tracer{Hooks: &hooks, GetResult: func() (json.RawMessage, error) {
		if !fits(0) {
			return nil, errCallsTooLarge
		}
		return tracer.GetResult()
	}}
}

// countingCode adds up the code that a run loads, for each account that has it.
type countingCode struct {
	evm.State
	bytes *int
}

func (s countingCode) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	code, ok := s.State.Code(address, hash)
	*s.bytes += len(code)
	return code, ok
}
