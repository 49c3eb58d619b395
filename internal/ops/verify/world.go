package verify

import (
	"encoding/binary"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// world is the whole state in flat maps. It has no tries to hash, and its large maps have no pointers
// for the garbage collector to follow. A slot that went back to zero stays, so that it is still compared.
type world struct {
	accounts table[common.Address, account]
	slots    table[slotKey, common.Hash]
	code     table[common.Hash, []byte]

	codeBytes       int
	codeBudgetBytes int // see LimitCode; 0 keeps all
	// imported, if any, has whatever the maps lack. Only Network sets it.
	imported *imported
}

func (w *world) keepCode(hash common.Hash, code []byte) {
	if w.codeBudgetBytes == 0 || w.codeBytes < w.codeBudgetBytes || len(code) < params.MaxCodeSize {
		w.code.set(hash, code)
		w.codeBytes += len(code)
	}
}

// account is zero for an address that does not exist.
type account struct {
	nonce    uint64
	balance  uint256.Int
	codeHash common.Hash
}

func (a *account) exists() bool { return a.codeHash != common.Hash{} }

func (a account) forStateDB() *types.StateAccount {
	if !a.exists() {
		return nil
	}
	return &types.StateAccount{Nonce: a.nonce, Balance: &a.balance, CodeHash: a.codeHash[:], Root: types.EmptyRootHash}
}

type slotKey struct {
	address common.Address
	slot    common.Hash
}

// values is a part of the state.
type values struct {
	accounts []accountValue
	slots    []slotValue
}

type accountValue struct {
	address common.Address
	account account
	code    []byte // if it is new to the world
}

type slotValue struct {
	key   slotKey
	value common.Hash
}

func (v *values) clear() { v.accounts, v.slots = v.accounts[:0], v.slots[:0] }

func (w *world) store(changes *values) {
	for _, v := range changes.accounts {
		if !v.account.exists() && w.imported == nil { // otherwise the zero must hide what was imported
			w.accounts.delete(v.address)
			continue
		}
		if v.code != nil && !w.Has(v.address, v.account.codeHash) {
			w.keepCode(v.account.codeHash, v.code) // first, so that whoever sees the account finds its code
		}
		w.accounts.set(v.address, v.account)
	}
	for _, v := range changes.slots {
		w.slots.set(v.key, v.value)
	}
}

// Account and the four methods after it make a world a state.Reader.
func (w *world) Account(address common.Address) (*types.StateAccount, error) {
	a, found := w.accounts.find(address)
	if !found && w.imported != nil {
		a = w.imported.account(address)
	}
	return a.forStateDB(), nil
}

func (w *world) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	value, found := w.slots.find(slotKey{address, slot})
	if !found && w.imported != nil {
		return w.imported.value(entry.Key{Address: address, Slot: slot}), nil
	}
	return w.slots.orOpening(slotKey{address, slot}, value, found), nil
}

func (w *world) Code(address common.Address, hash common.Hash) []byte {
	code := w.code.get(hash)
	if code == nil && w.imported != nil {
		return w.imported.code(address, hash)
	}
	return code
}

func (w *world) CodeSize(a common.Address, hash common.Hash) int { return len(w.Code(a, hash)) }
func (w *world) Has(a common.Address, hash common.Hash) bool     { return w.CodeSize(a, hash) > 0 }

// recorder is go-ethereum's StateDB, unchanged but for noting what is written and which accounts are touched.
type recorder struct {
	*state.StateDB
	dirtyAccounts map[common.Address]struct{}
	dirtySlots    map[slotKey]struct{}

	tx      common.Hash // a counter: the StateDB files logs under it
	sender  common.Address
	touched []common.Address
	// inspected are the accounts whose code the message has looked at.
	inspected  []common.Address
	created    []common.Address // by the message, even in frames that were reverted
	hasEmitter bool             // in the message's block

	senderNonce uint64          // before the message
	taken       *common.Address // see creatorKeepsNonce
	// authorities has, as its keys, the accounts whose authorizations any run of this oracle has applied.
	authorities *sync.Map
}

func newRecorder(authorities *sync.Map) *recorder {
	return &recorder{authorities: authorities, dirtyAccounts: map[common.Address]struct{}{}, dirtySlots: map[slotKey]struct{}{}}
}

