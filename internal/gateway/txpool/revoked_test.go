package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const keyedTeam = "payments"

var (
	oldDigest, newDigest = protocol.KeyDigest("old"), protocol.KeyDigest("new")
	oldKey, newKey       = protocol.APIKeyIDOf(oldDigest), protocol.APIKeyIDOf(newDigest)
)

// withKeys runs a test for the direct path and for the lane. Its contract counts, and is in group 1.
func withKeys(t *testing.T, test func(n *network, g *gateway, counter common.Address)) {
	counter := addressIn(1, "counter")
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
	for name, hot := range map[string]bool{"direct": false, "through the lane": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t, setup{contracts: map[common.Address]cluster.Account{counter: {Code: code}}})
			n.apply(&protocol.SubmitRequest{Team: &protocol.TeamChange{Name: keyedTeam, Add: true, NewKeys: []common.Hash{oldDigest, newDigest}}})
			g := n.gateways[0]
			if g.payer = (protocol.Payer{Team: keyedTeam}); hot {
				n.heat(entry.Key{Address: counter, Kind: entry.Storage})
			}
			test(n, g, counter)
			if offered := g.Counts().Offers > 0; offered != hot {
				t.Errorf("whether it went to the lane is %v", offered)
			}
		})
	}
}

func (n *network) revokeOldKey() {
	n.apply(&protocol.SubmitRequest{Team: &protocol.TeamChange{Name: keyedTeam, RevokedKeys: []common.Hash{oldDigest}}})
}

// The gateway never hears of the revocation, so only the log can stop the transaction.
func TestWhatWaitedUnderARevokedKeyIsRefused(t *testing.T) {
	withKeys(t, func(n *network, g *gateway, counter common.Address) {
		n.down[1] = true
		tx := n.newAccount().call(0, counter, nil)
		waiting, strangers := g.takeWithKey(keyedTeam, oldKey, tx), g.takeFrom("192.0.2.7", tx)
		other := g.takeWithKey(keyedTeam, newKey, n.newAccount().call(0, counter, nil))
		n.pass(time.Second)
		n.revokeOldKey()
		n.down[1] = false
		waiting.isRefused(time.Second, "revoked")
		strangers.isRefused(time.Second, "another client")
		other.runs(time.Second)
		n.isLeftEmpty()
	})
}

func TestAResendUnderAnotherKeyOutlivesTheRevocation(t *testing.T) {
	withKeys(t, func(n *network, g *gateway, counter common.Address) {
		n.down[1] = true
		tx := n.newAccount().call(0, counter, nil)
		first, second := g.takeWithKey(keyedTeam, oldKey, tx), g.takeWithKey(keyedTeam, newKey, tx)
		n.pass(time.Second)
		n.revokeOldKey()
		n.down[1] = false
		first.runs(time.Second)
		second.runs(time.Second)
	})
}

func TestWhatWasSavedUnderARevokedKeyStillRuns(t *testing.T) {
	n := start(t, setup{})
	n.apply(&protocol.SubmitRequest{Team: &protocol.TeamChange{Name: keyedTeam, Add: true, NewKeys: []common.Hash{oldDigest}}})
	g, tx := n.gateways[0], n.newAccount().into(1, 0)
	g.payer = protocol.Payer{Team: keyedTeam}
	n.leaveVoids(tx)
	n.revokeOldKey()
	g.takeWithKey(keyedTeam, oldKey, tx).runs(time.Second)
}
