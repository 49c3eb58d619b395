package teams

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// charge settles a transaction of a team.
func charge(r *Registry, team string, gas uint64, growth entry.Growth, clockMs int64) {
	r.Charge(&entry.Entry{Payer: r.NumberOf(team)}, &protocol.Payer{Team: team, HasKey: true}, gas, &growth, clockMs)
}

func throughSnapshot(t *testing.T, saved State) *Registry {
	data, _ := saved.MarshalMsg(nil)
	var loaded State
	if _, err := loaded.UnmarshalMsg(data); err != nil {
		t.Fatal(err)
	}
	return Restore(loaded)
}

func TestARefusedChangeChangesNothing(t *testing.T) {
	r, key := New(cluster.NoQuota), []common.Hash{{1}}
	for range 2 { // the reply to the first may have been lost
		if reply := r.Change(&protocol.TeamChange{Name: "a", Add: true, NewKeys: key}, 0); reply.Refusal != "" {
			t.Fatal(reply.Refusal)
		}
	}
	before := r.State()
	for want, c := range map[string]protocol.TeamChange{
		"exists already": {Name: "a", Add: true, NewKeys: []common.Hash{{2}}},
		"no team":        {Name: "b"},
		"team name":      {Name: "10.0.0.1", Add: true},
		"no key":         {Name: cluster.Anonymous, NewKeys: key},
		"a quota is":     {Name: "a", GasPerSecond: new(int64(-2)), RevokedKeys: key},
		"at least one":   {Name: "a", CallsPerSecond: new(int64(0))},
		"at most 16":     {Name: "a", NewKeys: make([]common.Hash, maxKeys)},
	} {
		if reply := r.Change(&c, 1000); !strings.Contains(reply.Refusal, want) || !reflect.DeepEqual(r.State(), before) {
			t.Errorf("%+v: got %q and %+v, want %q", c, reply.Refusal, r.State(), want)
		}
	}
}

func TestAReportCountsOnceAcrossASnapshot(t *testing.T) {
	r := New(cluster.Quota{GasPerSecond: 1000, StateBytes: cluster.Unlimited})
	first := &protocol.RefusalReport{Gateway: "gateway-0", Life: 1, Number: 1, Teams: []protocol.TeamRefusals{{Team: cluster.Anonymous, Refused: 3}}}
	charge(r, cluster.Anonymous, 9000, entry.Growth{Permanent: 200}, 0)
	r.CountRefusals(first, 0)
	r = throughSnapshot(t, r.State())
	r.CountRefusals(first, 1000)
	charge(r, cluster.Anonymous, 500, entry.Growth{}, 2000)
	r.CountRefusals(first, 3000)
	total := protocol.Usage{Transactions: 2, Refused: 3, Gas: 9500, StateBytes: 200}
	if got := r.Read(&protocol.TeamsRequest{}, 6000).Accounts[0]; got.Total != total || got.Recent != total || got.GasDebt.Total() != 3500 {
		t.Errorf("got %+v, want %+v and a debt of 3500", got, total)
	}
}

func TestWhoMaySponsorAContract(t *testing.T) {
	r, own, foreign := New(cluster.NoQuota), []common.Address{{1}}, []common.Address{{2}}
	r.Change(&protocol.TeamChange{Name: "a", Add: true}, 0)
	r.Change(&protocol.TeamChange{Name: "b", Add: true}, 0)
	charge(r, "a", 1, entry.Growth{Created: own}, 0)
	for i, step := range []struct {
		change  protocol.TeamChange
		refusal string
	}{
		{protocol.TeamChange{Name: "a", ByTeam: true, Sponsor: foreign}, "deployed with team a's keys"},
		{protocol.TeamChange{Name: cluster.Anonymous, Sponsor: foreign}, "anonymous team"},
		{protocol.TeamChange{Name: "b", Sponsor: own}, ""},
		{protocol.TeamChange{Name: "a", ByTeam: true, Unsponsor: own}, ""}, // which leaves b's sponsorship alone
		{protocol.TeamChange{Name: "a", ByTeam: true, Sponsor: own}, "another team sponsors"},
		{protocol.TeamChange{Name: "a", Sponsor: own}, "team b sponsors"},
		{protocol.TeamChange{Name: "b", ByTeam: true, Unsponsor: own}, ""},
		{protocol.TeamChange{Name: "a", ByTeam: true, Sponsor: own}, ""},
		{protocol.TeamChange{Name: "a", ByTeam: true, Sponsor: own}, ""}, // the reply may have been lost
	} {
		r = throughSnapshot(t, r.State())
		if got := r.Change(&step.change, 0).Refusal; (got == "") != (step.refusal == "") || !strings.Contains(got, step.refusal) {
			t.Fatalf("step %d: got %q, want %q", i, got, step.refusal)
		}
	}
	if teams := r.Read(&protocol.TeamsRequest{}, 0).Teams; !reflect.DeepEqual(teams[1].Sponsored, own) || len(teams[2].Sponsored) > 0 {
		t.Errorf("the teams are %+v", teams)
	}
}

func TestReadsGiveWhatChangedOrTheTop(t *testing.T) {
	r := New(cluster.NoQuota)
	for i := range 20 {
		r.Change(&protocol.TeamChange{Name: fmt.Sprint("t", i), Add: true}, 0)
		charge(r, fmt.Sprint("t", i), uint64(i*7%20), entry.Growth{Permanent: int64(i)}, 0)
	}
	names := func(request protocol.TeamsRequest) (list string) {
		for _, a := range r.Read(&request, periodMs).Accounts {
			list += a.Team + " "
		}
		return list
	}
	if got := names(protocol.TeamsRequest{Top: 2}); got != "t17 t14 t19 t18 " {
		t.Errorf("the top: %s", got)
	}
	if got := names(protocol.TeamsRequest{After: r.state.Version - 3}); got != "t18 t19 " {
		t.Errorf("the latest: %s", got)
	}
}
