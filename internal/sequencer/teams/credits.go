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
// The caller may keep what it returns, with KeepUnclaimed.
func (r *Registry) Credit(report *protocol.CreditReport) (unclaimed []UnclaimedCredit) {
	known := r.Credited(report.Group)
	if report.After > known || report.Through <= known {
		return nil
	}
	for int(report.Group) >= len(r.state.Groups) {
		r.state.Groups = append(r.state.Groups, group{})
	}
	r.state.Version++
	g := &r.state.Groups[report.Group]
	g.Through = report.Through
	for _, total := range report.Teams {
		earlier := exchange(&g.Teams, total, func(a, b protocol.TeamBytes) int { return cmp.Compare(a.Team, b.Team) })
		if left := r.credit(r.team(total.Team), total.Bytes-earlier.Bytes); left > 0 {
			unclaimed = append(unclaimed, UnclaimedCredit{total.Team, report.Group, known, report.Through, left})
		}
	}
	for _, total := range report.Contracts {
		earlier := exchange(&g.Contracts, total, func(a, b entry.ContractBytes) int { return a.Contract.Cmp(b.Contract) })
		r.creditInherited(total.Contract, total.Bytes-earlier.Bytes)
	}
	return unclaimed
}

// keptUnclaimed lasts for 5 s if 400 groups all report one, and a dead gateway's transactions are settled in about one.
const keptUnclaimed = 4096

// KeepUnclaimed keeps credits for settlements that come late.
func (r *Registry) KeepUnclaimed(credits []UnclaimedCredit) {
	all := append(r.state.Unclaimed, credits...)
	r.state.Unclaimed = all[max(len(all)-keptUnclaimed, 0):]
}

// claim gives an IP address the credit for what an entry has cleared, if that came before the entry's settlement.
func (r *Registry) claim(t *record, ip string, e *entry.Entry, cleared int64) {
	if !slices.ContainsFunc(e.Groups, func(g entry.Group) bool { return r.Credited(g) >= e.Position }) {
		return
	}
	for i := 0; i < len(r.state.Unclaimed) && cleared > 0; i++ {
		if c := &r.state.Unclaimed[i]; c.Team == e.Payer && c.After < e.Position && e.Position <= c.Through && e.Involves(c.Group) {
			part := min(c.Bytes, cleared, t.ClearedByIP[ip])
			if c.Bytes, cleared = c.Bytes-part, cleared-part; part > 0 {
				t.ClearedByIP[ip] -= part
				t.lowerStateOf(ip, t.StateByIP[ip]-part)
			}
		}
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

// credit takes bytes off a team's account. The team is nil if a recovery has lost it. It returns what creditIPs does.
func (r *Registry) credit(t *record, bytes int64) (unclaimed int64) {
	if t == nil || bytes == 0 {
		return 0
	}
	t.Total.StateBytes -= bytes
	t.Charged = r.state.Version
	return t.creditIPs(bytes)
}
