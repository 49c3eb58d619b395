package ethapi

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // registers callTracer and its like

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/jsonrpc"
)

// opcodeTraceBytes is where the opcode tracer's output is cut off.
const opcodeTraceBytes = 16 << 20

type traceConfig struct {
	logger.Config
	Tracer       string          `json:"tracer"`
	TracerConfig json.RawMessage `json:"tracerConfig"`
	// For debug_traceCall only.
	StateOverrides *stateOverrides `json:"stateOverrides"`
	BlockOverrides *blockOverrides `json:"blockOverrides"`
}

// TraceTransaction replays a transaction on the state just before its position.
func (d debug) TraceTransaction(ctx context.Context, hash common.Hash, config *traceConfig) (json.RawMessage, error) {
	last, outcome, err := d.chain.Transaction(ctx, hash)
	if err != nil {
		return nil, err
	}
	if outcome == nil {
		return nil, errors.New("transaction not found")
	}
	tx, err := decode(last.Raw, last.Sender, hash)
	if err != nil {
		return nil, err
	}
	s := &simulation{view: d.runner.At(last.Position - 1), env: evm.EnvOf(&last.Place), message: tx.Message}
	origin := &tracers.Context{BlockHash: last.Ancestry.Hash(), BlockNumber: new(big.Int).SetUint64(last.Block), TxIndex: int(last.Index), TxHash: hash}
	return d.trace(ctx, s, origin, config)
}

func (d debug) TraceCall(ctx context.Context, args callArgs, r *blockRef, config *traceConfig) (json.RawMessage, error) {
	if config == nil {
		config = new(traceConfig)
	}
	s, err := d.simulate(ctx, args, r, config.StateOverrides, config.BlockOverrides)
	if err != nil {
		return nil, err
	}
	return d.trace(ctx, s, new(tracers.Context), config)
}

func (b *backend) trace(ctx context.Context, s *simulation, origin *tracers.Context, config *traceConfig) (json.RawMessage, error) {
	if config == nil {
		config = new(traceConfig)
	}
	if _, err := s.run(ctx); err != nil { // fetches the state, so that the slow run happens once
		return nil, err
	}
	if err := b.awaitRoom(ctx); err != nil {
		return nil, err
	}
	var tracer *tracers.Tracer
	var invalid error
	err := s.view.Do(ctx, func(machine *evm.Machine, state evm.State) {
		if tracer, invalid = b.newTracer(origin, config); invalid == nil {
			machine.Trace(s.env, &s.message, overridden{state, s.overrides}, tracer.Hooks)
		}
	})
	if err != nil {
		return nil, err
	}
	if invalid != nil {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", invalid)
	}
	return tracer.GetResult()
}

func (b *backend) newTracer(origin *tracers.Context, config *traceConfig) (*tracers.Tracer, error) {
	switch config.Tracer {
	case "":
		options := config.Config
		if options.Limit <= 0 || options.Limit > opcodeTraceBytes {
			options.Limit = opcodeTraceBytes
		}
		opcodes := logger.NewStructLogger(&options)
		return &tracers.Tracer{Hooks: opcodes.Hooks(), GetResult: opcodes.GetResult}, nil
	case "callTracer", "flatCallTracer", "4byteTracer":
		return tracers.DefaultDirectory.New(config.Tracer, origin, config.TracerConfig, evm.ChainConfig(b.chainID))
	}
	return nil, errors.New("unknown tracer: there are callTracer, flatCallTracer, 4byteTracer and, with no name, the opcode tracer")
}
