package teams

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

const (
	maxSponsoredByTeam = 1000
	// rememberedCreations is how many of its latest contracts a team may sponsor without the operator.
	rememberedCreations = 256
)

// editSponsored applies a change to a copy of a team's record.
//
// A sponsor whose quota runs out stops a contract's keyless users. So a contract has one sponsor,
// and a team can't become that of somebody else's contract unless the operator says so.
// Where it can't be told whose a contract is, the sponsorship is tentative and stops nobody, until the operator confirms it.
func (r *Registry) editSponsored(t *record, c *version1.TeamChange) error {
	name := t.Team.Name
	sponsored := slices.Clone(t.Team.Sponsored)
	sponsored = slices.DeleteFunc(sponsored, func(address common.Address) bool { return slices.Contains(c.Unsponsor, address) })
	tentative := slices.DeleteFunc(slices.Clone(t.Team.Tentative), func(address common.Address) bool {
		return slices.Contains(c.Unsponsor, address) || !c.ByTeam && slices.Contains(c.Sponsor, address)
	})
	for _, address := range c.Sponsor {
		sponsor, taken := r.sponsors[address]
		takenByAnother := taken && sponsor != name
		switch {
		case slices.Contains(sponsored, address):
			continue
		case name == version1.Anonymous:
			return errors.New("the anonymous team pays for every contract that has no sponsor already")
		case c.ByTeam && !slices.Contains(t.Created, address) && !slices.Contains(t.Indirect, address):
			return fmt.Errorf("%s is not among the last %d contracts that were deployed with team %s's keys: ask the operator to add it", address, rememberedCreations, name)
		case c.ByTeam && takenByAnother:
			return fmt.Errorf("another team sponsors %s: ask the operator", address)
		case takenByAnother:
			return fmt.Errorf("team %s sponsors %s already", sponsor, address)
		case len(sponsored) >= maxSponsoredByTeam:
			return fmt.Errorf("a team sponsors at most %d contracts", maxSponsoredByTeam)
		case len(r.sponsors)-len(t.Team.Sponsored)+len(sponsored) >= maxSponsored:
			return fmt.Errorf("a network has at most %d sponsored contracts", maxSponsored)
		}
		if sponsored = append(sponsored, address); c.ByTeam && !slices.Contains(t.Created, address) {
			tentative = append(tentative, address)
		}
	}
	t.Team.Sponsored, t.Team.Tentative = sponsored, tentative
	return nil
}

// indexSponsored brings r.sponsors up to date with a team that sponsored other contracts before.
func (r *Registry) indexSponsored(before []common.Address, team *version1.Team) {
	for _, address := range before {
		delete(r.sponsors, address)
	}
	for _, address := range team.Sponsored {
		r.sponsors[address] = team.Name
	}
}

// withLatest returns the last rememberedCreations of two lists, and edits neither.
func withLatest(earlier, created []common.Address) []common.Address {
	if len(created) == 0 {
		return earlier
	}
	all := slices.Concat(earlier, created)
	return slices.Clone(all[max(len(all)-rememberedCreations, 0):])
}
