package quota

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

const walletIP = "192.0.2.7"

var user, venue, foreign = common.Address{0xa1}, common.Address{0xb1}, common.Address{0xb2}

func (n *network) vouch(t testing.TB, team string, sender common.Address, gas, seconds int64) {
	t.Helper()
	if refusal := n.registry.Vouch(team, &protocol.VoucherTerms{Sender: sender, Gas: gas, Until: n.ms/1000 + seconds}, n.ms/1000).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
}

// whoPays sends a transaction of the user, and returns the team that was charged, or else the refusal.
func (n *network) whoPays(to common.Address, expected use) string {
	totals := func() (all []protocol.Account) { return n.registry.Read(&protocol.TeamsRequest{}, n.ms).Accounts }
	before := totals()
	expected.tx = &evm.Tx{Message: evm.Message{From: user, To: &to}}
	if refusal := n.send(walletIP, &to, expected, expected); refusal != "" {
		return refusal
	}
	for i, after := range totals() {
		if after.Total.Gas != before[i].Total.Gas {
			return after.Team
		}
	}
	return "nobody"
}

func (n *network) expectPayer(t *testing.T, when, want string, to common.Address, expected use) {
	t.Helper()
	if got := n.whoPays(to, expected); !strings.Contains(got, want) {
		t.Errorf("%s: got %q, and not %q", when, got, want)
	}
}

func TestAVoucherPaysUntilItsGasOrItsTimeIsUsedUp(t *testing.T) {
	n := newNetwork(1, cluster.Quota{StateBytes: cluster.Unlimited})
	n.change(t, protocol.TeamChange{Name: "a", Add: true})
	n.vouch(t, "a", user, 250, 100)
	n.syncAll()
	const refused = "the anonymous client has a quota of 0"
	n.expectPayer(t, "at first", "a", foreign, use{gas: 100})
	n.syncAll()
	n.expectPayer(t, "once the accounts have that", "a", foreign, use{gas: 100})
	n.expectPayer(t, "before the accounts have the second", refused, foreign, use{gas: 100})
	n.vouch(t, "a", user, 250, 100)
	n.syncAll()
	n.expectPayer(t, "after the same request again", refused, foreign, use{gas: 100})
	if s, _ := n.meters[0].Statement("a"); !slices.Equal(s.Senders, []VoucherUse{{user, 250, 200, 100}}) {
		t.Errorf("the team is told %+v", s.Senders)
	}
	n.vouch(t, "a", user, 1000, 100)
	n.syncAll()
	n.expectPayer(t, "with more gas", "a", foreign, use{gas: 100})
	n.ms += 100_000
	n.expectPayer(t, "when its time has come", refused, foreign, use{gas: 100})
	n.vouch(t, "a", user, 100, 100)
	n.syncAll()
	n.expectPayer(t, "with a new voucher", "a", foreign, use{gas: 50})
	n.vouch(t, "a", user, 0, 0)
	n.syncAll()
	n.expectPayer(t, "once that is ended", refused, foreign, use{gas: 1})
	if s, _ := n.meters[0].Statement("a"); s.Senders == nil || len(s.Senders) > 0 {
		t.Errorf("the team is told %#v", s.Senders)
	}
}

