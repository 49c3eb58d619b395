package teams

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file puts the teams' settings into batches, and takes them out again for a recovery.

// SettingsAfter follows a Change that was not refused.
func (r *Registry) SettingsAfter(c *protocol.TeamChange) entry.TeamSettings {
	settings := r.settingsOf(&r.state.Teams[r.byName[c.Name]])
	settings.Revoked = without(c.RevokedKeys, settings.Keys)
	return settings
}

// AllSettings lists every team's, as entry.MergeTeams does.
func (r *Registry) AllSettings() (all []entry.TeamSettings) {
	for i := range r.state.Teams {
		all = append(all, r.settingsOf(&r.state.Teams[i]))
	}
	return all
}

func (r *Registry) settingsOf(record *record) entry.TeamSettings {
	t := &record.Team
	return entry.TeamSettings{
		Number: r.NumberOf(t.Name), Version: record.Changed, Name: t.Name,
		GasPerSecond: t.Quota.GasPerSecond, StateBytes: t.Quota.StateBytes, Deploy: t.Quota.Deploy, CallsPerSecond: t.CallsPerSecond,
		Keys: t.Keys, Sponsored: t.Sponsored, Tentative: t.Tentative,
	}
}

// Update takes those settings that are newer than its own. They are listed as by entry.MergeTeams.
//
// It takes every revocation, whatever its version: settings without one are only a revocation, and a registry of rules 1 may end
// with a deposed leader's changes. It leaves out a team whose number can't be kept, because an earlier addition is lost, and returns its name.
func (r *Registry) Update(later []entry.TeamSettings, clockMs int64) (leftOut []string) {
	for i := range later {
		s := &later[i]
		if _, known := r.byName[s.Name]; !known && s.Version == 0 {
			continue
		} else if !known && int(s.Number) == len(r.state.Teams)+1 {
			r.byName[s.Name], r.state.Teams = len(r.state.Teams), append(r.state.Teams, record{})
		}
		index, known := r.byName[s.Name]
		if !known {
			leftOut = append(leftOut, s.Name)
			continue
		}
		t := &r.state.Teams[index]
		if s.Version > t.Changed {
			t.takeSettings(s, clockMs)
		}
		t.Team.Keys = without(t.Team.Keys, s.Revoked)
		r.state.Version = max(r.state.Version, t.Changed)
	}
	r.settleSponsors()
	return leftOut
}

func (t *record) takeSettings(s *entry.TeamSettings, clockMs int64) {
	t.advance(clockMs)
	t.GasDebt.Convert(s.GasPerSecond, t.Team.Quota.GasPerSecond)
	t.Team = protocol.Team{
		Name: s.Name, Quota: cluster.Quota{GasPerSecond: s.GasPerSecond, StateBytes: s.StateBytes, Deploy: s.Deploy},
		CallsPerSecond: s.CallsPerSecond, Keys: s.Keys, Sponsored: s.Sponsored, Tentative: s.Tentative,
	}
	t.Changed, t.Charged = s.Version, max(t.Charged, s.Version)
}

// settleSponsors leaves each contract with the last team that took it on. An earlier sponsor's end may be among the changes that are lost.
func (r *Registry) settleSponsors() {
	newestFirst := make([]*record, len(r.state.Teams))
	for i := range r.state.Teams {
		newestFirst[i] = &r.state.Teams[i]
	}
	slices.SortStableFunc(newestFirst, func(a, b *record) int { return cmp.Compare(b.Changed, a.Changed) })
	clear(r.sponsors)
	taken := func(contract common.Address) bool { return r.sponsors[contract] != "" }
	for _, t := range newestFirst {
		t.Team.Sponsored = slices.DeleteFunc(slices.Clone(t.Team.Sponsored), taken)
		t.Team.Tentative = slices.DeleteFunc(slices.Clone(t.Team.Tentative), taken)
		r.indexSponsored(nil, &t.Team)
	}
}

// without returns a new list.
func without(keys, others []common.Hash) []common.Hash {
	return slices.DeleteFunc(slices.Clone(keys), func(key common.Hash) bool { return slices.Contains(others, key) })
}
