package teams

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// State that was filled under rules 1 has no owners. All that is known is how many bytes each team paid for in each contract:
// its holding. When such state is cleared, the contract's holdings are credited in proportion, until they are used up.
// A network that began under rules 2 has no holdings, so clearing its genesis earns nothing.

// holders returns the list itself, which is nil if the contract has no holdings.
func (r *Registry) holders(address common.Address) []holder {
	if i, known := r.byContract[address]; known {
		return r.state.Contracts[i].Holders
	}
	return nil
}

// setHolders replaces a contract's list by those of the holders that have bytes, and forgets a contract that has none.
func (r *Registry) setHolders(address common.Address, holders []holder) {
	holders = slices.DeleteFunc(holders, func(h holder) bool { return h.Bytes == 0 })
	i, known := r.byContract[address]
	switch {
	case !known:
		r.byContract[address] = len(r.state.Contracts)
		r.state.Contracts = append(r.state.Contracts, contract{Address: address, Holders: holders})
	case len(holders) > 0:
		r.state.Contracts[i].Holders = holders
	default:
		last := len(r.state.Contracts) - 1
		r.state.Contracts[i] = r.state.Contracts[last]
		r.byContract[r.state.Contracts[i].Address] = i
		r.state.Contracts = r.state.Contracts[:last]
		delete(r.byContract, address)
	}
}

// countInherited takes an entry of rules 1 that is settled after the switch, or counted by a recovery. Hosts count nothing of such an entry.
// As under those rules, what it clears comes off its own team's holding first.
func (r *Registry) countInherited(payer uint16, changes []entry.ContractBytes) {
	for _, c := range changes {
		holders, left := r.holders(c.Contract), -c.Bytes
		i, found := slices.BinarySearchFunc(holders, int(payer)-1, func(h holder, team int) int { return cmp.Compare(h.Team, team) })
		switch {
		case found:
			own := min(left, holders[i].Bytes) // negative if the entry added state, which the caller charges for
			holders[i].Bytes, left = holders[i].Bytes-own, left-own
			r.setHolders(c.Contract, holders)
			r.credit(r.team(payer), max(own, 0))
		case c.Bytes > 0 && r.team(payer) != nil:
			r.setHolders(c.Contract, slices.Insert(holders, i, holder{Team: int(payer) - 1, Bytes: c.Bytes}))
		}
		r.creditInherited(c.Contract, left)
	}
}

// creditInherited credits cleared state that had no owner. Rules 1 counted a team's contracts beyond
// the first 10,000 under entry.Pooled, so that takes what the contract's own holdings do not cover.
func (r *Registry) creditInherited(address common.Address, bytes int64) {
	r.creditHolders(entry.Pooled, r.creditHolders(address, bytes))
}

// creditHolders takes bytes off a contract's holdings in proportion, and returns the bytes that they do not cover.
func (r *Registry) creditHolders(address common.Address, bytes int64) (left int64) {
	holders := r.holders(address)
	if bytes <= 0 || holders == nil {
		return bytes
	}
	var held int64
	for _, h := range holders {
		held += h.Bytes
	}
	due := min(bytes, held)
	left = bytes - due
	// Each part is worked out from what remains, so that rounding loses no byte.
	for i := range holders {
		part := scale(due, holders[i].Bytes, held)
		due, held = due-part, held-holders[i].Bytes
		holders[i].Bytes -= part
		r.credit(&r.state.Teams[holders[i].Team], part)
	}
	r.setHolders(address, holders)
	return left
}

// scale returns n × part ÷ whole, rounded down and without overflow. The part must be no more than the whole.
func scale(n, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(n), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}
