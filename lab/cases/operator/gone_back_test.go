//go:build slow

package operator_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The operator learns of the loss from the status, and takes the one way on that there is.
func TestALogThatHasGoneBackIsReportedAndRecovered(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	counter, backup := n.deployCounter(), n.newBackup()
	older := n.CopyDisks(launch.Kill, "role:sequencer")
	n.Do(launch.Start, "role:sequencer")
	once := testnet.NewAccount().Sign(counter, nil)
	receipt := n.send(once)
	n.awaitSealed(receipt)
	n.RollBack(older)
	n.Do(launch.Start, "role:sequencer")
	n.Until("the status fails, and says why", func() bool {
		said, err := n.TryWeft("status", "--dir", n.Dir)
		return err != nil && strings.Contains(said, "lost saved transactions")
	})

	n.Do(launch.Kill, launch.All)
	n.recoverFrom(backup, "--log", n.Dir)
	if again := n.send(once); again.Raw != receipt.Raw {
		t.Errorf("sent again, the transaction has the receipt %s", again.Raw)
	}
	n.count(counter)
	n.expectCount(counter, 2)
}

// Every node that the first machine knows has gone back with it, so only the calls of the later sequencers can tell it.
func TestAWholeFirstMachineThatGoesBackCatchesUp(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	const machine = "sequencer-0,host-0-0,gateway-0,history-0"
	counter, etc := n.deployCounter(), n.copySettings(n.File)
	older := n.CopyDisks(launch.Kill, machine)
	n.Do(launch.Start, machine)
	n.Weft("node", "add", "sequencer-1", "--role", "sequencer", "--dir", n.Dir)
	n.Weft("node", "add", "sequencer-2", "--role", "sequencer", "--dir", n.Dir)
	receipt := n.count(counter)

	n.Do(launch.Kill, machine)
	for _, name := range []string{"host-0-0", "gateway-0", "sequencer-0"} {
		n.runApart(etc, name, older[name])
	}
	// On starved cores it may lead for a moment before it is heard, and must then stop.
	n.Until("the first sequencer has caught up, or stopped", func() bool {
		if strings.Contains(n.NotReady("sequencer-0"), "Start it on an empty folder") {
			t.Skip("it was not called in time, and has stopped")
		}
		count, _ := n.countOf(counter)
		return count == 1 && n.NotReady("sequencer-0") == ""
	})
	n.expectReceipts(receipt)
}
