//go:build slow

package disks_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// A gateway stores nothing that it needs, and the leader takes nothing from one whose list is old.
func TestAGatewayWithABadDiskFollowsTheListOfNodes(t *testing.T) {
	for name, condition := range map[string]testnet.Condition{"hanging": {Syncs: true}, "full": {Size: 1 << 20, Taken: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}})
			n.mustSend(testnet.Call(common.Address{1}, nil))
			n.Disks.Set(condition, "gateway-0")
			defer n.Disks.Set(testnet.Condition{}, "gateway-0")
			time.Sleep(200 * time.Millisecond)
			n.Operate("node", "remove", "gateway-1")
			if _, err := n.client.Receipt(testnet.Call(common.Address{1}, nil), 20*time.Second); err != nil {
				t.Errorf("a transaction gets %v, and /readyz says %q", err, n.NotReady("gateway-0"))
			}
		})
	}
}
