package ethapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

// codeReverted is go-ethereum's error code for a revert, whose bytes are the error's data.
const codeReverted = 3

// callArgs is an unsigned transaction. Its prices are ignored.
type callArgs struct {
	From           common.Address   `json:"from"`
	To             *common.Address  `json:"to"`
	Gas            *hexutil.Uint64  `json:"gas"`
	Value          *hexutil.U256    `json:"value"`
	Data           *hexutil.Bytes   `json:"data"`
	Input          *hexutil.Bytes   `json:"input"`
	AccessList     types.AccessList `json:"accessList"`
	Authorizations []struct{}       `json:"authorizationList"`
}

// A simulation runs one message, as often as it takes, on one state.
type simulation struct {
	at        entry.Position
	view      *dryrun.View
	env       evm.Env
	message   evm.Message
	overrides stateOverrides
}

func (b *backend) simulate(ctx context.Context, args callArgs, r *blockRef, overrides *stateOverrides, block *blockOverrides) (*simulation, error) {
	message, err := args.message(b.limits.CallGas)
	if err != nil {
		return nil, err
	}
	head, at, err := b.point(ctx, orLatest(r))
	if err != nil {
		return nil, err
	}
	s := &simulation{at: at.Position, view: b.runner.At(at.Position), env: evm.Env{Block: at.Block, Time: at.Time, Ancestry: at.Ancestry}, message: message}
	if overrides != nil {
		if s.overrides, err = *overrides, overrides.check(); err != nil {
			return nil, err
		}
	}
	if block != nil && block.Number != nil {
		s.env.Block = uint64(*block.Number)
	}
	if block != nil && block.Time != nil {
		s.env.Time = uint64(*block.Time)
	}
	if nonce := s.overrides[args.From].Nonce; nonce != nil {
		s.message.Nonce = uint64(*nonce)
	} else if args.To == nil { // the nonce decides the contract's address
		s.message.Nonce, err = b.nonce(ctx, head, at, args.From, false)
	}
	return s, err
}

func (args *callArgs) message(mostGas uint64) (evm.Message, error) {
	message := evm.Message{From: args.From, To: args.To, Gas: mostGas, AccessList: args.AccessList, Call: true}
	switch {
	case len(args.Authorizations) > 0:
		return message, fmt.Errorf("%w: type %d", types.ErrTxTypeNotSupported, types.SetCodeTxType)
	case args.Input != nil && args.Data != nil && !bytes.Equal(*args.Input, *args.Data):
		return message, jsonrpc.Errorf(jsonrpc.InvalidParams, `both "data" and "input" are set and not equal`)
	case args.Input != nil:
		message.Data = *args.Input
	case args.Data != nil:
		message.Data = *args.Data
	}
	if args.Gas != nil && *args.Gas > 0 {
		message.Gas = min(uint64(*args.Gas), mostGas)
	}
	if args.Value != nil {
		message.Value = uint256.Int(*args.Value)
	}
	return message, nil
}

func (s *simulation) run(ctx context.Context) (*evm.Result, error) {
	return s.view.Do(ctx, s.env, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
		return machine.Run(env, &s.message, overridden{state, s.overrides})
	})
}

// failure words a failed run as go-ethereum does.
func failure(result *evm.Result) error {
	if !errors.Is(result.Err, evm.ErrExecutionReverted) {
		return result.Err
	}
	message := result.Err.Error()
	if reason, err := abi.UnpackRevert(result.Output); err == nil {
		message += ": " + reason
	}
	return &jsonrpc.Error{Code: codeReverted, Message: message, Data: hexutil.Encode(result.Output)}
}

func (e eth) Call(ctx context.Context, args callArgs, r *blockRef, overrides *stateOverrides, block *blockOverrides) (hexutil.Bytes, error) {
	s, err := e.simulate(ctx, args, r, overrides, block)
	if err != nil {
		return nil, err
	}
	result, err := s.run(ctx)
	if err != nil {
		return nil, err
	}
	if err := share.Reserve(ctx, 2*len(result.Output)); err != nil {
		return nil, err
	}
	if err := e.awaitEncoding(ctx, len(result.Output)); err != nil {
		return nil, err
	}
	return result.Output, failure(result)
}

