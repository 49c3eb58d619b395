// Package evm runs one message on go-ethereum's EVM, under Osaka's rules, and
// reports every key that the run used.
//
// A run is a pure function of its Env, its Message and the values that State
// returns. It writes nothing: the caller applies Result.Accesses, or doesn't.
//
// Every access is a dependency between transactions, so a run makes as few as
// Ethereum's semantics allow:
//
//   - Gas is metered but free. No fee moves, and a balance change of zero is no access.
//   - A signer has no code unless it has delegated, and its nonce is the message's. Its Nonce key says
//     only "has sent", and only the transaction or authorization with nonce 0 touches it.
//   - Precompiles have no code to read.
//   - An account that does not exist is the same as an empty one.
//
// Value that the sender lacks makes a failed transaction, not an invalid one:
// the lack may show only once the transaction has been ordered. So does looking at
// too much code, and deploying without leave to: the two limits that Ethereum does not have.
package evm

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// The values of Result.Err that callers tell apart, with errors.Is.
var (
	ErrInsufficientFunds = core.ErrInsufficientFunds
	ErrExecutionReverted = vm.ErrExecutionReverted
	ErrOutOfGas          = vm.ErrOutOfGas
	// Check refuses these two, so only a message that skipped it can yield them.
	ErrIntrinsicGas = core.ErrIntrinsicGas
	ErrFloorDataGas = core.ErrFloorDataGas
)

// State supplies a run's inputs. Returning false aborts the run; the Machine stays usable.
type State interface {
	// Get is called at most once for each key in a run, and never for a Logs key.
	Get(entry.Key) (common.Hash, bool)
	// Code returns the code behind the value of a Code key. That is always a hash: see entry.IsCodeHash.
	Code(address common.Address, hash common.Hash) ([]byte, bool)
}

// A Message is what the EVM needs of a transaction or a call.
type Message struct {
	From       common.Address
	To         *common.Address // nil creates a contract
	Nonce      uint64
	Value      uint256.Int
	Gas        uint64
	Data       []byte
	AccessList types.AccessList
	// Authorizations are those of EIP-7702. Delegations has the signer and the fate of each.
	Authorizations []types.SetCodeAuthorization
	Delegations    entry.Delegations
	// Call marks an eth_call: From may be a contract, "has sent" is left alone,
	// and gas has no cap.
	Call bool
}

// An Access is a key that a run got from State, with its first and final values.
type Access struct {
	Key           entry.Key
	Before, After common.Hash
}

// A Result shares no memory with the Machine that made it.
type Result struct {
	// Aborted means that State refused an input. Only Accesses is set, and it
	// does not include the key that Get refused.
	Aborted bool
	// OverBudget means that the run needs more than Env.Budget. Nothing else is set.
	OverBudget bool
	// ReadNumber and ReadTime are false if a finished run never executed NUMBER, BLOCKHASH or PREVRANDAO,
	// and TIMESTAMP. Only a run with a Budget keeps track: without one, both are true.
	ReadNumber, ReadTime bool

	Err     error // nil is success
	GasUsed uint64
	PeakGas uint64 // before refunds
	// FailedFrames counts the calls and creations that were undone.
	FailedFrames int
	Output       []byte
	Logs         []entry.Log
	// WalletCalls has the other accounts that the sender's own code has called or created, if the transaction is to its sender.
	// It ends once it has more than MostWalletCalls. It only says who pays, and decides no outcome.
	WalletCalls []common.Address
	// Accesses is in order of first use, and includes those of reverted frames.
	Accesses []Access
	Code     [][]byte // deployed, and still there at the end
	Stack    []byte   // where it has crashed, if it has
}

// Untraceable says why a tracer's output means nothing after a finished run, or returns nil: the message is invalid, and never started.
func (r *Result) Untraceable() error {
	if r.PeakGas == 0 {
		return r.Err
	}
	return nil
}

// A Machine runs messages one at a time, and reuses its memory between them.
type Machine struct {
	// Interprets keeps Run from using compiled traces.
	Interprets bool

	isIndependent bool
	checks        *Checks // see UseChecks

	chainID   uint64
	evm       *vm.EVM
	world     world
	ancestors ancestors
	meter     meter
	spent     uint64

	traces  *compiled.Cache
	runner  *compiled.Runner
	answers answers
}

// jumpDests is keyed by code hash, so sharing it changes no result.
var jumpDests = core.NewJumpDestCache()

// NewMachine returns a Machine for the given chain.
func NewMachine(chainID uint64) *Machine {
	m := &Machine{chainID: chainID, traces: Traces}
	m.renew()
	return m
}

// NewIndependentMachine returns a Machine that computes each precompile anew, and so takes nothing from any other run. See Remember.
func NewIndependentMachine(chainID uint64) *Machine {
	m := &Machine{chainID: chainID, traces: Traces, isIndependent: true}
	m.renew()
	return m
}

// UseChecks has an independent Machine take what it can from checks in its next runs, and add its own to them. They may be nil.
func (m *Machine) UseChecks(checks *Checks) { m.checks = checks }

