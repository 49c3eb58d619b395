//go:build slow

package operator_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func TestARemovedGroupLosesNothingAndStaysRemovedThroughARecovery(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	counter := n.deployCounter()
	old := n.count(counter)
	backup := n.newBackup()
	n.Refuses("no group that stays", "group", "remove", "0", "--dir", n.Dir)
	n.Refuses("there is no group 7", "group", "split", "0", "--to", "7", "--dir", n.Dir)
	n.Operate("group", "split", "0", "--dry-run")
	demandWords(t, n.Operate("group", "split", "0"), "Group 0 gives group 1 share 0 of 0x8000")

	n.OperateUntil("Waiting until the relays have pruned", "group", "remove", "0")
	n.Refuses("is being removed", "move", counter.Hex(), "--to", "0", "--dir", n.Dir)
	n.Refuses(`"weft group remove 0" has not ended`, "group", "add", "--dir", n.Dir)
	demandWords(t, n.Operate("group", "remove", "0"), "Taking up", "Done")
	n.Refuses("never used again", "node", "add", "host-0-9", "--role", "host", "--group", "0", "--dir", n.Dir)
	n.Until("status has nothing against the network", func() bool { _, err := n.TryOperate("status"); return err == nil })
	n.expectReceipts(old)
	if value, err := n.client.Try("eth_getStorageAt", counter, "0x0", old.Get("blockNumber").Str); err == nil || !strings.Contains(err.Error(), "pruned") {
		t.Errorf("the removed group's old state is %v, %v", value, err)
	}
	n.awaitSealed(n.count(counter))
	n.Operate("verify")
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Do(launch.Wipe, launch.All)

	elsewhere := n.otherMachine()
	out := t.TempDir()
	n.Weft(append([]string{"recover", "--from", backup, "--out", out}, elsewhere...)...)
	n.restoreAndStart(backup, out)
	if hosts := n.Hosts(0); len(hosts) > 0 {
		t.Errorf("the recovery has brought back %v", hosts)
	}
	n.count(counter)
	n.expectCount(counter, 3)
	n.expectReceipts(old)
	n.Weft("verify", "--cluster", n.ClusterFile)
}
