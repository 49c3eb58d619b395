package quota

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/teams"
)

// A network is the real meters and the real accounts, on a clock that the test turns.
type network struct {
	ms       int64
	reports  uint64
	sent     int
	registry *teams.Registry
	meters   []*Meter

	position  entry.Position
	unsettled []entry.Position
	// These stand for a host: who paid for each contract's state, of which the newest is cleared first, and the totals of credit.
	paid    map[common.Address][]protocol.TeamBytes
	cleared map[uint16]int64

	creditsFromMs int64 // no host reports before that
}

func newNetwork(gateways int, anonymous cluster.Quota) *network {
	n := &network{registry: teams.New(anonymous), paid: map[common.Address][]protocol.TeamBytes{}, cleared: map[uint16]int64{}}
	for range gateways {
		n.meters = append(n.meters, n.newMeter())
	}
	return n
}

func (n *network) newMeter() *Meter {
	m := NewMeter(cluster.NoQuota)
	m.now = func() time.Time { return time.UnixMilli(n.ms) }
	m.uptime = func() time.Duration { return time.Duration(n.ms) * time.Millisecond }
	n.sync(m)
	return m
}

func (n *network) sync(m *Meter) {
	n.reports++
	n.registry.CountRefusals(&protocol.RefusalReport{Life: 1, Number: n.reports, Teams: m.takeRefusals()}, n.ms)
	credits := &protocol.CreditReport{Through: n.position}
	for team, bytes := range n.cleared {
		credits.Teams = append(credits.Teams, protocol.TeamBytes{Team: team, Bytes: bytes})
	}
	if n.ms >= n.creditsFromMs {
		n.registry.Credit(credits)
	}
	reply := n.registry.Read(&protocol.TeamsRequest{After: m.knownVersion(), Vouchers: true}, n.ms)
	reply.Position, reply.Unsettled = n.position, n.unsettled
	m.update(reply)
	m.renew(m.uptime())
}

// syncAll brings every meter up to date with every other.
func (n *network) syncAll() {
	for range 2 {
		for _, m := range n.meters {
			n.sync(m)
		}
	}
}

// tick lets a millisecond pass. The gateways report at different moments.
func (n *network) tick() {
	n.ms++
	for i, m := range n.meters {
		if (n.ms+int64(i)*47)%syncInterval.Milliseconds() == 0 {
			n.sync(m)
		}
	}
}

func (n *network) change(t *testing.T, c protocol.TeamChange) {
	t.Helper()
	if refusal := n.registry.Change(&c, n.ms).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
	n.syncAll()
}

// send takes a transaction through the next gateway in turn. It returns the words of its refusal, if any.
func (n *network) send(client string, to *common.Address, expected, actual use) (refusal string) {
	n.sent++
	m := n.meters[n.sent%len(n.meters)]
	if expected.tx == nil {
		expected.tx = &evm.Tx{Message: evm.Message{To: to}}
	}
	charge, refused := m.admit(client, to, expected)
	if refused != nil {
		return refused.Message
	}
	n.position++
	o := &entry.Outcome{Position: n.position, Verdict: entry.Committed, GasUsed: uint64(actual.gas), Growth: actual.growth}
	n.settle(m.Charged(client, expected.tx), expected.tx, o)
	charge(o)
	return ""
}

// settle does what the sequencers and a host do with an outcome.
func (n *network) settle(payer protocol.Payer, tx *evm.Tx, o *entry.Outcome) {
	e := &entry.Entry{Attempt: entry.Attempt{Sender: tx.From, Nonce: tx.Nonce}, Payer: n.registry.NumberOf(payer.Team)}
	n.registry.Charge(e, &payer, o.GasUsed, &o.Growth, n.ms)
	for _, c := range o.Growth.Clearable {
		paid := n.paid[c.Contract]
		if c.Bytes > 0 {
			paid = append(paid, protocol.TeamBytes{Team: e.Payer, Bytes: c.Bytes})
		}
		for left := -c.Bytes; left > 0 && len(paid) > 0; {
			newest := &paid[len(paid)-1]
			part := min(left, newest.Bytes)
			n.cleared[newest.Team] += part
			if left, newest.Bytes = left-part, newest.Bytes-part; newest.Bytes == 0 {
				paid = paid[:len(paid)-1]
			}
		}
		n.paid[c.Contract] = paid
	}
}

