package calls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

// codeReverted is go-ethereum's error code for a revert, whose bytes are the error's data.
const codeReverted = 3

// maxReasonBytes bounds the reason in a revert's message, where JSON may make six bytes of one. Its data is whole.
const maxReasonBytes = 4 << 10

// Args is an unsigned transaction. It may have any prices, as a signed one may, since gas is free.
// As in go-ethereum, a call has its sender's nonce, whichever it names.
type Args struct {
	From           *common.Address  `json:"from"`
	To             *common.Address  `json:"to"`
	Gas            *hexutil.Uint64  `json:"gas"`
	Value          *hexutil.U256    `json:"value"`
	Data           *hexutil.Bytes   `json:"data"`
	Input          *hexutil.Bytes   `json:"input"`
	AccessList     types.AccessList `json:"accessList"`
	Authorizations []authorization  `json:"authorizationList"`
	ChainID        *hexutil.Big     `json:"chainId"`
	BlobHashes     []hexutil.Bytes  `json:"blobVersionedHashes"`
	Blobs          []hexutil.Bytes  `json:"blobs"`
}

func (args *Args) from() common.Address { return ethapi.OrZero(args.From) }

// A Simulation runs one message, as often as it takes, on one state.
type Simulation struct {
	Engine    Engine
	At        entry.Position
	View      *dryrun.View
	Env       evm.Env
	Message   evm.Message
	Overrides StateOverrides
	// isAtOpenLatest means that the caller has asked for "latest", whose block was still open at the head, and has set no other number.
	isAtOpenLatest bool
	// findBlock is set while env is a later block's than that of at. Only a run that has not looked at its block may then count.
	findBlock func() (chain.Point, error)
}

func (b Engine) simulate(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides, block *BlockOverrides) (*Simulation, error) {
	if ref := ethapi.OrLatest(r); ref.Kind == ethapi.ByPosition && block == nil {
		head, p, err := b.PositionOf(ctx, ref)
		if err != nil {
			return nil, err
		}
		sameRules := p >= head.RulesFrom                                   // they decide whether a run finds the emitter
		if p != 0 && p == head.Position && p <= head.Sealed && sameRules { // the network is quiet, and may have been for longer than relays keep blocks
			s, err := b.SimulateAt(ctx, args, head, head.Point(), overrides, nil)
			if err == nil {
				s.Env.Budget = evm.NoLimit // or a slow run would not note whether it has looked at its block
				s.findBlock = func() (chain.Point, error) { return b.Chain.PointAt(ctx, head, p) }
			}
			return s, err
		}
	}
	head, at, err := b.PointOf(ctx, ethapi.OrLatest(r))
	if err != nil {
		return nil, err
	}
	s, err := b.SimulateAt(ctx, args, head, at, overrides, block)
	if err == nil {
		s.isAtOpenLatest = ethapi.OrLatest(r) == (ethapi.BlockRef{}) && at.Block > head.LastSealed() && ethapi.OrZero(block).Number == nil
	}
	return s, err
}

func (b Engine) SimulateAt(ctx context.Context, args Args, head chain.Head, at chain.Point, overrides *StateOverrides, block *BlockOverrides) (*Simulation, error) {
	message, err := args.message(b.Limits.CallGas)
	if err = cmp.Or(err, args.checkChain(b.ChainID), block.check()); err != nil {
		return nil, err
	}
	s := &Simulation{Engine: b, At: at.Position, View: b.Runner.At(at.Position), Env: evm.Env{Block: at.Block, Time: at.Time, Ancestry: at.Ancestry}, Message: message}
	if overrides != nil { // true nonces are added to the copy
		if s.Overrides, err = maps.Clone(*overrides), overrides.check(); err != nil {
			return nil, err
		}
	}
	if block != nil && block.Number != nil {
		s.Env.Block = uint64(*block.Number)
		if b.Chain.GenesisBlock < s.Env.Block && s.Env.Block < at.Block { // BLOCKHASH then reaches further back than the ancestry of at
			span, err := b.SpanOf(ctx, head, s.Env.Block)
			if err != nil {
				return nil, err
			}
			s.Env.Ancestry, s.Env.Mix = span.Ancestry, new(at.Ancestry.Mix())
		}
	}
	if block != nil && block.PrevRandao != nil {
		s.Env.Mix = block.PrevRandao
	}
	if block != nil && block.Time != nil {
		s.Env.Time = uint64(*block.Time)
	}
	if nonce := s.Overrides[args.from()].Nonce; nonce != nil {
		s.Message.Nonce = uint64(*nonce)
	} else if args.To == nil || len(args.Authorizations) > 0 { // the nonce decides the contract's address, and which authorizations are valid
		s.Message.Nonce, err = b.NonceOf(ctx, head, at.Position, args.from(), false)
	}
	if err != nil {
		return nil, err
	}
	return s, b.decideAuthorizations(ctx, &s.Message, s.At, s.Overrides)
}

