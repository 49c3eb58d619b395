package teamadmin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestATeamSponsorsItsContractAndIsCreditedForWhatOthersClear(t *testing.T) {
	if clocktest.Run(t, TestATeamSponsorsItsContractAndIsCreditedForWhatOthersClear) {
		return
	}
	n := start(t)
	key, rivalKey := n.addTeam(protocol.TeamChange{Name: "lottery"}), n.addTeam(protocol.TeamChange{Name: "rival"})
	n.change(protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(0))})
	team, rival, wallet := n.dial("http", 1, key), n.dial("http", 0, rivalKey), n.dial("http", 0, "")
	deployed := n.runs(n.dial("http", 0, key), sign(newSender(), 0, nil, setter))
	contract := deployed.ContractAddress
	bet := sign(newSender(), 0, &contract, store(common.Hash{1}, 1))
	n.refuses(wallet, bet, "the anonymous client")

	if err := rival.Call(nil, "weft_sponsor", contract); err == nil || !strings.Contains(err.Error(), "ask the operator") {
		t.Errorf("a team that did not deploy the contract got %v", err)
	}
	for method, params := range map[string][]any{"weft_quota": nil, "weft_sponsor": {contract}, "weft_unsponsor": {contract}} {
		if err := wallet.Call(nil, method, params...); err == nil || !strings.Contains(err.Error(), "API key") {
			t.Errorf("%s without a key gave %v", method, err)
		}
	}
	if err := team.Call(nil, "weft_sponsor", contract); err != nil {
		t.Fatal(err)
	}
	n.change(protocol.TeamChange{Name: "rival"}) // for the wallet's gateway, however slow it is
	placed := n.runs(wallet, bet)

	// Two senders' nonces, the contract's nonce and code, and a slot.
	want := protocol.Usage{Transactions: 2, Gas: int64(deployed.GasUsed + placed.GasUsed), StateBytes: 5*100 + 8}
	var statement quota.Statement
	isCharged := func() bool { return team.Call(&statement, "weft_quota") == nil && statement.Total == want }
	n.eventually("the team sees what it and the wallet have used", isCharged)
	if statement.Team != "lottery" || len(statement.Sponsored) != 1 || statement.Sponsored[0] != contract {
		t.Errorf("the team is told %+v", statement)
	}

	n.runs(rival, sign(newSender(), 0, &contract, store(common.Hash{1}, 0)))
	want.StateBytes -= 100
	n.eventually("the team is credited for the slot", isCharged)
	n.eventually("the rival pays for its sender's nonce", func() bool { return n.total("rival").StateBytes == 100 })

	n.eventually("the console shows the team itself", func() bool { return strings.Contains(n.get("/console/health", key), "lottery") })
	for _, other := range []string{"", rivalKey} {
		if page := n.get("/console/health", other); strings.Contains(page, "lottery") || strings.Contains(page, cluster.Anonymous) {
			t.Errorf("with the key %q the console shows %s", other, page)
		}
	}

	if err := n.dial("http", 0, key).Call(nil, "weft_unsponsor", contract); err != nil {
		t.Fatal(err)
	}
	n.refuses(wallet, sign(newSender(), 0, &contract, store(common.Hash{2}, 1)), "the anonymous client")
}

func TestAnEmptyNumberEndsNoVoucher(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyNumberEndsNoVoucher) {
		return
	}
	n := start(t)
	team, user, until := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "shop"})), common.Address{1}, time.Now().Unix()+3600
	if err := team.Call(nil, "weft_sponsorSender", user, 100_000, until); err != nil {
		t.Fatal(err)
	}
	if team.Call(nil, "weft_sponsorSender", user, "", until) == nil {
		t.Error("an empty string was taken for gas")
	}
	var quota struct{ Senders []struct{ Gas int64 } }
	if err := team.Call(&quota, "weft_quota"); err != nil || len(quota.Senders) != 1 || quota.Senders[0].Gas != 100_000 {
		t.Errorf("the team's vouchers are %+v, %v", quota.Senders, err)
	}
}
