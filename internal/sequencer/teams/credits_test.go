package teams

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// withTeams returns a registry whose teams have the numbers 2 and up.
func withTeams(count int) *Registry {
	r := New(cluster.Quota{GasPerSecond: 10_000_000, StateBytes: 1 << 50})
	for i := range count {
		r.Change(&protocol.TeamChange{Name: fmt.Sprint("t", i+2), Add: true}, 0)
	}
	return r
}

func storing(contract common.Address, bytes ...int64) (growth entry.Growth) {
	for _, b := range bytes {
		growth.Clearable = append(growth.Clearable, entry.ContractBytes{Contract: contract, Bytes: b})
	}
	return growth
}

func expectState(t *testing.T, r *Registry, when string, want ...int64) {
	t.Helper()
	var got []int64
	for _, a := range r.Read(&protocol.TeamsRequest{}, 0).Accounts[1:] {
		got = append(got, a.Total.StateBytes)
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s the teams have %v bytes, want %v", when, got, want)
	}
}

// Two groups clear state. Their replicas report from wherever they have got to, and the reports are lost, repeated and reordered.
func TestCreditsAreExactWhateverBecomesOfTheReports(t *testing.T) {
	const teams, clearings, paid = 3, 200, 1 << 20
	for seed := range uint64(20) {
		random, r, want := rand.New(rand.NewPCG(seed, 0)), withTeams(teams), slices.Repeat([]int64{paid}, teams)
		for i := range teams {
			charge(r, fmt.Sprint("t", i+2), 1, storing(common.Address{1}, paid, -paid), 0) // what it cleared was not its own
		}
		var owners [2][clearings]uint16 // of the key that each position cleared
		for g := range owners {
			for i := range clearings {
				owners[g][i] = uint16(2 + random.IntN(teams))
				want[owners[g][i]-2] -= entry.KeyBytes
			}
		}
		report := func(g int, after, through entry.Position) *protocol.CreditReport {
			report := &protocol.CreditReport{Group: entry.Group(g), After: after, Through: through}
			for team := uint16(2); team < 2+teams && after < through; team++ {
				others := slices.DeleteFunc(slices.Clone(owners[g][:through]), func(owner uint16) bool { return owner == team })
				if slices.Contains(owners[g][after:through], team) {
					report.Teams = append(report.Teams, protocol.TeamBytes{Team: team, Bytes: entry.KeyBytes * int64(int(through)-len(others))})
				}
			}
			return report
		}
		for step := range clearings {
			copied, before := r.State(), throughSnapshot(t, r.State()).State()
			r.Credit(report(random.IntN(2), entry.Position(random.IntN(step+1)), entry.Position(random.IntN(step+1))))
			if r = throughSnapshot(t, r.State()); !reflect.DeepEqual(throughSnapshot(t, copied).State(), before) {
				t.Fatal("a report has changed a copy of the state")
			}
		}
		for g := range owners {
			r.Credit(report(g, r.Credited(entry.Group(g)), clearings))
		}
		expectState(t, r, fmt.Sprint("with seed ", seed), want...)
	}
}

func TestAReportThatWouldLeaveAGapIsIgnored(t *testing.T) {
	r := withTeams(2)
	charge(r, "t2", 1, storing(common.Address{1}, 100), 0)
	charge(r, "t3", 1, storing(common.Address{1}, 100), 0)
	first := &protocol.CreditReport{Through: 5, Teams: []protocol.TeamBytes{{Team: 2, Bytes: 100}}}
	second := &protocol.CreditReport{After: 5, Through: 9, Teams: []protocol.TeamBytes{{Team: 3, Bytes: 100}}}
	for _, report := range []*protocol.CreditReport{second, first, second} {
		r.Credit(report)
	}
	expectState(t, r, "after both reports", 0, 0)
}

// Two addresses clear 1,000 bytes each, and only half of that was their team's.
func TestIPAddressesShareNoMoreThanTheirTeamIsCredited(t *testing.T) {
	r := withTeams(1)
	for _, ip := range []string{"x", "y"} {
		r.Charge(&entry.Entry{Payer: 2}, &protocol.Payer{IP: ip}, 1, new(storing(common.Address{1}, 1000, -1000)), 0)
	}
	r.Credit(&protocol.CreditReport{Through: 1, Teams: []protocol.TeamBytes{{Team: 2, Bytes: 1000}}})
	if got := r.team(2).StateByIP; got["x"] != 500 || got["y"] != 500 {
		t.Errorf("the addresses have %v bytes, want 500 each", got)
	}
}