// runs sends a transaction that was predicted correctly, and reports whether it was admitted.
func (n *network) runs(client string, to *common.Address, u use) bool {
	return n.send(client, to, u, u) == ""
}

func (n *network) total(t *testing.T, team string) protocol.Usage {
	t.Helper()
	n.syncAll()
	statement, err := n.meters[0].Statement(team)
	if err != nil {
		t.Fatal(err)
	}
	return statement.Total
}

const stranger = "192.0.2.1"

var dapp = common.Address{0xda}

// storing is a transaction that adds so many bytes to the storage of dapp.
func storing(bytes int64) use {
	return use{gas: 1, growth: entry.Growth{Clearable: []entry.ContractBytes{{Contract: dapp, Bytes: bytes}}}}
}

func TestGasIsHeldToTheQuotaOverAllGateways(t *testing.T) {
	t.Parallel()
	const quota, seconds = 10_000_000, 120
	for _, c := range []struct {
		gateways    int
		offered     int64
		least, most float64 // of the quota
	}{
		{1, quota * 20, 0.98, 1.03},
		{10, quota * 20, 0.95, 1.1},
		{10, quota * 9 / 10, 0.9, 0.9}, // none is refused
	} {
		for _, client := range []string{"a", stranger} {
			n, taken := newNetwork(c.gateways, cluster.Quota{GasPerSecond: quota, StateBytes: cluster.Unlimited}), int64(0)
			n.change(t, protocol.TeamChange{Name: "a", Add: true, GasPerSecond: new(int64(quota))})
			for ; n.ms < seconds*1000; n.tick() {
				if gas := c.offered / 1000; n.send(client, nil, use{gas: gas / 2}, use{gas: gas}) == "" {
					taken += gas
				}
			}
			if share := float64(taken) / (quota * seconds); share < c.least || share > c.most {
				t.Errorf("%+v: %s took %.3f of its quota", c, client, share)
			}
		}
	}
}

func TestStateAndDeployments(t *testing.T) {
	n := newNetwork(2, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true, StateBytes: new(int64(1000)), Deploy: new(false)})
	deployment := use{growth: entry.Growth{Created: []common.Address{dapp}}}
	for i, step := range []struct {
		expected, actual use
		refusal          string
	}{
		{expected: deployment, refusal: "may not deploy"},
		{expected: storing(900)}, // it reverted
		{expected: storing(900), actual: storing(900)},
		{expected: storing(200), refusal: "has added 900 bytes"},
		{expected: use{gas: 1}, actual: use{gas: 1}},
		{expected: storing(-100), actual: storing(-100)},
		{expected: storing(200), actual: storing(200)},
		{actual: storing(2 << 20)}, // it was made to look harmless
		{refusal: "no room"},
	} {
		got := n.send("a", &dapp, step.expected, step.actual)
		if (got == "") != (step.refusal == "") || !strings.Contains(got, step.refusal) {
			t.Fatalf("step %d: got %q, want %q", i, got, step.refusal)
		}
		n.syncAll()
	}
	if !n.runs("", nil, deployment) {
		t.Error("work that no client asked for was refused")
	}
}

func TestKeys(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	m, old, next := n.meters[0], protocol.KeyDigest("old"), protocol.KeyDigest("next")
	if grant, err := m.Grant(t.Context(), "old"); grant != nil || err != nil {
		t.Fatalf("with no teams: %v, %v", grant, err)
	}
	n.registry.Change(&protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{old, next}, CallsPerSecond: new(int64(1))}, 0)
	n.sync(m)
	first, _ := m.Grant(t.Context(), "old")
	second, _ := m.Grant(t.Context(), "next")
	if now := time.Now(); first.Team != "a" || !first.Calls.AllowN(now, 2) || second.Calls.AllowN(now, 1) {
		t.Errorf("the keys do not share a burst of two calls")
	}
	n.registry.Change(&protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{old}}, 0)
	n.sync(m)
	if _, err := m.Grant(t.Context(), "old"); !errors.Is(err, identity.ErrUnknownKey) || first.Valid.Err() == nil || second.Valid.Err() != nil {
		t.Errorf("after revoking one key: %v, %v, %v", err, first.Valid.Err(), second.Valid.Err())
	}
}