func (args *Args) checkChain(chainID uint64) error {
	if given := args.ChainID.ToInt(); given != nil && (!given.IsUint64() || given.Uint64() != chainID) {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "chainId does not match node's (have=%v, want=%v)", given, chainID)
	}
	return nil
}

func (args *Args) message(mostGas uint64) (evm.Message, error) {
	message := evm.Message{From: args.from(), To: args.To, Gas: mostGas, AccessList: args.AccessList, Call: true}
	var err error
	switch message.Authorizations, err = args.authorizations(); {
	case err != nil:
		return message, err
	case len(args.BlobHashes) > 0 || len(args.Blobs) > 0:
		return message, fmt.Errorf("%w: type %d", types.ErrTxTypeNotSupported, types.BlobTxType)
	case args.Input != nil: // as in go-ethereum, whatever Data says
		message.Data = *args.Input
	case args.Data != nil:
		message.Data = *args.Data
	}
	if args.Gas != nil {
		message.Gas = min(uint64(*args.Gas), mostGas)
	}
	if args.Value != nil {
		message.Value = uint256.Int(*args.Value)
	}
	return message, nil
}

func (s *Simulation) Run(ctx context.Context) (*evm.Result, error) {
	result, err := s.Engine.withTrueNonces(ctx, s.At, s.Overrides, func() (*evm.Result, error) {
		return s.View.Do(ctx, s.Env, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
			return s.Overrides.run(machine, env, &s.Message, state)
		})
	})
	if err != nil || s.findBlock == nil || !result.ReadNumber && !result.ReadTime {
		return result, err
	}
	at, err := s.findBlock()
	if err != nil {
		return nil, err
	}
	s.Env, s.findBlock = evm.Env{Block: at.Block, Time: at.Time, Ancestry: at.Ancestry}, nil
	return s.Run(ctx)
}

// failure words a failed run as go-ethereum does.
func failure(result *evm.Result) error {
	if !errors.Is(result.Err, evm.ErrExecutionReverted) {
		return result.Err
	}
	message := result.Err.Error()
	if reason, err := abi.UnpackRevert(result.Output); err == nil {
		message += ": " + reason[:min(len(reason), maxReasonBytes)]
	}
	return &jsonrpc.Error{Code: codeReverted, Message: message, Data: hexutil.Encode(result.Output)}
}

func (e eth) Call(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides, block *BlockOverrides) (hexutil.Bytes, error) {
	return ethapi.ReadState(ctx, e.Backend, r, func() (hexutil.Bytes, error) { return e.call(ctx, args, r, overrides, block) })
}

func (e eth) call(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides, block *BlockOverrides) (hexutil.Bytes, error) {
	s, err := e.simulate(ctx, args, r, overrides, block)
	if err != nil {
		return nil, err
	}
	if s.isAtOpenLatest {
		s.Env.Budget = evm.NoLimit // or a slow run would not note whether it has looked at its block
	}
	result, err := s.Run(ctx)
	if err != nil {
		return nil, err
	}
	if s.tellsOfOpenBlock(result) {
		return e.call(ctx, args, new(ethapi.WholeIfLatest(r)), overrides, block)
	}
	if result, err = keepOutput(ctx, result); err != nil {
		return nil, err
	}
	if err := e.AwaitEncoding(ctx, 2*len(result.Output)); err != nil {
		return nil, err
	}
	return result.Output, failure(result)
}

// keepOutput returns what a reply needs of a result, and counts that. The rest, such as megabytes of logs, must not wait with it.
func keepOutput(ctx context.Context, result *evm.Result) (*evm.Result, error) {
	return &evm.Result{Err: result.Err, Output: result.Output, ReadNumber: result.ReadNumber}, share.Reserve(ctx, 2*len(result.Output))
}

