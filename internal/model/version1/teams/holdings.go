package teams

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

// This file credits cleared state to the teams that paid for it.
//
// Nobody knows who paid for a single slot, but the registry knows how many bytes each team has paid
// for in each contract: its holding. Cleared state comes off the holding of the team that cleared it,
// and any more comes off the other holdings in that contract, in proportion. So a contract's holdings
// add up to its storage, whoever fills and empties it, and no account can grow beyond the state that exists.

// Beyond these numbers of holdings, a team's further contracts are counted together, under version1.Pooled.
const (
	maxHoldings       = 500_000
	maxHoldingsOfTeam = 10_000
)

// A clearing is state that a team's transactions cleared in a contract.
type clearing struct {
	team     int
	contract common.Address
	bytes    int64
}

// holders returns the list itself, which is nil if nobody has paid for anything in the contract.
func (r *Registry) holders(address common.Address) []holder {
	if i, known := r.byContract[address]; known {
		return r.state.Contracts[i].Holders
	}
	return nil
}

// setHolders replaces a contract's list, and forgets a contract that has none left.
func (r *Registry) setHolders(address common.Address, holders []holder) {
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

func findHolder(holders []holder, team int) (index int, found bool) {
	return slices.BinarySearchFunc(holders, team, func(h holder, team int) int { return cmp.Compare(h.Team, team) })
}

// holdOrClear charges a team for the contracts that have grown, and returns the others for credit.
func (r *Registry) holdOrClear(team int, changes []version1.ContractBytes) (cleared []clearing) {
	for _, c := range changes {
		if c.Bytes > 0 {
			r.hold(team, c.Contract, c.Bytes)
		} else if c.Bytes < 0 {
			cleared = append(cleared, clearing{team: team, contract: c.Contract, bytes: -c.Bytes})
		}
	}
	return cleared
}

// hold charges a team for state that it has added to a contract.
func (r *Registry) hold(team int, address common.Address, bytes int64) {
	holders := r.holders(address)
	i, found := findHolder(holders, team)
	if !found {
		full := r.state.Holdings >= maxHoldings || r.state.Teams[team].Holdings >= maxHoldingsOfTeam
		if full && address != version1.Pooled {
			r.hold(team, version1.Pooled, bytes)
			return
		}
		holders = slices.Insert(holders, i, holder{Team: team})
		r.setHolders(address, holders)
		r.state.Holdings++
		r.state.Teams[team].Holdings++
	}
	r.adjust(&holders[i], bytes)
}

// adjust changes a holding and its team's account together.
func (r *Registry) adjust(h *holder, bytes int64) {
	if bytes == 0 {
		return
	}
	t := &r.state.Teams[h.Team]
	h.Bytes += bytes
	t.Total.StateBytes += bytes
	t.Charged = r.state.Version
	if h.Bytes == 0 { // the caller takes it off its list
		r.state.Holdings--
		t.Holdings--
	}
}

// credit gives back what was cleared. What no holding covers was never charged, as the genesis wasn't, and earns nothing.
// It returns, by team, the bytes that it cleared beyond its own holdings.
func (r *Registry) credit(cleared []clearing) (uncovered map[int]int64) {
	uncovered = map[int]int64{}
	// A popular contract has many holders, so they are gone through only once for a report.
	var contracts []common.Address
	others := map[common.Address]int64{}
	for _, c := range cleared {
		if r.holders(c.contract) == nil {
			c.contract = version1.Pooled
		}
		if left := r.creditOwn(c); left > 0 {
			if others[c.contract] == 0 {
				contracts = append(contracts, c.contract)
			}
			others[c.contract] += left
			uncovered[c.team] += left
		}
	}
	var pooled int64
	for _, address := range contracts {
		pooled += r.creditAll(address, others[address])
	}
	r.creditAll(version1.Pooled, pooled)
	return uncovered
}

// creditOwn takes a clearing off its own team's holding, and returns the bytes that this does not cover.
func (r *Registry) creditOwn(c clearing) (left int64) {
	holders := r.holders(c.contract)
	i, found := findHolder(holders, c.team)
	if !found {
		return c.bytes
	}
	credited := min(c.bytes, holders[i].Bytes)
	r.adjust(&holders[i], -credited)
	if holders[i].Bytes == 0 {
		r.setHolders(c.contract, slices.Delete(holders, i, i+1))
	}
	return c.bytes - credited
}

// creditAll takes bytes off a contract's holdings in proportion, and returns the bytes that they do not cover.
func (r *Registry) creditAll(address common.Address, bytes int64) (left int64) {
	holders := r.holders(address)
	if bytes == 0 || holders == nil {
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
		due -= part
		held -= holders[i].Bytes
		r.adjust(&holders[i], -part)
	}
	r.setHolders(address, slices.DeleteFunc(holders, func(h holder) bool { return h.Bytes == 0 }))
	return left
}

// scale returns n × part ÷ whole, rounded down and without overflow. The part must be no more than the whole.
func scale(n, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(n), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}
