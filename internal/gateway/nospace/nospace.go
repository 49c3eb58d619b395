// Package nospace refuses new transactions that would add state to a group whose disks are nearly full.
//
// It judges a run before that is submitted, so it changes no outcome. A transaction may still add more than its run did,
// and a saved transaction always ends: the hosts' reserve is for those.
package nospace

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Groups has the groups that are full. The zero value has none. It is safe for concurrent use.
type Groups struct {
	full atomic.Pointer[[]entry.Group] // nil while there is none
}

// Set takes the leader's word.
func (g *Groups) Set(full []entry.Group) {
	if len(full) == 0 {
		g.full.Store(nil)
	} else {
		g.full.Store(&full)
	}
}

// Check refuses a run that adds more to a full group than it clears there. While no group is full, it costs one load.
// The sender's own nonce does not count, or a full group would stop more than one that is down does (P5).
func (g *Groups) Check(sender common.Address, run *evm.Result, groupOf func(common.Address) entry.Group) *protocol.Refusal {
	full := g.full.Load()
	if full == nil {
		return nil
	}
	parts := map[entry.Group]*evm.Result{}
	for _, access := range run.Accesses {
		if access.Before == access.After || access.Key == (entry.Key{Kind: entry.Nonce, Address: sender}) {
			continue
		}
		if group := groupOf(access.Key.Address); slices.Contains(*full, group) {
			if parts[group] == nil {
				parts[group] = new(evm.Result)
			}
			parts[group].Accesses = append(parts[group].Accesses, access)
		}
	}
	for _, group := range *full {
		if part := parts[group]; part != nil && addsState(part) {
			message := fmt.Sprintf("the disks of group %d are full, and this transaction would add to its state: try again later", group)
			return &protocol.Refusal{Message: message, Retry: true, OfRun: true, OfSpace: true, Counted: uncounted{}}
		}
	}
	return nil
}

// addsState takes any new contract to be larger than what is cleared beside it.
func addsState(part *evm.Result) bool {
	growth := part.Growth()
	return growth.Bytes() > 0 || len(growth.Created) > 0
}

// uncounted has nothing to withdraw. A refusal for a run must have a count, since it is taken back until a dry run has confirmed it.
type uncounted struct{}

func (uncounted) Withdraw() {}