// tellsOfOpenBlock reports whether a run's output may depend on the number of a block that takes more transactions, as a multicall's does.
// A client would take the rest for the state at that block's end, and follow events from the next block.
func (s *Simulation) tellsOfOpenBlock(result *evm.Result) bool {
	return s.isAtOpenLatest && result.ReadNumber && len(result.Output) > 0
}

// EstimateGas gives enough for this second and the next. Many contracts do more
// in the first call of a second, and the transaction may land on either side.
func (e eth) EstimateGas(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides, block *BlockOverrides) (hexutil.Uint64, error) {
	gas, err := ethapi.ReadState(ctx, e.Backend, r, func() (hexutil.Uint64, error) { return e.estimateGas(ctx, args, r, overrides, block) })
	return gas, e.worded(ctx, err)
}

// A failedRun is the error of an estimate, until it is worded.
type failedRun struct{ *evm.Result }

func (f failedRun) Error() string { return f.Err.Error() }

// worded turns a failedRun into what the client gets. The caller waits for nothing afterwards.
func (b Engine) worded(ctx context.Context, err error) error {
	run, ok := errors.AsType[failedRun](err)
	if !ok {
		return err
	}
	if err := b.AwaitEncoding(ctx, 2*len(run.Output)); err != nil {
		return err
	}
	return failure(run.Result)
}

func (e eth) estimateGas(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides, block *BlockOverrides) (hexutil.Uint64, error) {
	if args.Gas != nil && uint64(*args.Gas) < params.TxGas { // as in go-ethereum, that is no bound
		args.Gas = nil
	}
	s, err := e.simulate(ctx, args, r, overrides, block)
	if err != nil {
		return 0, err
	}
	most := min(s.Message.Gas, evm.MaxTxGas)
	gas, failed, err := s.leastGas(ctx, 0, most)
	if run, ok := failed.(failedRun); ok && s.tellsOfOpenBlock(run.Result) {
		return e.estimateGas(ctx, args, new(ethapi.WholeIfLatest(r)), overrides, block)
	}
	if err != nil || failed != nil {
		return 0, cmp.Or(err, failed)
	}
	if kind := ethapi.OrLatest(r).Kind; block == nil && (kind == ethapi.Latest || kind == ethapi.Pending) {
		s.Env.Block, s.Env.Time = s.Env.Block+1, s.Env.Time+1
		s.Env.Ancestry = s.Env.Ancestry.Next(s.Env.Time, common.Hash{}) // its true mix is a secret
		later, _, err := s.leastGas(ctx, gas, most)
		if err != nil {
			return 0, err
		}
		gas = max(gas, later)
	}
	return hexutil.Uint64(gas), nil
}

// leastGas searches from least to most, to within 1/64. If even most is not enough, failed says why.
func (s *Simulation) leastGas(ctx context.Context, least, most uint64) (gas uint64, failed, err error) {
	s.Message.Gas = most
	result, err := s.Run(ctx)
	switch {
	case err != nil:
		return 0, nil, err
	case errors.Is(result.Err, evm.ErrOutOfGas), errors.Is(result.Err, evm.ErrIntrinsicGas), errors.Is(result.Err, evm.ErrFloorDataGas):
		return 0, fmt.Errorf("gas required exceeds allowance (%d)", most), nil
	case result.Err != nil:
		result, err = keepOutput(ctx, result)
		return 0, failedRun{result}, err
	}
	// Success is not enough, since a caller may go on after an inner call has run out of gas. A try must have the effects of that run.
	judge := &gasJudge{s: s, most: most, wanted: effectsOf(result).summary}
	defer judge.end()
	// What the run used is often enough. If not, the 1/64 that each call keeps back is the usual lack.
	short, enough := max(least, result.PeakGas, result.GasUsed)-1, most
	for try, step := short+1, short/32; enough-short > max(1, enough/64); try, step = min(short+step, (short+enough)/2), 2*step {
		if isEnough, err := judge.isEnough(ctx, try); err != nil {
			return 0, nil, err
		} else if isEnough {
			enough = try
		} else {
			short = try
		}
	}
	return enough, nil, nil
}

