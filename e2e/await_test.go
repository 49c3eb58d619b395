//go:build slow

package e2e

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// patience is how long anything here may take before the test gives up. It is no claim about speed.
const patience = 2 * time.Minute

// awaitPruning waits until only history has a block: no relay has it, and no ordinary host has a position.
func awaitPruning(t *testing.T, config devnet.Config, block uint64, p entry.Position) {
	network, err := node.Dial(devnet.ClusterFile(config.Dir))
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for _, relay := range network.Relays() {
		await(t, relay.Name+" prunes", func() bool {
			_, err := protocol.Block.Call(t.Context(), relay.Peer, &protocol.BlockRequest{Number: block})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
	for _, host := range network.WithRole(cluster.Host) {
		if host.Archive {
			continue
		}
		await(t, host.Name+" prunes", func() bool {
			_, err := protocol.Logs.Call(t.Context(), host.Peer, &protocol.LogsRequest{First: p, Last: p})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
}

func do(t *testing.T, network *devnet.Network, action launch.Action, target string) {
	if _, err := network.Do(t.Context(), action, target); err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v in vain until %s", patience, what)
		}
	}
}
