package traces

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // registers callTracer and its like

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/ethapi/calls"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const callTracer, prestateTracer = "callTracer", "prestateTracer"

type traceConfig struct {
	logger.Config
	Tracer       string          `json:"tracer"`
	TracerConfig json.RawMessage `json:"tracerConfig"`
	Timeout      traceTimeout    `json:"timeout"`
	// For debug_traceCall only.
	TxIndex        *hexutil.Uint64       `json:"txIndex"`
	StateOverrides *calls.StateOverrides `json:"stateOverrides"`
	BlockOverrides *calls.BlockOverrides `json:"blockOverrides"`
}

// A traceTimeout bounds the time of one traced run, unless it is zero.
type traceTimeout time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *traceTimeout) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	*t = traceTimeout(max(d, 1))
	return err
}

// checkForReplay refuses what only a call can obey.
func (c *traceConfig) checkForReplay() error {
	if c != nil && (c.TxIndex != nil || c.StateOverrides != nil && len(*c.StateOverrides) > 0 || c.BlockOverrides != nil) {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "only debug_traceCall takes txIndex, stateOverrides and blockOverrides")
	}
	return nil
}

// A replay is a run whose state has been fetched, so that tracing it waits for no group.
type replay struct {
	*calls.Simulation
	origin *tracers.Context
	config *traceConfig
	isCall bool // and no saved transaction
	// firstLog is the index in its block of the run's first log.
	firstLog uint64
	// codeBytes is how much code its last traced run loaded.
	codeBytes int
	took      time.Duration // that run
	sealed    evm.State     // from history, once hosts have pruned the view's state
}

// TraceTransaction replays a transaction on the state just before its position.
func (d debug) TraceTransaction(ctx context.Context, hash common.Hash, config *traceConfig) (json.RawMessage, error) {
	if config != nil && config.Tracer == callTracer {
		jsonrpc.OrStream(ctx, d.streamSaved(hash, func(ctx context.Context, of *protocol.Summary) (jsonrpc.Stream, error) {
			return d.streamTrace(ctx, *of, config)
		}))
	}
	of, r, err := d.replaySaved(ctx, hash, config)
	if err != nil {
		return nil, err
	}
	trace, err := ethapi.ReadState(ctx, d.Backend, blockOf(of), func() (json.RawMessage, error) { return d.trace(ctx, r) })
	if r.config.isStreamable(err) && jsonrpc.MayStream(ctx) {
		return nil, share.LimitError{Bytes: limits.TraceBytes}
	}
	return trace, err
}

func (d debug) TraceCall(ctx context.Context, args calls.Args, at *ethapi.BlockRef, config *traceConfig) (json.RawMessage, error) {
	return ethapi.ReadState(ctx, d.Backend, at, func() (json.RawMessage, error) { return d.traceCall(ctx, args, at, config) })
}

func (d debug) traceCall(ctx context.Context, args calls.Args, at *ethapi.BlockRef, config *traceConfig) (json.RawMessage, error) {
	config = cmp.Or(config, new(traceConfig))
	find := d.PointOf
	if config.TxIndex != nil {
		find = func(ctx context.Context, r ethapi.BlockRef) (chain.Head, chain.Point, error) {
			return d.PointBefore(ctx, r, uint64(*config.TxIndex))
		}
	}
	head, point, err := find(ctx, ethapi.WholeIfLatest(at))
	if err != nil {
		return nil, err
	}
	s, err := d.SimulateAt(ctx, args, head, point, config.StateOverrides, config.BlockOverrides)
	if err != nil {
		return nil, err
	}
	r := &replay{Simulation: s, origin: new(tracers.Context), config: config, isCall: true}
	if err := d.fetch(ctx, r); err != nil {
		return nil, err
	}
	if err := d.AwaitDebt(ctx); err != nil {
		return nil, err
	}
	return d.trace(ctx, r)
}

// saved returns a transaction with its signed bytes, or errNoTransaction if it has no receipt.
func (b Replayer) saved(ctx context.Context, hash common.Hash) (*protocol.Summary, error) {
	found, err := b.FindReceipt(ctx, hash)
	if found == nil {
		return nil, cmp.Or(err, ethapi.ErrNoTransaction)
	}
	return &protocol.Summary{Place: *found.Place, Hash: hash, Sender: found.Tx.From, Raw: found.Tx.Raw, Delegations: found.Tx.Delegations}, nil
}

func blockOf(of *protocol.Summary) *ethapi.BlockRef {
	return &ethapi.BlockRef{Kind: ethapi.ByNumber, Value: of.Place.Block}
}

