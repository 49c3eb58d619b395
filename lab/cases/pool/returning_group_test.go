//go:build slow

package pool_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/lab/testnet"
)

// A group's machines go down, and the operator brings the group back on others, as docs/nodes.md describes. Once a host is ready, the group's transactions must run again.
//
// A witness fetch that was open during the outage keeps asking the hosts that the group had then, for ever. The gateway suspects the
// group for as long as that fetch is unanswered, so it parks every transaction that touches the group until it is restarted.
func TestAGroupThatReturnsOnOtherMachinesIsUsedAgain(t *testing.T) {
	t.Run("node add", func(t *testing.T) { // the new host replays the log; on an older network it would be restored from a backup
		groupReturns(t, func(ctx context.Context, _ *testnet.Net, editor *membership.Editor) error {
			return editor.Add(ctx, []cluster.Node{{Name: "host-1-new", Role: cluster.Host, Group: 1}}, "", true)
		})
	})
	t.Run("node replace NAME NAME", func(t *testing.T) { // each keeps its disk
		groupReturns(t, func(ctx context.Context, n *testnet.Net, editor *membership.Editor) error {
			for _, name := range n.Hosts(1) {
				if err := editor.Replace(ctx, name, cluster.Node{Name: name}, "", true); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func groupReturns(t *testing.T, bringBack func(context.Context, *testnet.Net, *membership.Editor) error) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Gateways: 2, Replicas: 3}})
	used, idle := n.Socket(0, 1), n.Socket(1, 1)
	n.Must(used.Send(testnet.Call(testnet.AddressIn(1, groups, "before"), nil), 10*time.Second))
	n.Do(launch.Kill, launch.Group(1))
	if err := used.Send(testnet.Call(testnet.AddressIn(1, groups, "during"), nil), time.Second); err == nil {
		t.Fatal("a transaction ran while its group was down")
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	editor := n.Editor()
	n.Must(bringBack(ctx, n, editor))

	// The control: a gateway that had no fetch open.
	if err := idle.Send(testnet.Call(testnet.AddressIn(1, groups, "control"), nil), 10*time.Second); err != nil {
		t.Fatalf("the group is not back: %v", err)
	}
	if err := used.Send(testnet.Call(testnet.AddressIn(1, groups, "after"), nil), 20*time.Second); err != nil {
		t.Errorf("20 s after group 1 came back, the gateway that saw it down still runs none of its transactions: %v\n%s", err, n.Metrics("gateway-0", "weft_gateway_waiting"))
	}
}
