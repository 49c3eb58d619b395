package entry

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/version1"
)

// A SystemTransaction fills a place in a block that no user's transaction has. It is not in
// the log and changes no state. But it is a well-formed transaction from SystemAddress,
// so that a client can compute its hash and recover its sender.
type SystemTransaction struct {
	Hash common.Hash
	Raw  []byte
}

// Voided returns what a block shows for a void entry, so that its indices have no gap.
// Its nonce is 0, since some indexers keep nonces in 31 bits. The position in its input makes its hash unique.
func Voided(rules compat.Version, p Position) SystemTransaction {
	if !rules.Has(compat.VoidsWithoutNonce) {
		return SystemTransaction(version1.Voided(uint64(p)))
	}
	return signAsSystem(SystemAddress, binary.BigEndian.AppendUint64([]byte("void"), uint64(p)))
}

// systemGas is a system transaction's limit. Tools that replay a block on an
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

// signAsSystem signs with an ECDSA nonce of 1. That gives away the key, which is
// public anyway, and makes a signature one addition: relays make one for every void.
func signAsSystem(to common.Address, data []byte) SystemTransaction {
	tx := &types.LegacyTx{Gas: systemGas, To: &to, Data: data}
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