// replaySaved returns once the client has paid for its earlier reads.
func (b Replayer) replaySaved(ctx context.Context, hash common.Hash, config *traceConfig) (*protocol.Summary, *replay, error) {
	of, err := b.saved(ctx, hash)
	if err != nil {
		return nil, nil, err
	}
	r, err := ethapi.ReadState(ctx, b.Backend, blockOf(of), func() (*replay, error) { return b.replayOf(ctx, of, config) })
	if err != nil {
		return nil, nil, err
	}
	return of, r, b.AwaitDebt(ctx)
}

// observe runs a saved transaction under hooks that are made anew for each run. Only the last run counts.
func (r *replay) observe(ctx context.Context, newHooks func() *tracing.Hooks) error {
	result, err := r.View.DoTraced(ctx, r.Env, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
		return machine.Trace(env, &r.Message, r.over(state), newHooks())
	})
	if err != nil {
		return err
	}
	return result.Untraceable()
}

// replayOf takes a transaction with its signed bytes.
func (b Replayer) replayOf(ctx context.Context, of *protocol.Summary, config *traceConfig) (*replay, error) {
	tx, err := ethapi.DecodeSaved(of.Raw, of.Sender, of.Hash)
	if err = cmp.Or(err, config.checkForReplay()); err != nil {
		return nil, err
	}
	tx.Delegations = of.Delegations
	place, before := &of.Place, of.Place.Position
	if place.Index > 0 { // the opening transaction has no position of its own
		before--
	}
	r := &replay{
		Simulation: &calls.Simulation{Engine: b.Engine, At: before, View: b.Runner.At(before), Env: evm.EnvOf(place), Message: tx.Message},
		origin:     &tracers.Context{BlockHash: place.Ancestry.Hash(), BlockNumber: new(big.Int).SetUint64(place.Block), TxIndex: int(place.Index), TxHash: of.Hash},
		firstLog:   new(protocol.RecordOf(place, of.Hash)).LogIndex(0),
		config:     cmp.Or(config, new(traceConfig)),
	}
	if r.config.Tracer == prestateTracer || r.config.isScript() { // it may read more than the entry claimed, which is all that history has
		return r, b.fetch(ctx, r)
	}
	if of.Sender == entry.SystemAddress {
		r.sealed = emptyState{}
		return r, nil
	}
	if !b.Network.Pruned(place.Position) {
		if err := b.fetch(ctx, r); rpc.CodeOf(err) != rpc.Pruned {
			return r, err
		}
	}
	r.sealed, err = b.Chain.SealedState(ctx, place.Position, b.Runner.Codes())
	return r, err
}

// over returns the state for a replay's run, given its view's.
func (r *replay) over(viewed evm.State) evm.State {
	if r.sealed == nil {
		return viewed
	}
	return sealedFirst{r.sealed, viewed}
}

// sealedFirst asks the hosts for what history lacks, which is whatever the entry did not claim. A tracer may look at that, as at
// the slot of an opcode that ran out of gas. Only an archive host still has it. The others give the error for pruned state.
type sealedFirst struct{ sealed, viewed evm.State }

func (s sealedFirst) Get(k entry.Key) (common.Hash, bool) {
	if value, ok := s.sealed.Get(k); ok {
		return value, true
	}
	return s.viewed.Get(k)
}

func (s sealedFirst) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	if code, ok := s.sealed.Code(address, hash); ok {
		return code, true
	}
	return s.viewed.Code(address, hash)
}

// emptyState is enough for a system transaction, which uses no state.
type emptyState struct{}

func (emptyState) Get(entry.Key) (common.Hash, bool) { return common.Hash{}, true }

func (emptyState) Code(common.Address, common.Hash) ([]byte, bool) { return nil, false }

// fetch reads a replay's state, so that the slow run happens once.
func (b Replayer) fetch(ctx context.Context, r *replay) error {
	if r.config.isScript() {
		if err := b.countSender(ctx, r); err != nil {
			return err
		}
	}
	if r.config.Tracer != prestateTracer || len(r.Overrides) > 0 { // overridden code may go another way on its true nonce
		if _, err := r.Run(ctx); err != nil || r.config.Tracer != prestateTracer {
			return err
		}
	}
	// This tracer reads more than the run does: the whole account of each address that it meets.
	// It works out a creation's address before the EVM does, and crashes unless they agree. So the sender's nonce must never be a guess.
	if err := b.countSender(ctx, r); err != nil {
		return err
	}
	result, err := b.runTraced(ctx, r, func(*tracers.Tracer, *evm.Result) {})
	if err != nil {
		return err
	}
	return b.countNonces(ctx, r, calls.UncountedSenders(result.Accesses, r.Overrides)...)
}

