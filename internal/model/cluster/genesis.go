package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// GenesisHash covers the settings that never change, and on which every outcome depends.
func (f *File) GenesisHash() string {
	settings, _ := json.Marshal([]any{f.ChainID, f.Groups, f.Genesis}) // they came from JSON
	return fmt.Sprintf("%x", sha256.Sum256(settings))
}

// GenesisOutcome is group g's share of the genesis, as the outcome of position 0.
func (f *File) GenesisOutcome(g entry.Group) *entry.Outcome {
	out := &entry.Outcome{Verdict: entry.Committed}
	set := func(k entry.Key, v common.Hash) {
		if v != (common.Hash{}) {
			out.Changes = append(out.Changes, entry.Change{Key: k, Group: g, After: v})
		}
	}
	for address, account := range f.Genesis {
		if placement.ByHash(address, f.Groups) != g {
			continue
		}
		if account.Balance != nil {
			set(entry.Key{Address: address, Kind: entry.Balance}, common.BigToHash(account.Balance.ToInt()))
		}
		nonce := min(account.Nonce, 1)
		if len(account.Code) > 0 {
			nonce = account.Nonce
			set(entry.Key{Address: address, Kind: entry.Code}, crypto.Keccak256Hash(account.Code))
			out.Code = append(out.Code, account.Code)
		}
		set(entry.Key{Address: address, Kind: entry.Nonce}, uint256.NewInt(nonce).Bytes32())
		for slot, value := range account.Storage {
			set(entry.Key{Address: address, Slot: slot}, value)
		}
	}
	return out
}

// GenesisNonces returns the next nonce of every sender that does not start at 0.
func (f *File) GenesisNonces() map[common.Address]uint64 {
	nonces := map[common.Address]uint64{}
	for address, account := range f.Genesis {
		if account.Nonce > 0 && len(account.Code) == 0 {
			nonces[address] = account.Nonce
		}
	}
	return nonces
}
