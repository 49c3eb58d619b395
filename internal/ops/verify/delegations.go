package verify

import (
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
)

// go-ethereum applies a transaction's authorizations here, from their signatures and the oracle's own nonces. Nothing is taken from the sequencers' word.

// useNonces is for a transaction that fails as a whole, which still uses its sender's nonce and applies its authorizations.
// It runs the transaction with a call that does nothing in place of its own.
func (m *machine) useNonces(msg core.Message) error {
	identity := common.Address{19: 4}
	msg.To, msg.Value, msg.Data, msg.AccessList = &identity, new(uint256.Int), nil, nil
	touched := len(m.db.touched)
	_, err := core.ApplyMessage(m.evm, &msg, nil)
	authorities := slices.DeleteFunc(m.db.touched[touched:], func(a common.Address) bool { return a == identity })
	m.db.touched = m.db.touched[:touched+len(authorities)]
	return err
}

// withoutSystem makes any authorization of the system's invalid. Its key is public.
func withoutSystem(list []types.SetCodeAuthorization) []types.SetCodeAuthorization {
	list = slices.Clone(list)
	for i := range list {
		if authority, _ := list[i].Authority(); authority == entry.SystemAddress {
			list[i].Nonce = math.MaxUint64
		}
	}
	return list
}

func (r *recorder) delegateOf(address common.Address) (common.Address, bool) {
	if _, isAuthority := r.authorities.Load(address); !isAuthority { // code from the genesis is a contract's, whatever it looks like
		return common.Address{}, false
	}
	return types.ParseDelegation(r.StateDB.GetCode(address))
}

// creatorKeepsNonce is Weft's rule for a delegated account whose code creates a contract: its nonce stays, and the address that CREATE would give counts as taken.
func (r *recorder) creatorKeepsNonce(creator common.Address) bool {
	nonce := r.StateDB.GetNonce(creator)
	if _, hasDelegated := r.delegateOf(creator); !hasDelegated || creator == r.sender && nonce == r.senderNonce {
		return false
	}
	r.taken = new(crypto.CreateAddress(creator, nonce))
	return true
}

// GetNonce is the last step of go-ethereum's check that a creation's address is free.
func (r *recorder) GetNonce(address common.Address) uint64 {
	taken := r.taken
	if r.taken = nil; taken != nil && *taken == address {
		return 1
	}
	return r.StateDB.GetNonce(address)
}

func (r *recorder) AddAddressToAccessList(address common.Address) {
	if r.taken == nil || *r.taken != address {
		r.StateDB.AddAddressToAccessList(address)
	}
}

// CodeValue returns an account's Code key, as hosts keep it.
func (o *Oracle) CodeValue(address common.Address) (value common.Hash) {
	hash := o.db.StateDB.GetCodeHash(address) // first, since an imported account is known as an authority only once it has been read
	if delegate, hasDelegated := o.db.delegateOf(address); hasDelegated {
		copy(value[:], types.AddressToDelegation(delegate))
	} else if hash != types.EmptyCodeHash {
		value = hash
	}
	return value
}
