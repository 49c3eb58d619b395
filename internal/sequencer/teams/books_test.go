package teams

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A shop has the teams a and b, and one contract. Its registry goes through a snapshot whenever time passes.
type shop struct {
	*testing.T
	*Registry
	ms      int64
	reports uint64
	away    bool // the gateways don't reach the log
}

var firstA, secondA, secondB = protocol.Payer{Life: 1, Team: "a", IP: "::1"}, protocol.Payer{Life: 2, Team: "a"}, protocol.Payer{Life: 2, Team: "b"}

func newShop(t *testing.T) *shop {
	s := &shop{T: t, Registry: New(cluster.NoQuota)}
	s.Change(&protocol.TeamChange{Name: "a", Add: true}, 0)
	s.Change(&protocol.TeamChange{Name: "b", Add: true}, 0)
	return s
}

func inShop(bytes int64) []entry.ContractBytes {
	return []entry.ContractBytes{{Contract: common.Address{1}, Bytes: bytes}}
}

func (s *shop) run(p protocol.Payer, bytes int64) {
	p.IP = "::1"
	s.Placed(p, s.ms)
	s.Settled(p, 1000, &entry.Growth{Clearable: inShop(bytes)}, s.ms)
}

func (s *shop) charge(p protocol.Payer, transactions, gas, bytes int64) {
	s.reports++
	byIP := []protocol.IPUsage{{IP: "::1", Gas: gas, StateBytes: bytes, ClearedBytes: max(-bytes, 0)}}
	used := protocol.TeamUsage{Team: p.Team, Round: p.Round, Usage: protocol.Usage{Transactions: transactions}, ByIP: byIP, Clearable: inShop(bytes)}
	s.Report(&protocol.UsageReport{Gateway: "gateway", Life: p.Life, Number: s.reports, Teams: []protocol.TeamUsage{used}}, s.ms)
}

func (s *shop) pass(ms int64) {
	state := s.State()
	encoded, _ := state.MarshalMsg(nil)
	state = State{}
	if _, err := state.UnmarshalMsg(encoded); err != nil {
		s.Fatal(err)
	}
	s.Registry, s.ms = Restore(state), s.ms+ms
	s.Correct(s.ms, func(gateway string) bool { return gateway != "" && !s.away })
}

func (s *shop) expect(team string, transactions, gas, bytes int64) {
	s.Helper()
	if got, want := s.state.Teams[s.byName[team]].Total, (protocol.Usage{Transactions: transactions, Gas: gas, StateBytes: bytes}); got != want {
		s.Errorf("team %s has %+v, want %+v", team, got, want)
	}
}

func TestRightReportsAreNotCorrected(t *testing.T) {
	s := newShop(t)
	s.charge(firstA, 0, 900, 100) // a deposit
	s.Placed(firstA, s.ms)
	s.pass(10 * quietMs) // its group is down
	s.expect("a", 0, 900, 100)
	s.Settled(firstA, 1000, &entry.Growth{Clearable: inShop(200)}, s.ms)
	s.pass(quietMs - 1)
	s.charge(firstA, 1, 100, 100)
	version := s.state.Version
	s.pass(quietMs)
	if s.expect("a", 1, 1000, 200); s.state.Version != version || len(s.state.Books) > 0 {
		t.Errorf("the version went from %d to %d, and these are left: %+v", version, s.state.Version, s.state.Books)
	}
}

func TestWhatAKilledGatewayDidNotReportIsMadeUpFor(t *testing.T) {
	s := newShop(t)
	s.run(firstA, 500)
	s.charge(firstA, 1, 1000+777, 500+300) // with the deposit of one that was never submitted
	s.run(firstA, 100)
	s.run(secondB, -200)
	s.away = true
	s.pass(quietMs)
	s.pass(quietMs)
	s.expect("a", 2, 2000, 400)
	s.expect("b", 1, 1000, 0)
	if s.pass(keptMs); len(s.state.Books) > 0 {
		t.Errorf("these are left: %+v", s.state.Books)
	}
	s.expect("a", 2, 2000, 400)
}

func TestAGatewayThatWasOnlyAwayIsNotChargedForTwice(t *testing.T) {
	s := newShop(t)
	s.run(firstA, 500)
	s.charge(firstA, 1, 1000, 500)
	s.run(firstA, 100)
	s.run(secondB, -200)
	s.away = true
	s.pass(quietMs)
	s.away = false
	s.charge(firstA, 1, 1000, 100)
	s.charge(secondB, 1, 1000, -200)
	for range 2 {
		s.expect("a", 2, 2000, 400)
		s.expect("b", 1, 1000, 0)
		s.pass(quietMs)
	}
}

func TestAChargeInDoubtIsTakenBack(t *testing.T) {
	s := newShop(t)
	s.run(firstA, 100)
	for _, p := range []protocol.Payer{firstA, secondA, secondB} {
		s.charge(p, 1, 1000, 100)
	}
	s.pass(quietMs)
	s.charge(secondB, 0, 0, 0)
	s.expect("a", 1, 1000, 100)
	s.expect("b", 0, 0, 0)
}

func TestAnEarlierRoundIsCorrectedWhileItsTeamGoesOn(t *testing.T) {
	s, next := newShop(t), protocol.Payer{Life: 1, Round: 1, Team: "a"}
	s.charge(firstA, 1, 1000, 100)
	for range 4 {
		s.run(next, 100)
		s.charge(next, 1, 1000, 100)
		s.pass(quietMs / 4)
	}
	s.expect("a", 4, 4000, 400)
}
