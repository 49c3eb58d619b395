package version1

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

// A SystemTransaction fills a place in a block that no user's transaction has. It is not in
// the log and does nothing. But it is a well-formed transaction from SystemAddress
// to itself, so that a client can compute its hash and recover its sender.
type SystemTransaction struct {
	Hash common.Hash
	Raw  []byte
}

// Opening returns a block's first transaction. With it no block is empty, which
// a header has to say before anybody knows whether a user's transaction will come.
func Opening(block uint64) SystemTransaction { return newSystemTransaction(block, "open") }

// Voided returns what a block shows for a void entry, so that its indices have no gap.
func Voided(position uint64) SystemTransaction { return newSystemTransaction(position, "void") }

// systemGas is a system transaction's limit. It uses none here, but tools that replay a block on an
// EVM of their own, such as Foundry, reject a transaction whose limit is below its intrinsic gas.
const systemGas = 30_000

// The system's key is no secret, so gateways refuse whatever else it signs.
var (
	systemKey, _ = crypto.ToECDSA(crypto.Keccak256([]byte("weft system"))) // that hash is a valid key

	// SystemAddress sends the system transactions.
	SystemAddress = crypto.PubkeyToAddress(systemKey.PublicKey)

	curveOrder = uint256.MustFromBig(crypto.S256().Params().N)
	systemR    = uint256.MustFromBig(crypto.S256().Params().Gx)
	systemRD   = new(uint256.Int).MulMod(systemR, new(uint256.Int).SetBytes(crypto.FromECDSA(systemKey)), curveOrder)
)

// newSystemTransaction signs with an ECDSA nonce of 1. That gives away the key, which is
// public anyway, and makes a signature one addition: relays make one for every void.
func newSystemTransaction(nonce uint64, data string) SystemTransaction {
	tx := &types.LegacyTx{Nonce: nonce, Gas: systemGas, To: &SystemAddress, Data: []byte(data)}
	digest := types.HomesteadSigner{}.Hash(types.NewTx(tx))
	s, v := new(uint256.Int).SetBytes(digest[:]), uint64(27)
	s.AddMod(s, systemRD, curveOrder)
	if negated := new(uint256.Int).Sub(curveOrder, s); negated.Lt(s) { // EIP-2 allows only the lower
		s, v = negated, 28
	}
	tx.V, tx.R, tx.S = uint256.NewInt(v).ToBig(), systemR.ToBig(), s.ToBig()
	raw, _ := types.NewTx(tx).MarshalBinary() // a legacy transaction always encodes
	return SystemTransaction{crypto.Keccak256Hash(raw), raw}
}
