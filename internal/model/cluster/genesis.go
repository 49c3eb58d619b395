package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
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
	if len(f.GenesisDelegators()) > 0 {
		settings = append(settings, "delegates")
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
		if delegate, hasDelegated := f.delegateOf(account); hasDelegated {
			set(entry.Key{Address: address, Kind: entry.Code}, entry.PointerTo(delegate))
		} else if len(account.Code) > 0 {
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
		if account.Nonce > 0 && !f.IsContract(account) {
			nonces[address] = account.Nonce
		}
	}
	return nonces
}

func (f *File) delegateOf(account Account) (common.Address, bool) {
	delegate, hasDelegated := types.ParseDelegation(account.Code)
	return delegate, hasDelegated && f.GenesisDelegates
}

// IsContract reports whether an account of the genesis has code that is no delegation, and so can never send.
func (f *File) IsContract(account Account) bool {
	_, hasDelegated := f.delegateOf(account)
	return len(account.Code) > 0 && !hasDelegated
}

// GenesisDelegators returns the listed accounts that have delegated.
func (f *File) GenesisDelegators() map[common.Address]bool {
	delegators := map[common.Address]bool{}
	for address, account := range f.Genesis {
		if _, hasDelegated := f.delegateOf(account); hasDelegated {
			delegators[address] = true
		}
	}
	return delegators
}

// mostNonce leaves room for the sequencers' mark of an account that has delegated.
const mostNonce = 1<<47 - 1

// CheckSender refuses an account of a genesis that Weft could not run as Ethereum does. Its code is empty, or a delegation.
func CheckSender(nonce uint64, code []byte) error {
	if nonce > mostNonce {
		return fmt.Errorf("its nonce is above %d", mostNonce)
	}
	if delegate, hasDelegated := types.ParseDelegation(code); hasDelegated && delegate == (common.Address{}) {
		return errors.New("it delegates to the address zero, which stands for no delegation: leave out its code")
	}
	return nil
}

func (f *File) checkDelegators() error {
	for address := range f.GenesisDelegators() {
		if err := CheckSender(f.Genesis[address].Nonce, f.Genesis[address].Code); err != nil {
			return fmt.Errorf("account %s of the genesis: %w", address, err)
		}
		if address == entry.SystemAddress {
			return fmt.Errorf("account %s of the genesis is the system's, and can't delegate", address)
		}
	}
	return nil
}