func TestASponsorPaysForKeylessTransactionsToItsContracts(t *testing.T) {
	n := newNetwork(2, cluster.Quota{GasPerSecond: 0})
	n.change(t, protocol.TeamChange{Name: "other", Add: true})
	n.change(t, protocol.TeamChange{Name: "secret", Add: true, Sponsor: []common.Address{dapp}})
	if n.runs(stranger, &common.Address{1}, storing(100)) || n.runs(stranger, nil, storing(100)) {
		t.Error("a transaction to no sponsored contract was admitted")
	}
	if !n.runs(stranger, &dapp, storing(100)) || !n.runs("other", &dapp, storing(300)) {
		t.Fatal("a transaction to the sponsored contract was refused")
	}

	// The sponsor changes while a transaction is under way. Its deposit goes back to the team that paid it.
	charge, _ := n.meters[0].admit(stranger, &dapp, storing(500))
	n.registry.Change(&protocol.TeamChange{Name: "secret", Unsponsor: []common.Address{dapp}}, n.ms)
	n.change(t, protocol.TeamChange{Name: "other", Sponsor: []common.Address{dapp}})
	charge(nil)
	if !n.runs(stranger, &dapp, storing(1000)) {
		t.Error("the next sponsor does not pay")
	}
	for team, want := range map[string]protocol.Usage{
		"secret": {Transactions: 1, Gas: 1, StateBytes: 100},
		"other":  {Transactions: 2, Gas: 2, StateBytes: 1300},
	} {
		if got := n.total(t, team); got != want {
			t.Errorf("team %s has used %+v, want %+v", team, got, want)
		}
	}
}

func TestAKeylessClientLearnsNothingOfASponsor(t *testing.T) {
	for reason, limit := range map[string]protocol.TeamChange{
		"quota of gas":   {GasPerSecond: new(int64(777))},
		"quota of state": {StateBytes: new(int64(777))},
		"may not deploy": {Deploy: new(false)},
	} {
		n := newNetwork(1, cluster.NoQuota)
		n.change(t, protocol.TeamChange{Name: "secret", Add: true, Sponsor: []common.Address{dapp}})
		limit.Name = "secret"
		n.change(t, limit)
		n.runs("secret", &dapp, use{gas: 7777, growth: entry.Growth{Permanent: 777}})
		everything := use{gas: 1, growth: entry.Growth{Permanent: 100, Created: []common.Address{{1}}}}
		got := n.send(stranger, &dapp, everything, everything)
		if !strings.Contains(got, reason) || strings.Contains(got, "secret") || strings.ContainsAny(got, "0123456789") {
			t.Errorf("want a refusal about %q with no name or figure, and got %q", reason, got)
		}
		if statement, err := n.meters[0].Statement(stranger); err == nil {
			t.Errorf("it was shown %+v", statement)
		}
	}
}

// BenchmarkAdmit is a gateway's work for a transaction that adds a slot, with a reading of the accounts after every 10,000.
func BenchmarkAdmit(b *testing.B) {
	predicted := &evm.Result{GasUsed: 50_000, Accesses: make([]evm.Access, 6)}
	predicted.Accesses[0] = evm.Access{Key: entry.Key{Address: dapp}, After: common.Hash{1}}
	outcome := &entry.Outcome{Verdict: entry.Committed, GasUsed: 50_000, Growth: predicted.Growth()}
	tx := &evm.Tx{Message: evm.Message{To: &dapp}}
	var wallets []string
	for i := range 10_000 {
		wallets = append(wallets, wallet(i))
	}
	for name, clients := range map[string][]string{"team": {"a"}, "wallets": wallets} {
		b.Run(name, func(b *testing.B) {
			m := NewMeter(cluster.Quota{GasPerSecond: 1 << 40, StateBytes: 1 << 48})
			for i := 0; b.Loop(); i++ {
				charge, _ := m.Admit(clients[i%len(clients)], tx, predicted)
				if charge(outcome); i%10_000 == 0 {
					m.adoptAccounts(&protocol.TeamsReply{Accounts: []protocol.Account{{Team: cluster.Anonymous}}})
				}
			}
		})
	}
}
