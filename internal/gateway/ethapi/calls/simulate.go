package calls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// maxSimulatedBlocks is the standard's. The calls are bounded by their gas: together they get as much as one eth_call.
const maxSimulatedBlocks = 256

const (
	// These are about the JSON of an empty block, and of a call without output or logs.
	simulatedBlockBytes = 1536
	simulatedCallBytes  = 256
	// simulatedBlockCost is about the time that it takes to make one. That needs no core of the calls', so beyond freeSimulatedBlocks it is paid for first.
	simulatedBlockCost  = 20 * time.Microsecond
	freeSimulatedBlocks = 16
)

// The error codes of eth_simulateV1.
const (
	codeNonceTooLow  = -38010
	codeNonceTooHigh = -38011
	codeIntrinsicGas = -38013
	codeLacksFunds   = -38014
	codeBlockNumber  = -38020
	codeBlockTime    = -38021
	codeHalted       = -32015
)

type simulateArgs struct {
	BlockStateCalls []struct {
		BlockOverrides BlockOverrides `json:"blockOverrides"`
		StateOverrides StateOverrides `json:"stateOverrides"`
		Calls          []txArgs       `json:"calls"`
	} `json:"blockStateCalls"`
	TraceTransfers         bool `json:"traceTransfers"`
	Validation             bool `json:"validation"`
	ReturnFullTransactions bool `json:"returnFullTransactions"`
}

type simulatedBlock struct {
	ethapi.Block
	Calls []simulatedCall `json:"calls"`
	logs  uint
}

type simulatedCall struct {
	Status     hexutil.Uint64 `json:"status"`
	ReturnData hexutil.Bytes  `json:"returnData"`
	GasUsed    hexutil.Uint64 `json:"gasUsed"`
	MaxUsedGas hexutil.Uint64 `json:"maxUsedGas"`
	Logs       []*types.Log   `json:"logs"`
	Error      *jsonrpc.Error `json:"error,omitempty"`
}

// A simulator runs calls one after another, in blocks that would follow a real one.
type simulator struct {
	Engine
	args *simulateArgs
	head chain.Head
	base chain.Point
	view *dryrun.View

	changes   StateOverrides // by the overrides and the calls so far
	place     entry.Place    // of the last block
	hash      common.Hash    // likewise
	blocks    []*simulatedBlock
	gas       uint64 // that is left
	bytes     int    // of the outputs so far
	jsonBytes int    // of the reply so far
}

func (e eth) SimulateV1(ctx context.Context, args simulateArgs, r *ethapi.BlockRef) ([]*simulatedBlock, error) {
	return ethapi.ReadState(ctx, e.Backend, r, func() ([]*simulatedBlock, error) { return e.simulateV1(ctx, args, r) })
}

func (e eth) simulateV1(ctx context.Context, args simulateArgs, r *ethapi.BlockRef) ([]*simulatedBlock, error) {
	if len(args.BlockStateCalls) == 0 {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "empty input")
	}
	head, at, err := e.PointOf(ctx, ethapi.WholeIfLatest(r))
	if err != nil {
		return nil, err
	}
	parent := at.Ancestry.Header()
	s := &simulator{
		Engine: e.Engine, args: &args, head: head, base: at, view: e.Runner.At(at.Position), changes: StateOverrides{}, gas: e.Limits.CallGas,
		place: entry.Place{Position: at.Position, Block: parent.Number.Uint64(), Time: parent.Time, Ancestry: at.Ancestry}, hash: at.Ancestry.Hash(),
	}
	for _, b := range args.BlockStateCalls {
		if err := errors.Join(b.BlockOverrides.check(), b.StateOverrides.check()); err != nil {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", err)
		}
		if err := s.begin(ctx, &b.BlockOverrides); err != nil {
			return nil, err
		}
		s.changes.add(b.StateOverrides)
		for i := range b.Calls {
			if err := s.call(ctx, &b.Calls[i]); err != nil {
				return nil, err
			}
		}
	}
	return s.blocks, e.AwaitEncoding(ctx, s.jsonBytes)
}

func (s *simulator) reserve(ctx context.Context, jsonBytes int) error {
	s.jsonBytes += jsonBytes
	return share.Reserve(ctx, jsonBytes)
}

// payForBlocks comes before so many more are made.
func (s *simulator) payForBlocks(ctx context.Context, more int) error {
	if len(s.blocks)+more > freeSimulatedBlocks {
		if err := s.Work.Pay(ctx, identity.Of(ctx), time.Duration(more)*simulatedBlockCost); err != nil {
			return err
		}
	}
	return s.reserve(ctx, more*simulatedBlockBytes)
}

// begin adds a block, by default a second after the last, and empty blocks for any numbers that it skips.
func (s *simulator) begin(ctx context.Context, o *BlockOverrides) error {
	number, time := s.place.Block+1, s.place.Time+1
	if o.Number != nil {
		number = uint64(*o.Number)
	}
	if o.Time != nil {
		time = uint64(*o.Time)
	}
	switch {
	case number <= s.place.Block:
		return jsonrpc.Errorf(codeBlockNumber, "block numbers must be in order: %d <= %d", number, s.place.Block)
	case time < s.place.Time:
		return jsonrpc.Errorf(codeBlockTime, "block timestamps must be in order: %d < %d", time, s.place.Time)
	case number-s.place.Block > uint64(maxSimulatedBlocks-len(s.blocks)):
		return jsonrpc.Errorf(ethapi.CodeOverLimit, "too many blocks: at most %d can be simulated", maxSimulatedBlocks)
	}
	if err := s.payForBlocks(ctx, int(number-s.place.Block)); err != nil {
		return err
	}
	for p := &s.place; p.Block < number; {
		var mix common.Hash // never the true mix, which may still be a secret
		if p.Block++; p.Block == number {
			p.Time, mix = time, ethapi.OrZero(o.PrevRandao)
		}
		p.Ancestry = p.Ancestry.Next(p.Time, mix)
		next := entry.HeaderAfter(s.hash, p.Block, p.Time, mix)
		s.hash = next.Hash()
		h := ethapi.HeaderOf(next, s.hash, p.Position)
		s.blocks = append(s.blocks, &simulatedBlock{Block: ethapi.Block{Header: h, Transactions: []any{}}, Calls: []simulatedCall{}})
	}
	return nil
}

