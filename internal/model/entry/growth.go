package entry

import "github.com/ethereum/go-ethereum/common"

//msgp:tuple Growth ContractBytes

// A Growth is the state that a transaction added, less what it cleared, in bytes. Quotas are charged by it.
type Growth struct {
	// Permanent counts nonces and code, which nothing clears.
	Permanent int64
	// Clearable counts storage under its contract, and balances under Pooled.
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
