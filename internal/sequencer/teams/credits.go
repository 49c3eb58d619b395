package teams

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Hosts know who paid for each key, and report how much of each team's state they have ever cleared.
// Only credits come from hosts. So a group that is down or slow delays its credits, and never lets a team past its quota.

// Credited returns the position up to which the accounts have a group's credits.
func (r *Registry) Credited(number entry.Group) entry.Position {
	if int(number) >= len(r.state.Groups) {
		return 0
	}
	return r.state.Groups[number].Through
}

// Credit takes a group's report, unless it has nothing new or would leave a gap. Each total replaces the group's earlier one.
func (r *Registry) Credit(report *protocol.CreditReport) {
	if known := r.Credited(report.Group); report.After > known || report.Through <= known {
		return
	}
	for int(report.Group) >= len(r.state.Groups) {
		r.state.Groups = append(r.state.Groups, group{})
	}
	r.state.Version++
	g := &r.state.Groups[report.Group]
	g.Through = report.Through
	for _, total := range report.Teams {
		earlier := exchange(&g.Teams, total, func(a, b protocol.TeamBytes) int { return cmp.Compare(a.Team, b.Team) })
		r.credit(r.team(total.Team), total.Bytes-earlier.Bytes)
	}
	for _, total := range report.Contracts {
		earlier := exchange(&g.Contracts, total, func(a, b entry.ContractBytes) int { return a.Contract.Cmp(b.Contract) })
		r.creditInherited(total.Contract, total.Bytes-earlier.Bytes)
	}
}

// exchange puts an element in a sorted list, and returns the element that it replaces, or the zero value.
func exchange[T any](list *[]T, element T, compare func(T, T) int) (earlier T) {
	i, found := slices.BinarySearchFunc(*list, element, compare)
	if !found {
		*list = slices.Insert(*list, i, earlier)
	}
	earlier, (*list)[i] = (*list)[i], element
	return earlier
}

// credit takes bytes off a team's account. The team is nil if a recovery has lost it.
func (r *Registry) credit(t *record, bytes int64) {
	if t == nil || bytes == 0 {
		return
	}
	t.Total.StateBytes -= bytes
	t.Charged = r.state.Version
	t.creditIPs(bytes)
}