func (s *simulator) call(ctx context.Context, args *txArgs) error {
	message, err := s.message(ctx, args)
	if err != nil {
		return err
	}
	tx, err := args.unsigned(s.ChainID, uint64(*cmp.Or(args.Nonce, new(hexutil.Uint64(message.Nonce)))), message.Gas)
	if err != nil {
		return err
	}
	if err := s.decideAuthorizations(ctx, &message, s.base.Position, s.changes); err != nil {
		return err
	}
	do := s.view.Do
	if s.args.TraceTransfers {
		do = s.view.DoTraced
	}
	result, err := s.withTrueNonces(ctx, s.base.Position, s.changes, func() (*evm.Result, error) {
		return do(ctx, evm.EnvOf(&s.place), func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
			if s.args.TraceTransfers {
				return machine.RunLoggingTransfers(env, &message, Overridden{state, s.changes})
			}
			return s.changes.run(machine, env, &message, state)
		})
	})
	switch {
	case err != nil:
		return err
	case errors.Is(result.Err, evm.ErrInsufficientFunds):
		return jsonrpc.Errorf(codeLacksFunds, "%v: address %v", result.Err, args.from())
	case errors.Is(result.Err, evm.ErrIntrinsicGas), errors.Is(result.Err, evm.ErrFloorDataGas):
		return jsonrpc.Errorf(codeIntrinsicGas, "%v", result.Err)
	}
	if s.gas, s.bytes = s.gas-result.GasUsed, s.bytes+len(result.Output); s.bytes > limits.ListBytes/4 { // a revert's are in hex, twice
		return jsonrpc.Errorf(ethapi.CodeOverLimit, "the calls return more than %d bytes", limits.ListBytes/4)
	}
	if err := s.reserve(ctx, simulatedCallBytes+chain.ReceiptBytes(result.Output, result.Logs)); err != nil {
		return err
	}
	if err := share.Reserve(ctx, changedBytes(result)); err != nil {
		return err
	}
	s.changes.apply(&message, result)
	s.report(tx, args.from(), result)
	return nil
}

func (s *simulator) message(ctx context.Context, args *txArgs) (message evm.Message, err error) {
	if s.gas < params.TxGas {
		return message, jsonrpc.Errorf(ethapi.CodeOverLimit, "the calls need more than %d gas in all", s.Limits.CallGas)
	}
	if message, err = args.message(s.gas); err != nil {
		return message, err
	}
	if known := s.changes[args.from()].Nonce; known != nil {
		message.Nonce = uint64(*known)
	} else if message.Nonce, err = s.NonceOf(ctx, s.head, s.base.Position, args.from(), false); err != nil {
		return message, err
	}
	if !s.args.Validation {
		return message, nil
	}
	message.Gas = min(message.Gas, evm.MaxTxGas)
	wrongNonce := func(code int, what error) error {
		return jsonrpc.Errorf(code, "%v: address %v, tx: %d state: %d", what, args.from(), *args.Nonce, message.Nonce)
	}
	switch {
	case args.Gas != nil && uint64(*args.Gas) > evm.MaxTxGas:
		err = fmt.Errorf("%w (cap: %d, tx: %d)", core.ErrGasLimitTooHigh, evm.MaxTxGas, *args.Gas)
	case args.Nonce == nil:
	case uint64(*args.Nonce) < message.Nonce:
		err = wrongNonce(codeNonceTooLow, core.ErrNonceTooLow)
	case uint64(*args.Nonce) > message.Nonce:
		err = wrongNonce(codeNonceTooHigh, core.ErrNonceTooHigh)
	}
	return message, err
}

// report adds a call to the last block.
func (s *simulator) report(tx *types.Transaction, from common.Address, result *evm.Result) {
	b, place := s.blocks[len(s.blocks)-1], s.place
	place.Index = uint32(len(b.Calls))
	call := simulatedCall{Status: 1, ReturnData: result.Output, GasUsed: hexutil.Uint64(result.GasUsed), MaxUsedGas: hexutil.Uint64(result.PeakGas), Logs: []*types.Log{}}
	if result.Err != nil {
		call.Status, call.Error = 0, &jsonrpc.Error{Code: codeHalted, Message: result.Err.Error()}
		if revert, ok := errors.AsType[*jsonrpc.Error](failure(result)); ok {
			call.Error = revert
		} else {
			call.ReturnData = nil // a creation's code, if that could not be stored
		}
	}
	for _, log := range result.Logs {
		call.Logs = append(call.Logs, &types.Log{
			Address: log.Address, Topics: append([]common.Hash{}, log.Topics...), Data: log.Data, Index: b.logs,
			BlockNumber: place.Block, BlockHash: b.Hash, BlockTimestamp: place.Time, TxHash: tx.Hash(), TxIndex: uint(place.Index),
		})
		b.logs++
	}
	b.Calls, b.TotalGasUsed = append(b.Calls, call), b.TotalGasUsed+call.GasUsed
	if s.args.ReturnFullTransactions {
		b.Transactions = append(b.Transactions, ethapi.DescribeTransaction(tx, from, nil).Placed(&place, b.Hash))
	} else {
		b.Transactions = append(b.Transactions, tx.Hash())
	}
}
