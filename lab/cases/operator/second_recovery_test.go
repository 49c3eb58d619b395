//go:build slow

package operator_test

import (
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// A recovered log's clock goes on from the backup's teams, so for a while it is behind that of a sequencer which was not at hand.
// If that one's folder is given to a second recovery, it must not undo what was done to the teams in the recovered network.
func TestASecondRecoveryKeepsTheNewLogsTeams(t *testing.T) {
	for _, name := range []string{"Control", "InTheBackup", "InASurvivor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			backup, counter, stolen := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), n.addTeam("old")
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			time.Sleep(20 * time.Second) // longer than the second log will run
			n.awaitSealed(n.count(counter))
			n.Stop()
			old, third := launch.NodeFolder(n.Dir, "sequencer-0"), t.TempDir()
			n.recoverFrom(backup)
			n.Weft("team", "revoke", "old", "--cluster", n.ClusterFile)
			fresh := n.addTeam("new")
			receipt := n.count(counter)
			n.awaitSealed(receipt)
			again := []string{"recover", "--from", backup, "--out", third}
			if name != "Control" {
				again = append(again, "--log", old)
			}
			if name == "InASurvivor" {
				again = append(again, "--log", launch.NodeFolder(n.Dir, "sequencer-0"))
			} else {
				n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			}
			n.Stop()

			n.Weft(again...)
			n.restoreAndStart(backup, third)
			n.count(counter)
			n.expectReceipts(receipt)
			n.expectKeys(fresh, stolen)
		})
	}
}