// countSender gives a call its sender's true nonce.
func (b Replayer) countSender(ctx context.Context, r *replay) error {
	if !r.Message.Call || r.Overrides[r.Message.From].Nonce != nil {
		return nil
	}
	if err := b.countNonces(ctx, r, r.Message.From); err != nil {
		return err
	}
	r.Message.Nonce = uint64(*r.Overrides[r.Message.From].Nonce)
	return nil
}

// countNonces gives a replay the true nonces of some accounts. The state says only whether an account has sent.
func (b Replayer) countNonces(ctx context.Context, r *replay, addresses ...common.Address) error {
	if r.Overrides == nil {
		r.Overrides = calls.StateOverrides{}
	}
	return b.AddNonces(ctx, r.At, r.Overrides, addresses)
}

// trace builds its reply while the run still has its core. So the cores of the slow class bound
// the traces that are being put together, and one that waits for a core holds nothing that others need.
func (b Replayer) trace(ctx context.Context, r *replay) (trace json.RawMessage, failed error) {
	if r.config.isScript() {
		return b.traceByScript(ctx, r)
	}
	_, err := b.runTraced(ctx, r, func(tracer *tracers.Tracer, result *evm.Result) {
		if trace, failed = r.resultOf(tracer, result); failed == nil {
			failed = share.Reserve(ctx, len(trace))
		}
		if failed != nil {
			trace = nil
		}
	})
	if err != nil {
		return nil, err
	}
	return trace, failed
}

func (r *replay) resultOf(tracer *tracers.Tracer, result *evm.Result) (json.RawMessage, error) {
	switch {
	case result.Aborted: // it will be run again
		return nil, nil
	case r.config.Timeout != 0 && r.took > time.Duration(r.config.Timeout):
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "execution timeout")
	case errors.Is(result.Err, evm.ErrTooMuchCode) && (r.isCall || r.config.Tracer == prestateTracer): // that tracer looks at more codes than the run
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v", result.Err)
	case result.Untraceable() != nil:
		return nil, result.Err
	case r.config.Tracer == prestateTracer && 2*r.codeBytes > limits.TraceBytes:
		return nil, traceTooLarge("it would hold the code of every contract")
	}
	return tracer.GetResult()
}

// runTraced calls ran after each run, of which only the last counts. No tracer is kept beyond that.
func (b Replayer) runTraced(ctx context.Context, r *replay, ran func(*tracers.Tracer, *evm.Result)) (result *evm.Result, err error) {
	defer ethapi.Survive(&err)
	var invalid error
	result, err = r.View.DoTraced(ctx, r.Env, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
		var tracer *tracers.Tracer
		if tracer, invalid = b.newTracer(r); invalid != nil {
			return new(evm.Result)
		}
		r.codeBytes = 0
		began := time.Now()
		result := machine.Trace(env, &r.Message, countingCode{calls.Overridden{State: r.over(state), Overrides: r.Overrides}, &r.codeBytes}, tracer.Hooks)
		r.took = time.Since(began)
		ran(tracer, result)
		return result
	})
	if err == nil && invalid != nil {
		err = jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", invalid)
	}
	return result, err
}

// newTracer must give go-ethereum's directory no other names than these. It would run any other as a script, in this process.
func (b Replayer) newTracer(r *replay) (*tracers.Tracer, error) {
	origin, config := r.origin, r.config
	if config.Overrides != nil {
		return nil, errors.New("the chain's rules can't be overridden")
	}
	switch config.Tracer {
	case "":
		return opcodeTracer(config.Config), nil
	case callTracer, "flatCallTracer", calltrace.ERC7562:
		tracer, err := tracers.DefaultDirectory.New(config.Tracer, origin, config.TracerConfig, evm.ChainConfig(b.ChainID))
		if config.Tracer == calltrace.ERC7562 {
			err = cmp.Or(err, calltrace.CheckERC7562(config.TracerConfig))
		}
		if err != nil {
			return nil, err
		}
		return boundCalls(numberLogs(tracer, r.firstLog), config), nil
	case "4byteTracer", prestateTracer:
		return tracers.DefaultDirectory.New(config.Tracer, origin, config.TracerConfig, evm.ChainConfig(b.ChainID))
	}
	return nil, errors.New("unknown tracer: there are callTracer, flatCallTracer, prestateTracer, 4byteTracer, erc7562Tracer, objects in JavaScript and, with no name, the opcode tracer")
}

// numberLogs gives a tracer each log with the index that it has in its receipt.
func numberLogs(tracer *tracers.Tracer, first uint64) *tracers.Tracer {
	if onLog := tracer.OnLog; onLog != nil {
		tracer.OnLog = func(log *types.Log) { // it is a copy
			log.Index += uint(first)
			onLog(log)
		}
	}
	return tracer
}
