package teams

import (
	"errors"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file is what a recovery needs to make the accounts those of the log that it keeps.
// No gateway will report again, so it closes the books, and then charges for later entries by history's records.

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

// CloseBooks posts every error. The accounts then have all that was settled, and no deposit.
func (r *Registry) CloseBooks(clockMs int64) {
	var then deferred
	for i := range r.state.Books {
		b := &r.state.Books[i]
		r.post(b, b.Error.clone(), clockMs, &then)
	}
	r.finish(&then)
	r.state.Books = nil
	clear(r.byPayer)
}

// TakeAccounts replaces what the teams have used by what an earlier registry has, whose books are closed. That is of no more use.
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
		t.Total, t.Holdings, t.StateByIP, t.Charged = then.Total, then.Holdings, then.StateByIP, r.state.Version
	}
	r.state.Contracts, r.state.Holdings, r.byContract = earlier.state.Contracts, earlier.state.Holdings, earlier.byContract
	r.state.Books = nil
	clear(r.byPayer)
	return nil
}

// Charge adds a transaction that has run to the account of the team with that number.
// If there is none, nobody pays, but what the transaction cleared is still credited.
func (r *Registry) Charge(number uint16, gas uint64, growth *entry.Growth) {
	r.state.Version++
	if r.NameOf(number) == "" {
		for _, c := range growth.Clearable {
			r.creditAll(c.Contract, max(-c.Bytes, 0))
		}
		return
	}
	team := int(number - 1)
	r.state.Teams[team].Total.Add(usageOf(gas, growth))
	r.state.Teams[team].Charged = r.state.Version
	r.credit(r.holdOrClear(team, growth.Clearable))
}

// usageOf returns what a transaction took, but for the clearable state.
func usageOf(gas uint64, growth *entry.Growth) protocol.Usage {
	return protocol.Usage{Transactions: int64(min(gas, 1)), Gas: int64(gas), StateBytes: growth.Permanent}
}
