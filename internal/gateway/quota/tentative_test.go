package quota

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func signed(t *testing.T, signer types.Signer, to *common.Address) *evm.Tx {
	t.Helper()
	key, _ := crypto.ToECDSA(crypto.Keccak256([]byte("a sender")))
	raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{To: to, Gas: 100_000, GasPrice: new(big.Int)}).MarshalBinary()
	tx, err := evm.Check(raw, 1)
	if err != nil {
		t.Fatal(err)
	}
	return tx
}

var forThisChain = types.NewLondonSigner(big.NewInt(1))

// sponsorOwn has the new team "a" create a contract with a transaction, and sponsor it by itself.
func (n *network) sponsorOwn(t *testing.T, tx *evm.Tx, contract common.Address) {
	t.Helper()
	n.change(t, protocol.TeamChange{Name: "a", Add: true})
	n.runs("a", tx.To, use{tx: tx, growth: entry.Growth{Created: []common.Address{contract}}})
	n.syncAll()
	n.change(t, *(&protocol.Sponsorship{Team: "a", Contract: contract}).Change())
}

func TestOnlyAContractsOwnDeployerCanStopItsWallets(t *testing.T) {
	creation := signed(t, forThisChain, nil)
	own := crypto.CreateAddress(creation.From, 0)
	for name, c := range map[string]struct {
		tx       *evm.Tx
		contract common.Address
		stops    bool
	}{
		"a creation":                        {creation, own, true},
		"a call to a factory":               {signed(t, forThisChain, &common.Address{1}), dapp, false},
		"a creation that calls a factory":   {creation, dapp, false},
		"a creation that suits every chain": {signed(t, types.HomesteadSigner{}, nil), own, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, call := newNetwork(2, cluster.NoQuota), use{gas: 7}
			n.sponsorOwn(t, c.tx, c.contract)
			if !n.runs(stranger, &c.contract, call) || n.total(t, "a").Gas != call.gas {
				t.Error("the sponsor does not pay while it can")
			}
			n.change(t, protocol.TeamChange{Name: "a", GasPerSecond: new(int64(0))})
			n.change(t, *(&protocol.Sponsorship{Team: "a", Contract: c.contract}).Change()) // to ask again confirms nothing
			if refusal := n.send(stranger, &c.contract, call, call); c.stops != (refusal != "") || n.total(t, "a").Gas != call.gas {
				t.Errorf("once its quota is used up, a wallet is told %q, and it has paid for %d gas", refusal, n.total(t, "a").Gas)
			}
			if n.runs("a", &c.contract, call) {
				t.Error("the team's own key gets past its quota")
			}
			n.change(t, protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: new(int64(0))})
			if refusal := n.send(stranger, &c.contract, call, call); !strings.Contains(refusal, "sponsor") {
				t.Errorf("once both quotas are used up, a wallet is told %q", refusal)
			}
		})
	}
}

func TestALaneGetsTheAnonymousQuotasLeaveInPlaceOfATentativeSponsors(t *testing.T) {
	n, call := newNetwork(1, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20}), signed(t, forThisChain, &dapp)
	n.sponsorOwn(t, signed(t, forThisChain, &common.Address{1}), dapp)
	m := n.meters[0]
	extend := func(more protocol.Addition) *protocol.Refusal {
		charge, refusal := m.admit(stranger, &dapp, use{gas: 1, tx: call})
		if refusal != nil {
			t.Fatal(refusal)
		}
		defer charge(nil)
		_, release, refusal := m.Extend(stranger, call, more)
		if refusal == nil {
			release()
		}
		return refusal
	}
	n.change(t, protocol.TeamChange{Name: "a", StateBytes: new(int64(0))})
	if refusal := extend(protocol.Addition{StateBytes: 100}); refusal != nil {
		t.Errorf("the sponsor's lack of room stops a wallet: %v", refusal)
	}
	n.change(t, protocol.TeamChange{Name: "a", GasPerSecond: new(int64(0))})
	if extend(protocol.Addition{Deploys: true}) == nil {
		t.Error("a wallet deploys at the anonymous team's cost, by the sponsor's leave")
	}
	if len(m.standIns) > 0 {
		t.Error("the meter keeps a transaction that has ended")
	}
}

// Only the lane's run deploys, so the gateway has named the sponsor as the payer. The sequencers must not bar what the lane was allowed.
func TestATentativeSponsorBarsNoDeploymentThatTheAnonymousTeamMayMake(t *testing.T) {
	n, call := newNetwork(1, cluster.NoQuota), signed(t, forThisChain, &dapp)
	n.sponsorOwn(t, signed(t, forThisChain, &common.Address{1}), dapp)
	n.change(t, protocol.TeamChange{Name: "a", Deploy: new(false)})
	m := n.meters[0]
	wallet, own := m.Charged(stranger, call), m.Charged("a", call)
	if spare, _, refusal := m.Extend(stranger, call, protocol.Addition{Deploys: true}); refusal != nil || !spare.Deploys {
		t.Fatalf("the lane may add %+v: %v", spare, refusal)
	}
	if wallet.Team != "a" || !n.registry.MayDeploy(&wallet) || n.registry.MayDeploy(&own) {
		t.Errorf("%s pays for a wallet, which may deploy: %v; with the team's key: %v", wallet.Team, n.registry.MayDeploy(&wallet), n.registry.MayDeploy(&own))
	}
	if n.change(t, protocol.TeamChange{Name: cluster.Anonymous, Deploy: new(false)}); n.registry.MayDeploy(&wallet) {
		t.Error("a wallet may deploy, though neither team may")
	}
}
