//go:build slow

package operator_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// The backup's list of nodes is from before the group, and history has all its entries.
func TestAGroupThatIsNewerThanTheBackupIsRecovered(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	counter := n.deployCounter()
	n.count(counter)
	backup := n.newBackup()
	n.Weft("node", "add", "host-1-0", "--role", "host", "--group", "1", "--dir", n.Dir)
	n.Weft("move", counter.Hex(), "--to", "1", "--dir", n.Dir)
	n.awaitSealed(n.count(counter))
	n.Do(launch.Wipe, launch.All)

	elsewhere := n.otherMachine()
	out := t.TempDir()
	n.Weft(append([]string{"recover", "--from", backup, "--out", out}, elsewhere...)...)
	n.restoreAndStart(backup, out)
	n.count(counter)
	n.expectCount(counter, 3)
	n.Weft("verify", "--cluster", n.ClusterFile)
}
