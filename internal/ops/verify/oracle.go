// Package verify is the oracle: it replays transactions on plain go-ethereum,
// and compares what a network answered and stored with the result.
//
// It shares none of Weft's execution code. Where Weft departs from Ethereum (free gas, its block
// context, a value that the sender turns out to lack, the limits on code, creations by delegated accounts) the rule is written again here.
//
// Give a new Oracle its genesis accounts with Load, Apply every transaction in position order, and
// compare each Receipt with the network's; a Pipeline does the same on many cores. Then compare state:
// CheckState goes through JSON-RPC and works on any Ethereum node; Network reads a Weft log and every replica's whole state.
package verify

import (
	"cmp"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

const (
	blockGasLimit = 1 << 40

	// A state.StateDB keeps every log and several copies of every slot, so it is replaced this often.
	txsPerStateDB = 4096
)

// Block is the part of the block context that changes.
type Block struct {
	Number, Time uint64
	// Mix is the header's mixHash. It is zero exactly in a block of rules 1, which has an empty bloom and no emitter.
	Mix common.Hash
	// NoDeploy is the log's word that this transaction may leave no new code. If it does, it fails as a whole, and uses all its gas.
	NoDeploy bool
	// Expired means that the block is past the deadline with which this transaction was saved. It uses its nonce and the least gas, and does nothing else.
	Expired bool
}

// Oracle is one machine that holds all the state. It is not safe for concurrent use.
type Oracle struct {
	*machine
	world   *world
	applied int
	trace   *Trace // nil unless one was started
}

// machine runs one message at a time on its StateDB.
type machine struct {
	db    *recorder
	evm   *vm.EVM
	rules params.Rules

	hashes  BlockHashes
	hashErr error // of the present run
}

// New returns an oracle with empty state, under Osaka rules.
func New(chainID uint64) *Oracle {
	config := *params.MergedTestChainConfig
	config.ChainID = new(big.Int).SetUint64(chainID)
	o := &Oracle{machine: newMachine(&config, noBlockHashes, new(sync.Map)), world: new(world)}
	o.db.open(o.world)
	return o
}

func newMachine(config *params.ChainConfig, hashes BlockHashes, authorities *sync.Map) *machine {
	m := &machine{db: newRecorder(authorities), rules: config.Rules(new(big.Int), true, 0), hashes: hashes}
	m.evm = vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer,
		Transfer:    core.Transfer,
		GetHash:     m.blockHash,
		GasLimit:    blockGasLimit,
		BlockNumber: new(big.Int),
		Difficulty:  new(big.Int),
		BaseFee:     new(big.Int),
		BlobBaseFee: big.NewInt(1),
		Random:      new(common.Hash),
	}, m.db, config, vm.Config{})
	return m
}

// LimitCode is for a load that fills groups with gigabytes of code which never runs. Past the budget, the oracle keeps
// only the hash of a contract of the very largest size. Running such a contract is then an error.
func (o *Oracle) LimitCode(budgetBytes int) { o.world.codeBudgetBytes = budgetBytes }

// SetBlockHashes says where BLOCKHASH gets its answers. Until then a run that asks for one fails.
func (o *Oracle) SetBlockHashes(hashes BlockHashes) { o.hashes = hashes }

func (m *machine) blockHash(number uint64) common.Hash {
	hash, err := m.hashes(number)
	m.hashErr = cmp.Or(m.hashErr, err)
	return hash
}

// Load sets accounts that exist before the transactions to replay.
func (o *Oracle) Load(accounts types.GenesisAlloc) {
	for address, account := range accounts {
		if account.Balance != nil {
			o.db.SetBalance(address, uint256.MustFromBig(account.Balance), 0)
		}
		o.db.SetNonce(address, account.Nonce, 0)
		o.db.SetCode(address, account.Code, 0)
		for slot, value := range account.Storage {
			o.db.SetState(address, slot, value)
		}
	}
	o.db.Finalise(o.rules)
}

// SetOpeningSlots says what slots hold until they are written, if those are too many for Load. Several goroutines may ask at once.
func (o *Oracle) SetOpeningSlots(opening func(common.Address, common.Hash) common.Hash) {
	o.world.slots.opening = func(key slotKey) common.Hash { return opening(key.address, key.slot) }
}

// Apply executes the next transaction at a gas price of zero. An error means that no machine could
// have run it at this point: its nonce is not the sender's next, for instance.
func (o *Oracle) Apply(msg core.Message, block Block) (Receipt, error) {
	if o.applied++; o.applied%txsPerStateDB == 0 {
		o.flush()
	}
	return o.apply(msg, block)
}

