//go:build slow

package hosts_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/lab/testnet"
)

func TestAGroupThatReachesOnlyARelayIsNotCalledDown(t *testing.T) {
	const name = "host-0-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 1, Relays: 1}}, testnet.WithLinks)
	n.Links.Part([]string{name}, n.Role(cluster.Sequencer))
	n.Until("the host is not ready", func() bool { return n.Health(name).NotReady != "" })
	n.deploy(common.FromHex("00")) // it still serves

	monitor := health.NewMonitor(n.Operator)
	var group health.Group
	n.Until("the host says that it hears no leader", func() bool {
		group = monitor.Look().Groups[0]
		return group.Hosts[0].Why == protocol.NoLeaderHeard
	})
	if group.State == health.Down || group.State == health.OK {
		t.Errorf("the group is called %s", group.State)
	}
	n.Do(launch.Kill, name)
	n.Until("the group is down", func() bool { return monitor.Look().Groups[0].State == health.Down })
}
