package testnet

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// A Chain is a chain ID.
type Chain int64

const (
	Dev     Chain = cluster.DevChainID // of a network from Start
	Private Chain = 70001              // of one from Init
)

// MuchGas is nearly the most that a transaction may have. Gas is free.
const MuchGas = 16_000_000

// Sign returns a transaction without value.
func (c Chain) Sign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, gas uint64, data []byte) hexutil.Bytes {
	id := big.NewInt(int64(c))
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{ChainID: id, Nonce: nonce, To: to, Gas: gas, Data: data}).MarshalBinary()
	return raw
}

// Sign returns a transaction for a dev network, with MuchGas.
func Sign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) hexutil.Bytes {
	return Dev.Sign(key, nonce, to, MuchGas, data)
}

// Call returns a new account's call, for a dev network.
func Call(to common.Address, data []byte) hexutil.Bytes { return Sign(NewKey(), 0, &to, data) }

var keys atomic.Int64

// NewKey returns that of an account which has never sent, and has no funds.
func NewKey() *ecdsa.PrivateKey {
	key, _ := crypto.ToECDSA(crypto.Keccak256(fmt.Append(nil, "account ", keys.Add(1))))
	return key
}

// NewKeyIn is NewKey for an account of one of so many groups.
func NewKeyIn(g entry.Group, groups int) *ecdsa.PrivateKey {
	for {
		if key := NewKey(); placement.ByHash(Address(key), groups) == g {
			return key
		}
	}
}

// Address returns that of a key's account.
func Address(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// AddressIn returns an address of one of so many groups. The same name always gives the same one.
func AddressIn(g entry.Group, groups int, name any) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, "/", i))); placement.ByHash(address, groups) == g {
			return address
		}
	}
}

// An Account counts its nonces.
type Account struct {
	Key     *ecdsa.PrivateKey
	Address common.Address
	Nonce   uint64
	Gas     uint64 // of each transaction
}

// NewAccount returns one with a NewKey, whose transactions have three million gas.
func NewAccount() *Account {
	key := NewKey()
	return &Account{Key: key, Address: Address(key), Gas: 3_000_000}
}

// Sign returns the account's next transaction for a dev network.
func (a *Account) Sign(to *common.Address, data []byte) hexutil.Bytes {
	a.Nonce++
	return Dev.Sign(a.Key, a.Nonce-1, to, a.Gas, data)
}
