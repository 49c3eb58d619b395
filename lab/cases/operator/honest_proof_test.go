//go:build slow

package operator_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// History is away, so only the relays can confirm the group's last batch. Each has lost its disk since it saw that batch.
func TestAGroupThatWasLongStoppedIsNotRefusedByWipedRelays(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 2, Replicas: 1, History: 1}, Retention: 4 * time.Second})
	idle, stopped := n.counterIn(0), n.counterIn(1)
	n.count(stopped)
	awaitPruning := func() {
		block := n.latestBlock() + 10
		n.Until("the relays have pruned the present block", func() bool { return n.prunedBlock(block) })
	}
	awaitPruning() // so the group has saved its last entry
	n.Do(launch.Kill, "host-1-0")
	awaitPruning()
	n.Do(launch.Kill, "history-0")
	for _, name := range append(n.Role(cluster.Sequencer), "relay-0") {
		n.StartAfter(launch.Wipe, name)
		n.MustBeReady(name, 30*time.Second)
	}
	n.Do(launch.Start, "host-1-0")
	n.StartAfter(launch.Kill, "host-0-0")
	n.count(stopped)
	n.count(idle)
	n.expectCount(stopped, 2)
	n.expectCount(idle, 1)
}