func (r *recorder) open(from state.Reader) {
	r.StateDB, _ = state.NewWithReader(types.EmptyRootHash, emptyDatabase, from) // it has no way to fail
	r.dirtyAccounts, r.dirtySlots = emptied(r.dirtyAccounts), emptied(r.dirtySlots)
}

// emptied keeps only a small set's memory, since walking a map takes as long as it once was large.
func emptied[K comparable](set map[K]struct{}) map[K]struct{} {
	if len(set) > 16 {
		return map[K]struct{}{}
	}
	clear(set)
	return set
}

func (r *recorder) logs() []*types.Log { return r.GetLogs(r.tx, 0, common.Hash{}, 0) }

func (r *recorder) begin(sender common.Address) {
	binary.BigEndian.PutUint64(r.tx[:], binary.BigEndian.Uint64(r.tx[:])+1)
	r.SetTxContext(r.tx, 0, 0)
	r.senderNonce = r.StateDB.GetNonce(sender)
	r.sender, r.touched, r.inspected, r.created = sender, r.touched[:0], r.inspected[:0], r.created[:0]
}

// listChanges adds what has been written since open.
func (r *recorder) listChanges(changes *values, w *world) {
	for address := range r.dirtyAccounts {
		v := accountValue{address: address}
		if r.StateDB.Exist(address) {
			v.account = account{r.GetNonce(address), *r.GetBalance(address), r.StateDB.GetCodeHash(address)}
			if v.account.codeHash != types.EmptyCodeHash && !w.Has(address, v.account.codeHash) {
				v.code = r.StateDB.GetCode(address)
			}
		}
		changes.accounts = append(changes.accounts, v)
	}
	for key := range r.dirtySlots {
		changes.slots = append(changes.slots, slotValue{key, r.GetState(key.address, key.slot)})
	}
}

func (r *recorder) touch(address common.Address) {
	if n := len(r.touched); n == 0 || r.touched[n-1] != address {
		r.touched = append(r.touched, address)
	}
}

// lookAt is a touch, except of the sender, whose code go-ethereum reads for every transaction.
func (r *recorder) lookAt(address common.Address) {
	if address != r.sender {
		r.touch(address)
		r.inspected = append(r.inspected, address)
	}
}

func (r *recorder) move(address common.Address, amount *uint256.Int) {
	if !amount.IsZero() {
		r.dirtyAccounts[address] = struct{}{}
		r.touch(address)
	}
}

func (r *recorder) GetCode(address common.Address) []byte {
	if r.isEmitter(address) {
		return entry.EmitterCode
	}
	r.lookAt(address)
	return r.StateDB.GetCode(address)
}

func (r *recorder) GetCodeSize(address common.Address) int {
	if r.isEmitter(address) {
		return len(entry.EmitterCode)
	}
	r.lookAt(address)
	return r.StateDB.GetCodeSize(address)
}

func (r *recorder) GetCodeHash(address common.Address) common.Hash {
	if r.isEmitter(address) {
		return entry.EmitterCodeHash
	}
	r.lookAt(address)
	return r.StateDB.GetCodeHash(address)
}

func (r *recorder) AddBalance(address common.Address, amount *uint256.Int, why tracing.BalanceChangeReason) uint256.Int {
	r.move(address, amount)
	return r.StateDB.AddBalance(address, amount, why)
}

func (r *recorder) SubBalance(address common.Address, amount *uint256.Int, why tracing.BalanceChangeReason) uint256.Int {
	r.move(address, amount)
	return r.StateDB.SubBalance(address, amount, why)
}

// SetNonce also covers code: a contract gets its first nonce before it gets its code.
func (r *recorder) SetNonce(address common.Address, nonce uint64, why tracing.NonceChangeReason) {
	if why == tracing.NonceChangeContractCreator && r.creatorKeepsNonce(address) {
		return
	}
	if why == tracing.NonceChangeAuthorization {
		r.authorities.Store(address, nil)
	}
	r.dirtyAccounts[address] = struct{}{}
	r.StateDB.SetNonce(address, nonce, why)
}

func (r *recorder) SetState(address common.Address, slot, value common.Hash) common.Hash {
	r.dirtySlots[slotKey{address, slot}] = struct{}{}
	return r.StateDB.SetState(address, slot, value)
}