func (m *machine) apply(msg core.Message, block Block) (Receipt, error) {
	m.begin(&msg, block)
	defer m.db.Finalise(m.rules)

	var created common.Address
	if msg.To == nil {
		created = crypto.CreateAddress(msg.From, msg.Nonce)
	}
	if block.Expired || m.db.GetBalance(msg.From).Lt(msg.Value) {
		gas, err := m.bounce(&msg, !block.Expired)
		return NewReceipt(false, gas, created, nil), err
	}
	before := m.db.Snapshot()
	result, err := core.ApplyMessage(m.evm, &msg, nil)
	if err := cmp.Or(err, m.hashErr, m.db.Error()); err != nil {
		return Receipt{}, err
	}
	if m.db.sawTooMuchCode() || block.NoDeploy && m.db.leftNewCode() {
		m.db.RevertToSnapshot(before)
		return NewReceipt(false, msg.GasLimit, created, nil), m.useNonces(msg)
	}
	return NewReceipt(!result.Failed(), result.UsedGas, created, m.db.logs()), nil
}

// bounce handles a transaction that has expired, or whose sender lacks its value: it uses its nonce and the least gas possible.
func (m *machine) bounce(msg *core.Message, authorizes bool) (gas uint64, err error) {
	if next := m.db.GetNonce(msg.From); next != msg.Nonce {
		return 0, fmt.Errorf("%v sent nonce %d, but its next is %d", msg.From, msg.Nonce, next)
	}
	used := *msg
	if !authorizes {
		used.SetCodeAuthorizations = nil
	}
	if err := m.useNonces(used); err != nil {
		return 0, err
	}
	m.db.touch(msg.From)
	intrinsic, err := core.IntrinsicGas(msg.Data, msg.AccessList, msg.SetCodeAuthorizations, msg.From, msg.To, msg.Value, m.rules)
	if err != nil {
		return 0, err
	}
	floor, err := core.FloorDataGas(m.rules, msg.From, msg.To, msg.Value, msg.Data, msg.AccessList)
	return max(intrinsic, floor), err
}

// Call executes msg whatever its nonce, undoes its effects, and returns its output.
func (o *Oracle) Call(msg core.Message, block Block) ([]byte, error) { return o.call(msg, block) }

func (m *machine) call(msg core.Message, block Block) ([]byte, error) {
	m.begin(&msg, block)
	defer m.db.Finalise(m.rules)
	defer m.db.RevertToSnapshot(m.db.Snapshot())
	result, err := core.ApplyMessage(m.evm, msg.SkipNonceCheck(), nil)
	if err := cmp.Or(err, m.hashErr); err != nil {
		return nil, err
	}
	if m.db.sawTooMuchCode() {
		return nil, errCodeLimit
	}
	return result.ReturnData, result.Err
}

// Logs returns the events of the last Apply.
func (o *Oracle) Logs() []*types.Log { return o.db.logs() }

// StateDB returns the state so far, for reading until the next Apply.
func (o *Oracle) StateDB() *state.StateDB { return o.db.StateDB }

// An Account is an address's state but for its storage.
type Account struct {
	Nonce   uint64
	Balance *uint256.Int
	Code    []byte
}

// Account returns an address's present state.
func (o *Oracle) Account(address common.Address) Account {
	return Account{o.db.GetNonce(address), o.db.GetBalance(address), o.db.StateDB.GetCode(address)}
}

// Slot returns a slot's present value.
func (o *Oracle) Slot(address common.Address, slot common.Hash) common.Hash {
	if _, dirty := o.db.dirtySlots[slotKey{address, slot}]; dirty {
		return o.db.GetState(address, slot)
	}
	value, _ := o.world.Storage(address, slot) // it has no way to fail
	return value
}

// Touched returns the accounts that the last Apply or Call called, created, looked at, or moved value
// between, perhaps more than once each. Being the sender does not count. The next call reuses the slice.
func (o *Oracle) Touched() []common.Address { return o.db.touched }

func (m *machine) begin(msg *core.Message, block Block) {
	zero := new(uint256.Int)
	msg.GasPrice, msg.GasFeeCap, msg.GasTipCap = zero, zero, zero
	msg.SetCodeAuthorizations = withoutSystem(msg.SetCodeAuthorizations)
	if msg.Value == nil {
		msg.Value = zero
	}
	m.evm.Context.BlockNumber.SetUint64(block.Number)
	m.evm.Context.Time, m.hashErr = block.Time, nil
	*m.evm.Context.Random, m.db.hasEmitter = block.Mix, block.Mix != common.Hash{}
	m.db.begin(msg.From)
}

// flush moves every change from the StateDB into the world, and starts a new StateDB on it.
func (o *Oracle) flush() {
	var changes values
	o.db.listChanges(&changes, o.world)
	o.world.store(&changes)
	o.db.open(o.world)
}

// emptyDatabase is there because a StateDB insists on one. Reads go to the world, and nothing is committed.
var emptyDatabase = state.NewDatabaseForTesting()
