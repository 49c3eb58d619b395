package teams

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// withTeams returns a registry whose teams are named t0, t1 and so on.
func withTeams(count int) *Registry {
	r := New(cluster.NoQuota)
	for i := range count {
		r.Change(&protocol.TeamChange{Name: fmt.Sprint("t", i), Add: true}, 0)
	}
	return r
}

// store reports a change in a contract's storage by one of those teams.
func store(r *Registry, team int, contract common.Address, bytes int64) {
	used := protocol.TeamUsage{Team: fmt.Sprint("t", team), Clearable: []entry.ContractBytes{{Contract: contract, Bytes: bytes}}}
	r.Report(&protocol.UsageReport{Life: 1, Number: r.state.Version, Teams: []protocol.TeamUsage{used}}, 0)
}

func stateBytes(r *Registry) (bytes []int64) {
	for _, t := range r.state.Teams[1:] {
		bytes = append(bytes, t.Total.StateBytes)
	}
	return bytes
}

func TestClearedStateIsCreditedToThoseWhoPaid(t *testing.T) {
	r, book, token := withTeams(3), common.Address{1}, common.Address{2}
	for i, step := range []struct {
		team     int
		contract common.Address
		bytes    int64
		want     []int64
	}{
		{0, book, 3000, []int64{3000, 0, 0}},
		{1, book, 1000, []int64{3000, 1000, 0}},
		{2, token, 500, []int64{3000, 1000, 500}},
		{2, book, -400, []int64{2700, 900, 500}}, // a keeper fills the others' orders, and earns nothing
		{1, book, -500, []int64{2700, 400, 500}}, // a team's own holding comes first
		{1, book, -600, []int64{2500, 0, 500}},
		{2, book, -9000, []int64{0, 0, 500}}, // some of that was never charged
	} {
		before, version := stateBytes(r), r.state.Version
		store(r, step.team, step.contract, step.bytes)
		if got := stateBytes(r); !slices.Equal(got, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, got, step.want)
		}
		told := r.Read(&protocol.TeamsRequest{After: version}, 0).Accounts
		for team := range before {
			listed := slices.ContainsFunc(told, func(a protocol.Account) bool { return a.Team == fmt.Sprint("t", team) })
			if before[team] != step.want[team] && !listed {
				t.Errorf("step %d: gateways are not told of team %d", i, team)
			}
		}
	}
}

func TestTheAccountsAddUpToTheStateThatExists(t *testing.T) {
	const teams, contracts = 5, 20
	random, r := rand.New(rand.NewPCG(1, 1)), withTeams(teams)
	restored := throughSnapshot(t, r.State())
	var sizes [contracts]int64
	var exists int64
	for step := range 20_000 {
		team, contract := random.IntN(teams), random.IntN(contracts)
		bytes := max(100*(random.Int64N(21)-10), -sizes[contract])
		sizes[contract] += bytes
		exists += bytes
		snapshot := r.State()
		store(r, team, common.Address{byte(contract)}, bytes)
		if step%100 == 0 { // the snapshot is encoded only after the registry has moved on
			restored = throughSnapshot(t, snapshot)
		}
		store(restored, team, common.Address{byte(contract)}, bytes)
		var charged int64
		for _, held := range stateBytes(r) {
			charged += held
		}
		if charged != exists || slices.Min(stateBytes(r)) < 0 || !reflect.DeepEqual(r.state.Contracts, restored.state.Contracts) {
			t.Fatalf("step %d: %d bytes exist; the accounts are %v, and after a snapshot %v", step, exists, stateBytes(r), stateBytes(restored))
		}
	}
}

func TestATeamWithTooManyContractsIsStillCredited(t *testing.T) {
	const contracts = maxHoldingsOfTeam + 100
	r := withTeams(2)
	for i := range contracts {
		store(r, 0, common.Address{1, byte(i), byte(i >> 8)}, 100)
	}
	if len(r.state.Contracts) != maxHoldingsOfTeam+1 || stateBytes(r)[0] != 100*contracts {
		t.Fatalf("%d contracts are kept, and the accounts are %v", len(r.state.Contracts), stateBytes(r))
	}
	for i := range contracts {
		store(r, i%2, common.Address{1, byte(i), byte(i >> 8)}, -100)
	}
	if len(r.state.Contracts) != 0 || r.state.Holdings != 0 || !slices.Equal(stateBytes(r), []int64{0, 0}) {
		t.Errorf("%d contracts and %d holdings are left, and the accounts are %v", len(r.state.Contracts), r.state.Holdings, stateBytes(r))
	}
}
