package teams

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file is what a recovery needs to make the accounts those of the log that it keeps.
// It takes the accounts of an export, and calls Count for each later entry of history. The hosts report the credits again.

// NumberOf returns a team's number for entry.Entry.Payer, which never changes, or 0 if there is no such team.
func (r *Registry) NumberOf(team string) uint16 {
	if i, known := r.byName[team]; known {
		return uint16(i + 1)
	}
	return 0
}

// NameOf reverses NumberOf. It returns "" if there is no such team.
func (r *Registry) NameOf(number uint16) string {
	if number == 0 || int(number) > len(r.state.Teams) {
		return ""
	}
	return r.state.Teams[number-1].Team.Name
}

// TakeAccounts replaces what the teams have used by what an earlier registry has. That is of no more use.
func (r *Registry) TakeAccounts(earlier *Registry) error {
	for i := range earlier.state.Teams {
		if i >= len(r.state.Teams) || earlier.state.Teams[i].Team.Name != r.state.Teams[i].Team.Name {
			return errors.New("teams: the earlier accounts are of other teams")
		}
	}
	r.state.Version++
	for i := range r.state.Teams {
		t, then := &r.state.Teams[i], new(record)
		if i < len(earlier.state.Teams) {
			then = &earlier.state.Teams[i]
		}
		then.Total.Refused = t.Total.Refused // no log has those
		t.Total, t.StateByIP, t.ClearedByIP, t.Charged = then.Total, then.StateByIP, then.ClearedByIP, r.state.Version
		t.Created, t.Indirect = then.Created, then.Indirect
	}
	r.state.Groups, r.state.Contracts, r.byContract = earlier.state.Groups, earlier.state.Contracts, earlier.byContract
	return nil
}

// RewindCredits has hosts report again if the accounts are from beyond a recovered log's end.
func (r *Registry) RewindCredits(end entry.Position) {
	for i := range r.state.Groups {
		if g := &r.state.Groups[i]; g.Through > end {
			g.Through = 0
		}
	}
}

// Reserve adds teams without keys up to a number, so that no new team gets that of one which a recovery has lost, and its credits.
func (r *Registry) Reserve(last uint16, clockMs int64) {
	for number := len(r.state.Teams) + 1; number <= min(int(last), maxTeams); number++ {
		name := fmt.Sprint("lost-", number)
		for i := 2; r.NumberOf(name) != 0; i++ {
			name = fmt.Sprint("lost-", number, "-", i)
		}
		r.Change(&protocol.TeamChange{Name: name, Add: true}, clockMs)
	}
}

// MayHaveSponsored reports whether a team sponsors a contract, or may have done so at any time since the registry had a version.
func (r *Registry) MayHaveSponsored(team uint16, contract common.Address, since uint64) bool {
	t := r.team(team)
	return t != nil && (t.Changed > since || r.sponsors[contract] == t.Team.Name)
}
