//go:build slow

package core_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
)

// coreMintsOutlastCut has 300 mints a second go on while the named lane has lost some of its links. It still reaches the sequencers,
// so they name no other. Every group and the gateway are well, and the gateway has a standby lane.
func coreMintsOutlastCut(t *testing.T, cut func(n *coreNet, blocked bool)) {
	nft := coreAddressIn(0, "nft")
	n := coreStart(t, cluster.Shape{Lanes: 1, Replicas: 1}, map[common.Address]cluster.Account{nft: {Code: coreMint().Bytes()}}, true)
	mints := n.dial(0, 1).stream(t, time.Second/300, func() string { return coreCall(nft, nil) })
	time.Sleep(3 * time.Second)
	mints.worst()
	time.Sleep(2 * time.Second)
	t.Logf("before the cut, a mint waits for up to %v", mints.worst())

	cut(n, true)
	time.Sleep(20 * time.Second)
	worst, state := mints.worst(), mints.String()
	t.Log(n.metrics("gateway-0", "weft_gateway_waiting"), "|", n.metrics("lane-0", "weft_lane_named", "weft_lane_returned", "weft_lane_unfinished"))
	cut(n, false)
	if worst > 8*time.Second {
		t.Errorf("20 s into the cut, a mint has waited for %v (%s)", worst, state)
	}
}

func TestAuditALaneThatIsCutOffFromTheHostsIsPassed(t *testing.T) {
	coreMintsOutlastCut(t, func(n *coreNet, blocked bool) { n.board.part(n.role(cluster.Lane), n.role(cluster.Host), blocked) })
}

// Offers are acknowledged on the gateway's own connection, but reports need one that the lane makes.
func TestAuditALaneWhoseReportsDoNotArriveIsPassed(t *testing.T) {
	coreMintsOutlastCut(t, func(n *coreNet, blocked bool) { n.board.block(n.role(cluster.Lane), n.role(cluster.Gateway), blocked) })
}

// The control: this cut is noticed.
func TestAuditControlALaneThatIsCutOffFromTheGatewaysIsPassed(t *testing.T) {
	coreMintsOutlastCut(t, func(n *coreNet, blocked bool) { n.board.part(n.role(cluster.Lane), n.role(cluster.Gateway), blocked) })
}
