package entry

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

//msgp:tuple Growth ContractBytes

// A Growth is the state that a transaction added, less what it cleared, in bytes. Quotas are charged by it.
type Growth struct {
	// Permanent counts nonces and code, which nothing clears.
	Permanent int64
	// Clearable counts storage under its contract, and balances under Pooled. What was filled there and what
	// was cleared are separate elements, since the two may be different teams'. Rules 1 have only their sum: see Netted.
	Clearable []ContractBytes
	// Created lists the contracts that it created.
	Created []common.Address
}

// A ContractBytes is a change in the size of one contract's storage.
type ContractBytes struct {
	Contract common.Address
	Bytes    int64
}

// Pooled stands for state that is not counted under a contract of its own. No contract has this address.
var Pooled = common.Address{}

// Bytes returns the sum, which is negative if more was cleared than added.
func (g *Growth) Bytes() int64 {
	bytes := g.Permanent
	for _, c := range g.Clearable {
		bytes += c.Bytes
	}
	return bytes
}

// Added returns all that the payer is charged for.
func (g *Growth) Added() int64 {
	bytes := g.Permanent
	for _, c := range g.Clearable {
		bytes += max(c.Bytes, 0)
	}
	return bytes
}

// Cleared returns what is credited to the owners of the keys that were cleared.
func (g *Growth) Cleared() int64 { return g.Added() - g.Bytes() }

// Netted returns the growth as rules 1 have it, with one element for each contract.
func (g *Growth) Netted() Growth {
	netted := Growth{Permanent: g.Permanent, Created: g.Created}
	for _, c := range g.Clearable {
		if i := slices.IndexFunc(netted.Clearable, func(n ContractBytes) bool { return n.Contract == c.Contract }); i >= 0 {
			netted.Clearable[i].Bytes += c.Bytes
		} else {
			netted.Clearable = append(netted.Clearable, c)
		}
	}
	return netted
}

// KeyBytes is what a storage slot, a balance or a nonce counts for: about what it takes on a host's disk.
const KeyBytes = 100

// These are values of Entry.Payer, and so of a key's owner: the payer of the entry that filled the key.
const (
	// NoPayer owns the genesis, and all that was filled under rules 1.
	NoPayer uint16 = 0
	// AnonymousPayer is the anonymous team.
	AnonymousPayer uint16 = 1
	// UnknownOwner is no team. It stands in for the owner of a key that a move has mirrored, and has yet to copy.
	UnknownOwner uint16 = 1<<16 - 1
)

// OwnerAt returns an element of a list of owners. Rules 1 have no such lists.
func OwnerAt(owners []uint16, i int) uint16 {
	if i >= len(owners) {
		return NoPayer
	}
	return owners[i]
}

// IsClearable reports whether the key can become zero again, and so has an owner.
func (k *Key) IsClearable() bool { return k.Kind == Storage || k.Kind == Balance }

// Contract returns the address under which a clearable key is counted.
func (k *Key) Contract() common.Address {
	if k.Kind == Balance {
		return Pooled
	}
	return k.Address
}