// observe runs with a tracer, perhaps repeatedly. Only the last that newTracer has made counts.
func (s *Simulation) observe(ctx context.Context, newTracer func() *tracing.Hooks) (*evm.Result, error) {
	// A run with a tracer has no budget, and does not note whether it looks at its block. So a plain one settles its class, block and state.
	if _, err := s.Run(ctx); err != nil {
		return nil, err
	}
	return s.observeAgain(ctx, newTracer)
}

// observeAgain is observe for a message that has had its plain run.
func (s *Simulation) observeAgain(ctx context.Context, newTracer func() *tracing.Hooks) (*evm.Result, error) {
	return s.View.Do(ctx, s.Env, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
		return machine.Trace(env, &s.Message, Overridden{state, s.Overrides}, newTracer())
	})
}

// maxAccessListRuns ends the search for a contract that touches something new with every list. The gas is still true of the list.
const maxAccessListRuns = 16

// listedBytes is about an address or a key of an access list, in memory and as JSON.
const listedBytes = 128

type accessListReply struct {
	AccessList types.AccessList `json:"accessList"`
	GasUsed    hexutil.Uint64   `json:"gasUsed"`
	Error      string           `json:"error,omitempty"`
}

func (e eth) CreateAccessList(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides) (*accessListReply, error) {
	return ethapi.ReadState(ctx, e.Backend, r, func() (*accessListReply, error) { return e.createAccessList(ctx, args, r, overrides) })
}

func (e eth) createAccessList(ctx context.Context, args Args, r *ethapi.BlockRef, overrides *StateOverrides) (*accessListReply, error) {
	s, err := e.simulate(ctx, args, r, overrides, nil)
	if err != nil {
		return nil, err
	}
	to := cmp.Or(s.Message.To, new(crypto.CreateAddress(s.Message.From, s.Message.Nonce)))
	warm := map[common.Address]struct{}{s.Message.From: {}, *to: {}}
	for _, a := range s.Message.Delegations.Authorizations() {
		warm[a.Authority] = struct{}{}
	}
	// A list changes what gas is left, and so perhaps what is touched. As in go-ethereum, it grows until a run with it adds nothing.
	var result *evm.Result
	s.Message.AccessList = union(logger.NewAccessListTracer(s.Message.AccessList, warm).AccessList())
	for runs := 1; ; runs++ {
		var touched types.AccessList
		if result, touched, err = s.runListed(ctx, warm); err != nil {
			return nil, err
		}
		if result.Err != nil && result.PeakGas == 0 || errors.Is(result.Err, evm.ErrInsufficientFunds) { // no code has run
			return nil, fmt.Errorf("failed to apply transaction: %w", result.Err)
		}
		grown := union(s.Message.AccessList, touched)
		added := len(grown) + grown.StorageKeys() - len(s.Message.AccessList) - s.Message.AccessList.StorageKeys()
		if added == 0 || runs == maxAccessListRuns {
			break
		}
		if err := share.Reserve(ctx, listedBytes*added); err != nil {
			return nil, err
		}
		s.Message.AccessList = grown
	}
	reply := &accessListReply{AccessList: s.Message.AccessList, GasUsed: hexutil.Uint64(result.GasUsed)}
	if result.Err != nil {
		reply.Error = result.Err.Error()
	}
	return reply, e.AwaitEncoding(ctx, listedBytes*(len(reply.AccessList)+reply.AccessList.StorageKeys()))
}

// runListed also returns what the run's opcodes named, but for the warm accounts whose storage it left alone.
// Result.Accesses won't do: it has the accounts that the run creates, and lacks the key of an opcode that failed for gas.
func (s *Simulation) runListed(ctx context.Context, warm map[common.Address]struct{}) (*evm.Result, types.AccessList, error) {
	var tracer *logger.AccessListTracer
	result, err := s.observe(ctx, func() *tracing.Hooks {
		tracer = logger.NewAccessListTracer(nil, warm)
		return tracer.Hooks()
	})
	if err != nil {
		return nil, nil, err
	}
	return result, tracer.AccessList(), nil
}

// union is sorted. It leaves out precompiles, which are warm anyway.
func union(lists ...types.AccessList) types.AccessList {
	all := slices.DeleteFunc(slices.Concat(lists...), func(row types.AccessTuple) bool { return evm.IsPrecompile(row.Address) })
	return logger.NewAccessListTracer(all, nil).AccessList()
}