// renew drops all that earlier runs have left.
func (m *Machine) renew() {
	*m = Machine{Interprets: m.Interprets, isIndependent: m.isIndependent, checks: m.checks, chainID: m.chainID, traces: m.traces}
	m.meter.world = &m.world
	m.evm = vm.NewEVM(vm.BlockContext{
		CanTransfer: canTransfer,
		Transfer:    m.transfer,
		GetHash:     m.ancestors.hashOf,
		GasLimit:    entry.BlockGasLimit,
		BlockNumber: new(big.Int),
		Difficulty:  new(big.Int),
		BaseFee:     new(big.Int),
		BlobBaseFee: big.NewInt(1),
		Random:      new(common.Hash),
	}, &m.world, ChainConfig(m.chainID), vm.Config{})
	m.evm.SetJumpDestCache(jumpDests)
	if m.isIndependent {
		m.world.precompiles = checkedPrecompiles(m)
	} else {
		m.world.precompiles = rememberedPrecompiles(&m.world.verified)
	}
	m.evm.SetPrecompiles(m.world.precompiles)
	m.UseTraces(m.traces)
}

// Recycle takes back a result's Accesses, its largest part, for a later run to use.
func (m *Machine) Recycle(r *Result) { m.world.spare, r.Accesses = emptied(r.Accesses), nil }

// UseTraces gives the Machine other traces than the process's.
func (m *Machine) UseTraces(traces *compiled.Cache) {
	m.traces, m.runner = traces, compiled.NewRunner(traces, &m.world, m.create, &m.evm.Context, m.chainID)
}

func (m *Machine) begin(env Env, msg *Message, state State, hooks *tracing.Hooks) {
	m.evm.Context.BlockNumber.SetUint64(env.Block)
	m.evm.Context.Time, m.ancestors.wanted = env.Time, env.Ancestry
	*m.evm.Context.Random, m.world.hasEmitter = env.mix(), env.Ancestry.HasEmitter()
	m.meter.reset(msg.Gas, env.Budget, hooks == nil)
	if m.evm.Config.Tracer = hooks; m.meter.on {
		m.evm.Config.Tracer = m.meter.hooks
	}
	m.world.reset(msg, state, hooks)
}

// finish completes the result of a run that came to its end.
func (m *Machine) finish(result *Result) *Result {
	if m.meter.on && result.PeakGas > m.meter.budget {
		return &Result{OverBudget: true}
	}
	result.ReadNumber = result.ReadNumber || m.meter.readNumber || !m.meter.on
	result.ReadTime = result.ReadTime || m.meter.readTime || !m.meter.on
	m.world.finish(result)
	return result
}

// aborted is the result of a run that the world has unwound.
func (m *Machine) aborted(env Env, msg *Message, compiledGasLeft uint64) *Result {
	m.spent = max(msg.Gas-min(m.meter.total, compiledGasLeft, msg.Gas), msg.authorizationGas())
	if m.world.codes.exceeded() {
		return m.failForCode(env, msg)
	}
	return &Result{Aborted: true, Accesses: m.world.copyAccesses()}
}

// Spent returns about how much gas the last aborted run had used, if it had a budget. It is for sharing cores, and decides no outcome.
func (m *Machine) Spent() uint64 { return m.spent }

// Verified returns the results of the signatures and proofs that the last run checked, for Remember. The caller may keep them.
func (m *Machine) Verified() []byte { return m.world.verified }

func (m *Machine) transfer(db vm.StateDB, from, to common.Address, value *uint256.Int, rules *params.Rules) {
	m.world.noteCall(from, to)
	core.Transfer(db, from, to, value, rules)
}

func canTransfer(db vm.StateDB, from common.Address, value *uint256.Int) bool {
	return value.IsZero() || core.CanTransfer(db, from, value)
}

// Trace is Run on the interpreter, observed by one of go-ethereum's tracers
// unless hooks is nil. After an aborted run the tracer's output means nothing.
// A run with a tracer has no budget.
func (m *Machine) Trace(env Env, msg *Message, state State, hooks *tracing.Hooks) (result *Result) {
	if env.NoDeploy && hooks != nil {
		hooks = m.showingDeployment(hooks)
	}
	hooks, failFrames := m.trackingFrames(hooks)
	m.begin(env, msg, state, hooks)
	defer func() {
		switch r := recover(); r {
		case nil:
		case abort{}:
			if result = m.aborted(env, msg, msg.Gas); result.Err == ErrTooMuchCode {
				failFrames(msg)
			}
		case overBudget{}:
			result = &Result{OverBudget: true}
		default:
			panic(r)
		}
	}()

	if hooks != nil && hooks.OnTxStart != nil {
		tx := types.NewTx(&types.LegacyTx{Nonce: msg.Nonce, Gas: msg.Gas, To: msg.To, Value: msg.Value.ToBig(), Data: msg.Data})
		if len(msg.Authorizations) > 0 {
			tx = types.NewTx(&types.SetCodeTx{Nonce: msg.Nonce, Gas: msg.Gas, To: *msg.To, Value: &msg.Value, Data: msg.Data, AuthList: msg.Authorizations})
		}
		context := m.evm.GetVMContext()
		context.StateDB = observedWorld{&m.world}
		hooks.OnTxStart(context, tx, msg.From)
	}
	result, invalid := m.apply(env, msg)
	if invalid != nil {
		result = &Result{Err: invalid}
	}
	m.undoDeployment(env, msg, result)
	if hooks != nil && hooks.OnTxEnd != nil {
		hooks.OnTxEnd(&types.Receipt{GasUsed: result.GasUsed}, invalid)
	}
	return m.finish(result)
}

