package verify

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// world is the whole state in flat maps. It has no tries to hash, and its large maps have no pointers
// for the garbage collector to follow. A slot that went back to zero stays, so that it is still compared.
type world struct {
	accounts map[common.Address]account
	slots    map[slotKey]common.Hash
	code     map[common.Hash][]byte

	codeBytes int
}

// Past this much code, only the hash is kept of a contract of the very largest size, which is what
// filling a group with gigabytes makes. Running such a contract is then an error, never a wrong answer.
const codeBudgetBytes = 256 << 20

func (w *world) keepCode(hash common.Hash, code []byte) {
	if w.codeBytes < codeBudgetBytes || len(code) < params.MaxCodeSize {
		w.code[hash] = code
		w.codeBytes += len(code)
	}
}

type account struct {
	nonce    uint64
	balance  uint256.Int
	codeHash common.Hash
}

type slotKey struct {
	address common.Address
	slot    common.Hash
}

func newWorld() *world {
	return &world{accounts: map[common.Address]account{}, slots: map[slotKey]common.Hash{}, code: map[common.Hash][]byte{}}
}

// Account and the four methods after it make a world a state.Reader.
func (w *world) Account(address common.Address) (*types.StateAccount, error) {
	a, ok := w.accounts[address]
	if !ok {
		return nil, nil
	}
	return &types.StateAccount{Nonce: a.nonce, Balance: &a.balance, CodeHash: a.codeHash[:], Root: types.EmptyRootHash}, nil
}

func (w *world) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	return w.slots[slotKey{address, slot}], nil
}

func (w *world) Code(_ common.Address, hash common.Hash) []byte  { return w.code[hash] }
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
}

func (r *recorder) open(w *world) {
	r.StateDB, _ = state.NewWithReader(types.EmptyRootHash, emptyDatabase, w) // it has no way to fail
	r.dirtyAccounts, r.dirtySlots = map[common.Address]struct{}{}, map[slotKey]struct{}{}
}

func (r *recorder) begin(sender common.Address) {
	binary.BigEndian.PutUint64(r.tx[:], binary.BigEndian.Uint64(r.tx[:])+1)
	r.SetTxContext(r.tx, 0, 0)
	r.sender, r.touched = sender, r.touched[:0]
}

func (r *recorder) writeTo(w *world) {
	for address := range r.dirtyAccounts {
		if !r.Exist(address) {
			delete(w.accounts, address)
			continue
		}
		a := account{r.GetNonce(address), *r.GetBalance(address), r.StateDB.GetCodeHash(address)}
		if a.codeHash != types.EmptyCodeHash && !w.Has(address, a.codeHash) {
			w.keepCode(a.codeHash, r.StateDB.GetCode(address))
		}
		w.accounts[address] = a
	}
	for key := range r.dirtySlots {
		w.slots[key] = r.GetState(key.address, key.slot)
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
	}
}

func (r *recorder) move(address common.Address, amount *uint256.Int) {
	if !amount.IsZero() {
		r.dirtyAccounts[address] = struct{}{}
		r.touch(address)
	}
}

func (r *recorder) GetCode(address common.Address) []byte {
	r.lookAt(address)
	return r.StateDB.GetCode(address)
}

func (r *recorder) GetCodeSize(address common.Address) int {
	r.lookAt(address)
	return r.StateDB.GetCodeSize(address)
}

func (r *recorder) GetCodeHash(address common.Address) common.Hash {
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
	r.dirtyAccounts[address] = struct{}{}
	r.StateDB.SetNonce(address, nonce, why)
}

func (r *recorder) SetState(address common.Address, slot, value common.Hash) common.Hash {
	r.dirtySlots[slotKey{address, slot}] = struct{}{}
	return r.StateDB.SetState(address, slot, value)
}
