package teams

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// settingsOf makes a change, and returns what its batch would hold.
func settingsOf(t *testing.T, r *Registry, c protocol.TeamChange) entry.TeamSettings {
	t.Helper()
	if refusal := r.Change(&c, 0).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
	return r.SettingsAfter(&c)
}

func TestARevocationCountsThoughADeposedLeaderUsedItsVersion(t *testing.T) {
	log, key := New(cluster.NoQuota), []common.Hash{{1}}
	settingsOf(t, log, protocol.TeamChange{Name: "a", Add: true, NewKeys: key})
	deposed := Restore(log.State())
	for range 3 {
		settingsOf(t, deposed, protocol.TeamChange{Name: "a", Deploy: new(false)})
	}
	deposed.Update(entry.MergeTeams(nil,
		settingsOf(t, log, protocol.TeamChange{Name: "a", RevokedKeys: key}), settingsOf(t, log, protocol.TeamChange{Name: "a", Deploy: new(true)}),
	), 0)
	if keys := deposed.state.Teams[1].Team.Keys; len(keys) > 0 {
		t.Errorf("the team has the keys %v", keys)
	}
}

func TestLostChangesLeaveOneSponsorAndNoTeamUnderAnothersNumber(t *testing.T) {
	log, contract := New(cluster.NoQuota), []common.Address{{1}}
	settingsOf(t, log, protocol.TeamChange{Name: "a", Add: true, Sponsor: contract})
	settingsOf(t, log, protocol.TeamChange{Name: "b", Add: true})
	backup := Restore(log.State())
	settingsOf(t, log, protocol.TeamChange{Name: "a", Unsponsor: contract})
	settingsOf(t, log, protocol.TeamChange{Name: "lost", Add: true})
	leftOut := backup.Update(entry.MergeTeams(nil,
		settingsOf(t, log, protocol.TeamChange{Name: "c", Add: true}), settingsOf(t, log, protocol.TeamChange{Name: "b", Sponsor: contract}),
	), 0)
	if !slices.Equal(leftOut, []string{"c"}) || backup.NumberOf("c") != 0 {
		t.Errorf("it has left out %v", leftOut)
	}
	if a, b := backup.state.Teams[1].Team, backup.state.Teams[2].Team; len(a.Sponsored) != 0 || !slices.Equal(b.Sponsored, contract) {
		t.Errorf("the teams are %+v and %+v", a, b)
	}
}

// A snapshot from beyond a gap in history has slots of a team that was added in that gap.
func TestANewTeamGetsNoCreditForALostTeamsState(t *testing.T) {
	lost, recovered := withTeams(1), withTeams(0)
	recovered.Reserve(lost.NumberOf("t2"), 0)
	recovered.Change(&protocol.TeamChange{Name: "new", Add: true}, 0)
	recovered.Count(&entry.Entry{Payer: recovered.NumberOf("new")}, 1, &entry.Growth{Permanent: 300})
	recovered.Credit(&protocol.CreditReport{Through: 1, Teams: []protocol.TeamBytes{{Team: lost.NumberOf("t2"), Bytes: entry.KeyBytes}}})
	if got := recovered.team(recovered.NumberOf("new")).Total.StateBytes; got != 300 {
		t.Errorf("once a lost team's slot is cleared, the new team has %d bytes", got)
	}
}