func TestAVoucherOfAnotherTeamStopsNothing(t *testing.T) {
	deploys := use{gas: 1, growth: entry.Growth{Created: []common.Address{{9}}}}
	for name, c := range map[string]struct {
		rival    protocol.TeamChange
		expected use
	}{
		"without gas":     {protocol.TeamChange{GasPerSecond: new(int64(0))}, use{gas: 1}},
		"without room":    {protocol.TeamChange{StateBytes: new(int64(0))}, use{gas: 1, growth: entry.Growth{Permanent: 100}}},
		"that may not":    {protocol.TeamChange{Deploy: new(false)}, deploys},
		"nor by surprise": {protocol.TeamChange{Deploy: new(false)}, use{gas: 1}},
	} {
		n := newNetwork(1, cluster.Quota{StateBytes: cluster.Unlimited})
		n.change(t, protocol.TeamChange{Name: "owner", Add: true, Sponsor: []common.Address{venue}})
		c.rival.Name, c.rival.Add = "rival", true
		n.change(t, c.rival)
		n.vouch(t, "rival", user, 1e9, 100)
		n.syncAll()
		n.expectPayer(t, name, "owner", venue, c.expected)
		n.change(t, protocol.TeamChange{Name: "friend", Add: true})
		n.vouch(t, "friend", user, 1e9, 100)
		n.syncAll()
		n.expectPayer(t, name+", beside a second voucher", "friend", venue, c.expected)
	}
}

func TestAWalletIsSponsoredOnlyIfAllThatItCallsIs(t *testing.T) {
	n, second := newNetwork(1, cluster.NoQuota), common.Address{0xb3}
	n.change(t, protocol.TeamChange{Name: "owner", Add: true, Sponsor: []common.Address{venue, second}})
	n.change(t, protocol.TeamChange{Name: "other", Add: true, Sponsor: []common.Address{{0xb4}}})
	calls := func(all ...common.Address) use { return use{gas: 1, walletCalls: all} }
	n.expectPayer(t, "two of its contracts", "owner", user, calls(venue, second))
	n.expectPayer(t, "then any other", cluster.Anonymous, user, calls(venue, foreign))
	n.expectPayer(t, "first any other", cluster.Anonymous, user, calls(foreign, venue))
	n.expectPayer(t, "another team's", cluster.Anonymous, user, calls(venue, common.Address{0xb4}))
	n.expectPayer(t, "none", cluster.Anonymous, user, calls())
	n.expectPayer(t, "more than were noted", cluster.Anonymous, user, calls(slices.Repeat([]common.Address{venue}, evm.MostWalletCalls+1)...))
	hoards := calls(venue)
	hoards.growth.Clearable = []entry.ContractBytes{{Contract: user, Bytes: walletBytes + 1}}
	n.expectPayer(t, "with much state of its own", cluster.Anonymous, user, hoards)
	n.change(t, protocol.TeamChange{Name: "owner", GasPerSecond: new(int64(0))})
	n.expectPayer(t, "if the sponsor can't pay", cluster.Anonymous, user, calls(venue))
}

func TestAGatewayThatWasAwayLearnsOfAVoucherThatHasEndedAndBeenForgotten(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true})
	n.vouch(t, "a", user, 1000, 1000)
	n.syncAll()
	n.vouch(t, "a", user, 0, 0)
	n.ms += 30_000
	n.vouch(t, "a", foreign, 1000, 1000)
	if kept := n.registry.State().Vouchers; len(kept) != 1 {
		t.Fatalf("the log keeps %v", kept)
	}
	n.syncAll()
	n.expectPayer(t, "afterwards", cluster.Anonymous, foreign, use{gas: 1})
}

// The voucher has room for one of two payments. The second can't run before the first, which then has to wait for it to give the gas back.
func TestAVoucherGoesToItsSendersEarliestNonce(t *testing.T) {
	known.Bug(t, 752).FailsWith("a later nonce holds the voucher")
	n := newNetwork(1, cluster.Quota{StateBytes: cluster.Unlimited})
	n.change(t, protocol.TeamChange{Name: "a", Add: true})
	n.vouch(t, "a", user, 100, 100)
	n.syncAll()
	admit := func(nonce uint64) *protocol.Refusal {
		_, refusal := n.meters[0].admit(walletIP, &foreign, use{gas: 100, tx: &evm.Tx{Message: evm.Message{From: user, To: &foreign, Nonce: nonce}}})
		return refusal
	}
	if second, first := admit(1), admit(0); second == nil && first != nil {
		t.Errorf("a later nonce holds the voucher, and the first gets %v", first)
	}
}
