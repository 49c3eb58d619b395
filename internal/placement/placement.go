// Package placement says which group hosts an address.
package placement

import (
	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/entry"
)

// ByHash returns an address's group where the log has not said otherwise.
func ByHash(address common.Address, groups int) entry.Group {
	return entry.Group(xxhash.Sum64(address[:]) % uint64(groups))
}

// A Map is the placement in force. It is immutable.
type Map struct {
	groups int
}

// New returns the placement at genesis.
func New(groups int) *Map { return &Map{groups: groups} }

// GroupOf returns the group that hosts the address.
func (m *Map) GroupOf(address common.Address) entry.Group { return ByHash(address, m.groups) }