// EstimateGas gives enough for this second and the next. Many contracts do more
// in the first call of a second, and the transaction may land on either side.
func (e eth) EstimateGas(ctx context.Context, args callArgs, r *blockRef, overrides *stateOverrides, block *blockOverrides) (hexutil.Uint64, error) {
	s, err := e.simulate(ctx, args, r, overrides, block)
	if err != nil {
		return 0, err
	}
	most := min(s.message.Gas, evm.MaxTxGas)
	gas, failed, err := s.leastGas(ctx, 0, most)
	if err != nil || failed != nil {
		return 0, cmp.Or(err, failed)
	}
	if kind := orLatest(r).kind; block == nil && (kind == latest || kind == pending) {
		s.env.Block, s.env.Time = s.env.Block+1, s.env.Time+1
		s.env.Ancestry = s.env.Ancestry.Toward(s.env.Block, s.env.Time)
		later, _, err := s.leastGas(ctx, gas, most)
		if err != nil {
			return 0, err
		}
		gas = max(gas, later)
	}
	return hexutil.Uint64(gas), nil
}

// leastGas searches from least to most, to within 1/64. If even most is not enough, failed says why.
func (s *simulation) leastGas(ctx context.Context, least, most uint64) (gas uint64, failed, err error) {
	s.message.Gas = most
	result, err := s.run(ctx)
	switch {
	case err != nil:
		return 0, nil, err
	case errors.Is(result.Err, evm.ErrOutOfGas), errors.Is(result.Err, evm.ErrIntrinsicGas), errors.Is(result.Err, evm.ErrFloorDataGas):
		return 0, fmt.Errorf("gas required exceeds allowance (%d)", most), nil
	case result.Err != nil:
		if err := share.Reserve(ctx, 2*len(result.Output)); err != nil {
			return 0, nil, err
		}
		return 0, failure(result), nil
	}
	// What the run used is often enough. If not, the 1/64 that each call keeps back is the usual lack.
	short, enough := max(least, result.PeakGas, result.GasUsed)-1, most
	for try, step := short+1, short/32; enough-short > max(1, enough/64); try, step = min(short+step, (short+enough)/2), 2*step {
		s.message.Gas = try
		if result, err = s.run(ctx); err != nil {
			return 0, nil, err
		} else if result.Err == nil {
			enough = try
		} else {
			short = try
		}
	}
	return enough, nil, nil
}

type accessListReply struct {
	AccessList types.AccessList `json:"accessList"`
	GasUsed    hexutil.Uint64   `json:"gasUsed"`
	Error      string           `json:"error,omitempty"`
}

func (e eth) CreateAccessList(ctx context.Context, args callArgs, r *blockRef, overrides *stateOverrides) (*accessListReply, error) {
	s, err := e.simulate(ctx, args, r, overrides, nil)
	if err != nil {
		return nil, err
	}
	result, err := s.run(ctx)
	if err != nil {
		return nil, err
	}
	s.message.AccessList = accessList(&s.message, result.Accesses)
	if result, err = s.run(ctx); err != nil {
		return nil, err
	}
	reply := &accessListReply{AccessList: s.message.AccessList, GasUsed: hexutil.Uint64(result.GasUsed)}
	if result.Err != nil {
		reply.Error = result.Err.Error()
	}
	return reply, nil
}

// accessList leaves out the sender and the recipient, which are warm anyway, unless their storage is used.
func accessList(message *evm.Message, accesses []evm.Access) types.AccessList {
	to := crypto.CreateAddress(message.From, message.Nonce)
	if message.To != nil {
		to = *message.To
	}
	list, rows := types.AccessList{}, map[common.Address]int{}
	for _, access := range accesses {
		key := access.Key
		if key.Kind != entry.Storage && (key.Address == message.From || key.Address == to) {
			continue
		}
		row, ok := rows[key.Address]
		if !ok {
			row, rows[key.Address] = len(list), len(list)
			list = append(list, types.AccessTuple{Address: key.Address, StorageKeys: []common.Hash{}})
		}
		if key.Kind == entry.Storage {
			list[row].StorageKeys = append(list[row].StorageKeys, key.Slot)
		}
	}
	return list
}
