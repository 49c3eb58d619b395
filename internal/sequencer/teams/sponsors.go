package teams

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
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
func (r *Registry) editSponsored(t *record, c *protocol.TeamChange) error {
	name := t.Team.Name
	sponsored := slices.Clone(t.Team.Sponsored)
	sponsored = slices.DeleteFunc(sponsored, func(address common.Address) bool { return slices.Contains(c.Unsponsor, address) })
	for _, address := range c.Sponsor {
		sponsor, taken := r.sponsors[address]
		takenByAnother := taken && sponsor != name
		switch {
		case slices.Contains(sponsored, address):
			continue
		case name == cluster.Anonymous:
			return errors.New("the anonymous team pays for every contract that has no sponsor already")
		case c.ByTeam && !slices.Contains(t.Created, address):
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
		sponsored = append(sponsored, address)
	}
	t.Team.Sponsored = sponsored
	return nil
}

// indexSponsored brings r.sponsors up to date with a team that sponsored other contracts before.
func (r *Registry) indexSponsored(before []common.Address, team *protocol.Team) {
	for _, address := range before {
		delete(r.sponsors, address)
	}
	for _, address := range team.Sponsored {
		r.sponsors[address] = team.Name
	}
}

func (t *record) noteCreated(created []common.Address) {
	if len(created) > 0 {
		all := slices.Concat(t.Created, created)
		t.Created = slices.Clone(all[max(len(all)-rememberedCreations, 0):])
	}
}
