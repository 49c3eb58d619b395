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

// maxGenesisBlock leaves the names of history's segments room for centuries of blocks.
const maxGenesisBlock = 1e11 - 1

// FixedSettings encodes the settings that never change, and on which every outcome depends. Folders and backups are labelled with its hashes.
func (f *File) FixedSettings() []byte {
	settings := []any{f.ChainID, f.Groups, f.Genesis}
	if f.Import != "" {
		settings[2] = f.Import
	}
	if f.GenesisBlock != 0 {
		settings = append(settings, f.GenesisBlock)
	}
	encoded, _ := json.Marshal(settings) // they came from JSON
	return encoded
}

// GenesisHash covers the FixedSettings.
func (f *File) GenesisHash() string { return fmt.Sprintf("%x", sha256.Sum256(f.FixedSettings())) }

// Folder returns the folder that a file with an import was loaded from.
func (f *File) Folder() string { return f.folder }

// GenesisOutcome is group g's share of the accounts that the file lists, as the outcome of position 0.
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

// GenesisNonces returns the next nonce of every listed sender that does not start at 0.
func (f *File) GenesisNonces() map[common.Address]uint64 {
	nonces := map[common.Address]uint64{}
	for address, account := range f.Genesis {
		if account.Nonce > 0 && len(account.Code) == 0 {
			nonces[address] = account.Nonce
		}
	}
	return nonces
}
