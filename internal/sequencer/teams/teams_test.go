package teams

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func charge(number uint64, team string, used protocol.Usage) *protocol.UsageReport {
	return &protocol.UsageReport{Gateway: "gateway-0", Life: 1, Number: number, Teams: []protocol.TeamUsage{{Team: team, Usage: used}}}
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
	first := charge(1, cluster.Anonymous, protocol.Usage{Gas: 9000, StateBytes: 300})
	r.Report(first, 0)
	saved := r.State()
	data, _ := saved.MarshalMsg(nil)
	var loaded State
	if _, err := loaded.UnmarshalMsg(data); err != nil {
		t.Fatal(err)
	}
	r = Restore(loaded)
	r.Report(first, 1000)
	r.Report(charge(2, cluster.Anonymous, protocol.Usage{Gas: 500, StateBytes: -100}), 2000)
	r.Report(first, 3000)
	total := protocol.Usage{Gas: 9500, StateBytes: 200}
	want := protocol.Account{Team: cluster.Anonymous, Total: total, Recent: total, GasDebt: 3500}
	if got := r.Read(&protocol.TeamsRequest{}, 6000).Accounts[0]; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestReadsGiveWhatChangedOrTheTop(t *testing.T) {
	r := New(cluster.NoQuota)
	for i := range 20 {
		r.Change(&protocol.TeamChange{Name: fmt.Sprint("t", i), Add: true}, 0)
		r.Report(charge(uint64(i+1), fmt.Sprint("t", i), protocol.Usage{Gas: int64(i * 7 % 20), StateBytes: int64(i)}), 0)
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

// BenchmarkExchange is the leader's work for one gateway's report and read, with 9,000 teams all active.
func BenchmarkExchange(b *testing.B) {
	r, report := New(cluster.NoQuota), &protocol.UsageReport{Life: 1}
	for i := range 9000 {
		name := fmt.Sprint("team-", i)
		r.Change(&protocol.TeamChange{Name: name, Add: true}, 0)
		report.Teams = append(report.Teams, protocol.TeamUsage{Team: name, Usage: protocol.Usage{Transactions: 1, Gas: 100_000}})
	}
	var reply []byte
	for b.Loop() {
		report.Number++
		known := r.state.Version
		r.Report(report, int64(report.Number))
		reply, _ = r.Read(&protocol.TeamsRequest{After: known}, int64(report.Number)).MarshalMsg(reply[:0])
	}
	b.ReportMetric(float64(len(reply)), "reply-B")
}
