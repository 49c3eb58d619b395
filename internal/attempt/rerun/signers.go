package rerun

import (
	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A recovery takes about as long as a run of recoveryGas.
const recoveryGas = 50_000

// GasOfSigners returns what it takes to recover a transaction's sender, and the authorities that its Delegations name.
func GasOfSigners(d entry.Delegations) uint64 { return uint64(1+len(d.Authorizations())) * recoveryGas }

// SumOfSigners returns the checksum of protocol.Signers. It is never 0, and any two pass entry.HaveSameWork.
func SumOfSigners(hash common.Hash, sender common.Address, list []entry.Authorization) uint64 {
	var sum xxhash.Digest
	sum.Reset()
	_, _ = sum.Write(hash[:]) // a hash takes everything
	_, _ = sum.Write(sender[:])
	for i := range list {
		_, _ = sum.Write(list[i].Authority[:])
	}
	return uint64(uint32(sum.Sum64()))<<1 | 1
}

// recoverSigners takes nothing from an entry but its signed bytes, and whether its authorities are wanted.
func recoverSigners(e *entry.Entry, chainID uint64) (sum uint64) {
	tx, err := evm.Check(e.Raw, chainID)
	switch {
	case err != nil:
		return SumOfSigners(common.Hash{}, common.Address{}, nil)
	case e.Delegations.HasAuthorizations():
		return SumOfSigners(tx.Hash, tx.From, tx.Authorities(chainID))
	}
	return SumOfSigners(tx.Hash, tx.From, nil)
}
