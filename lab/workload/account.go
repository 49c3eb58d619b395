package workload

import (
	"encoding/binary"
	"math/big"
	"runtime"
	"slices"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/lab/workload/protocols"
)

// Account is a key and its address. The keys follow from a seed: never let one hold anything of value.
type Account struct {
	Address common.Address
	Key     [32]byte
}

// deriveAccounts returns the first n accounts of a seed's series of that name. Their keys are
// consecutive numbers, so that each public key costs a point addition and not a multiplication.
func deriveAccounts(seed uint64, name string, n int) []Account {
	first := firstKeyOf(seed, name)
	accounts := make([]Account, n)
	const batch = 1024
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < n; start += batch {
		workers.Go(func() error {
			keys, points := series(*new(secp256k1.ModNScalar).SetInt(uint32(start)).Add(&first), min(batch, n-start))
			for i := range keys {
				hash := crypto.Keccak256(points[i].X.Bytes()[:], points[i].Y.Bytes()[:])
				accounts[start+i] = Account{common.BytesToAddress(hash), keys[i].Bytes()}
			}
			return nil
		})
	}
	workers.Wait()
	return accounts
}

func firstKeyOf(seed uint64, name string) (key secp256k1.ModNScalar) {
	key.SetByteSlice(crypto.Keccak256(binary.BigEndian.AppendUint64([]byte(name), seed)))
	return key
}

// Tx is a transaction before it is signed.
type Tx struct {
	From  *Account
	Nonce uint64
	To    *common.Address // nil creates a contract
	Value *big.Int        // nil is zero
	Gas   uint64
	Data  []byte

	// These two are for a Guesser.
	trade   *trade
	payment *protocols.Payment
}

// Sign returns the transaction's bytes, as a legacy transaction. Its hash is their Keccak-256.
func (tx *Tx) Sign(signer types.Signer, gasPrice *big.Int) []byte {
	key := crypto.ToECDSAUnsafe(tx.From.Key[:])
	signed := types.MustSignNewTx(key, signer, &types.LegacyTx{
		Nonce: tx.Nonce, GasPrice: gasPrice, Gas: tx.Gas, To: tx.To, Value: tx.Value, Data: tx.Data,
	})
	raw, _ := signed.MarshalBinary() // a legacy transaction always encodes
	return slices.Clip(raw)
}

// Message returns the transaction as the oracle takes it.
func (tx *Tx) Message() core.Message {
	return core.Message{
		From: tx.From.Address, Nonce: tx.Nonce, To: tx.To, Value: uint256.MustFromBig(tx.Value), GasLimit: tx.Gas, Data: tx.Data,
	}
}
