//go:build slow

package disks_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// A gateway stores nothing that it needs, and the leader takes nothing from one whose list is old.
func TestAGatewayWithABadDiskFollowsTheListOfNodes(t *testing.T) {
	for name, condition := range map[string]fault.Condition{"hanging": {SyncsHang: true}, "full": {DiskBytes: 1 << 20, TakenBytes: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2}})
			n.mustSend(testnet.Call(common.Address{1}, nil))
			n.SetCondition(condition, "gateway-0")
			defer n.SetCondition(fault.Condition{}, "gateway-0")
			time.Sleep(200 * time.Millisecond)
			n.Operate("node", "remove", "gateway-1")
			if _, err := n.client.Receipt(testnet.Call(common.Address{1}, nil), 20*time.Second); err != nil {
				t.Errorf("a transaction gets %v, and /readyz says %q", err, n.NotReady("gateway-0"))
			}
		})
	}
}