func TestARecoveryToAnEarlierPositionTakesCreditsBack(t *testing.T) {
	r := withTeams(1)
	charge(r, "t2", 1, storing(common.Address{1}, 1000), 0)
	r.Credit(&protocol.CreditReport{Through: 9, Teams: []protocol.TeamBytes{{Team: 2, Bytes: 700}, {Team: 3, Bytes: 100}}}) // no team has number 3
	r.RewindCredits(5)
	r.Credit(&protocol.CreditReport{After: r.Credited(0), Through: 4, Teams: []protocol.TeamBytes{{Team: 2, Bytes: 200}}})
	expectState(t, r, "after the recovery", 800)
}

func TestStateOfRules1IsCreditedInProportionAndOnlyOnce(t *testing.T) {
	r, shared, own, genesis := withTeams(3), common.Address{1}, common.Address{2}, common.Address{3}
	underRules1 := func(payer uint16, growth entry.Growth) {
		r.Count(&entry.Entry{Place: entry.Place{Rules: compat.Version1}, Payer: payer}, 1, &growth)
	}
	var through entry.Position
	clearedInAll := func(contract common.Address, bytes int64) {
		through++
		r.Credit(&protocol.CreditReport{Through: through, Contracts: []entry.ContractBytes{{Contract: contract, Bytes: bytes}}})
		r = throughSnapshot(t, r.State())
	}
	underRules1(2, storing(shared, 3500))
	underRules1(3, storing(shared, 1000))
	underRules1(2, storing(shared, -500))
	underRules1(3, storing(own, 700))
	charge(r, "t4", 1, storing(shared, 900), 0)
	expectState(t, r, "at first", 3000, 1700, 900)
	clearedInAll(genesis, 5000)
	expectState(t, r, "once the genesis is cleared", 3000, 1700, 900)
	clearedInAll(own, 200)
	expectState(t, r, "once a contract with one payer has shrunk", 3000, 1500, 900)
	clearedInAll(shared, 2000)
	expectState(t, r, "once half of the shared contract is cleared", 1500, 1000, 900)
	clearedInAll(shared, 9000)
	expectState(t, r, "once more is cleared than was paid for", 0, 500, 900)
}

// BenchmarkCharge is each sequencer's work for one settlement, at 100,000 a second.
func BenchmarkCharge(b *testing.B) {
	growth := storing(common.Address{1}, 100)
	var keys, wallets []protocol.Payer
	for i := range 9000 {
		keys, wallets = append(keys, protocol.Payer{HasKey: true}), append(wallets, protocol.Payer{IP: fmt.Sprint("10.0.", i)})
	}
	for name, payers := range map[string][]protocol.Payer{"9000 teams": keys, "9000 wallets": wallets} {
		b.Run(name, func(b *testing.B) {
			r, e := withTeams(len(payers)), &entry.Entry{Payer: entry.AnonymousPayer}
			for i := 0; b.Loop(); i++ {
				if payers[0].HasKey {
					e.Payer = uint16(2 + i%len(payers))
				}
				r.Charge(e, &payers[i%len(payers)], 50_000, &growth, int64(i/100))
			}
		})
	}
}

// BenchmarkCredits has 400 groups, in each of which every one of 9,000 teams has had state cleared.
func BenchmarkCredits(b *testing.B) {
	const groups, teams, inReport = 400, 9000, 100
	r, report := withTeams(teams), &protocol.CreditReport{Through: 1}
	for i := range teams {
		report.Teams = append(report.Teams, protocol.TeamBytes{Team: uint16(2 + i), Bytes: 1 << 20})
	}
	for g := range entry.Group(groups) {
		report.Group = g
		r.Credit(report)
	}
	b.Run("a report of 100 teams", func(b *testing.B) {
		report.Teams = report.Teams[:inReport]
		for b.Loop() {
			report.Through++
			report.Group = entry.Group(report.Through % groups)
			for i := range report.Teams {
				report.Teams[i] = protocol.TeamBytes{Team: uint16(2 + rand.IntN(teams)), Bytes: 1<<20 + int64(report.Through)}
			}
			r.Credit(report)
		}
		encoded, _ := report.MarshalMsg(nil)
		b.ReportMetric(float64(len(encoded)), "report-B")
	})
	b.Run("the copy for a snapshot", func(b *testing.B) {
		for b.Loop() {
			r.State()
		}
	})
}