// apply returns an error only for a message that Check would have refused.
func (m *Machine) apply(env Env, msg *Message) (*Result, error) {
	opensBlock := msg.To != nil && m.world.isEmitter(msg.To)
	if msg.From == entry.SystemAddress && !msg.Call && !opensBlock { // only a trace of a block has these
		m.emitFrame(msg, nil)
		return &Result{}, nil
	}
	if env.Expired {
		m.world.noteSent(msg)
		return m.failUnstarted(msg, ErrExpired)
	}
	m.authorize(msg)
	if !m.world.admit(msg) {
		return m.failUnstarted(msg, ErrInsufficientFunds)
	}
	var free uint256.Int
	call := core.Message{
		From: msg.From, To: msg.To, Nonce: msg.Nonce, Value: &msg.Value, GasLimit: msg.Gas,
		Data: msg.Data, AccessList: msg.AccessList, GasPrice: &free, GasFeeCap: &free, GasTipCap: &free,
		SetCodeAuthorizations: skipped(len(msg.Authorizations)), // admit has applied them
	}
	call.SkipNonceCheck().SkipEOACheck()
	if msg.Call {
		call.SkipGasLimitCapCheck()
	}
	m.world.buyingGas = true
	ran, err := core.ApplyMessage(m.evm, &call, nil)
	if err != nil {
		return nil, err
	}
	if msg.From == entry.SystemAddress && !msg.Call { // for a tracer of state: no system transaction uses up a nonce
		m.world.senderNonce = msg.Nonce
	}
	return &Result{Err: ran.Err, GasUsed: ran.UsedGas, PeakGas: ran.MaxUsedGas, Output: ran.ReturnData}, nil
}

func (m *Machine) failUnstarted(msg *Message, why error) (*Result, error) {
	gas, err := LeastGas(msg)
	if err != nil {
		return nil, err
	}
	m.world.senderNonce++ // for a tracer of state
	m.emitFrame(msg, why)
	return &Result{Err: why, GasUsed: gas, PeakGas: gas}, nil
}

// emitFrame is for a message that runs no code: tracers expect every transaction to have a top frame.
func (m *Machine) emitFrame(msg *Message, err error) {
	if hooks := m.evm.Config.Tracer; hooks != nil && !m.meter.on {
		op, to := vm.CREATE, crypto.CreateAddress(msg.From, msg.Nonce)
		if msg.To != nil {
			op, to = vm.CALL, *msg.To
		}
		hooks.EmitEnter(0, byte(op), msg.From, to, msg.Data, tracing.Gas{}, msg.Value.ToBig())
		hooks.EmitExit(0, nil, tracing.Gas{}, tracing.Gas{}, err, err != nil)
	}
}

// LeastGas returns what msg costs if it runs no code: its intrinsic gas or the calldata floor.
func LeastGas(msg *Message) (uint64, error) {
	intrinsic, floor, err := fixedGas(msg)
	return max(intrinsic, floor), err
}

func fixedGas(msg *Message) (intrinsic, floor uint64, err error) {
	if intrinsic, err = core.IntrinsicGas(msg.Data, msg.AccessList, msg.Authorizations, msg.From, msg.To, &msg.Value, osaka); err == nil {
		floor, err = core.FloorDataGas(osaka, msg.From, msg.To, &msg.Value, msg.Data, msg.AccessList)
	}
	return intrinsic, floor, err
}

var osaka = ChainConfig(0).Rules(new(big.Int), true, 0)

// ChainID returns that of the chain whose rules it runs.
func (m *Machine) ChainID() uint64 { return m.chainID }

// ChainConfig has every fork up to Osaka active from genesis. It names them one
// by one, so that a newer go-ethereum can't change what an old log means.
func ChainConfig(chainID uint64) *params.ChainConfig {
	block, time := new(big.Int), new(uint64)
	return &params.ChainConfig{
		ChainID:        new(big.Int).SetUint64(chainID),
		HomesteadBlock: block, EIP150Block: block, EIP155Block: block, EIP158Block: block,
		ByzantiumBlock: block, ConstantinopleBlock: block, PetersburgBlock: block, IstanbulBlock: block,
		MuirGlacierBlock: block, BerlinBlock: block, LondonBlock: block, TerminalTotalDifficulty: block,
		ShanghaiTime: time, CancunTime: time, PragueTime: time, OsakaTime: time,
	}
}
