//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// The operator shuts out clients without a key, while the backup runs. A recovery must not let them in again.
func TestARunningBackupSavesSettingsThatChange(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, out := t.TempDir(), t.TempDir()
	stop := n.keepBackingUp(backup)
	awaitRounds := func(count int) {
		var last time.Time
		n.Until("the backup saves its teams again", func() bool {
			if info, err := os.Stat(filepath.Join(backup, "teams")); err == nil && !info.ModTime().Equal(last) {
				last, count = info.ModTime(), count-1
			}
			return count < 0
		})
	}
	awaitRounds(1)
	file := n.LoadFile()
	n.Must(os.WriteFile(n.ClusterFile, []byte("{"), 0o644)) // an editor is halfway through
	awaitRounds(2)
	file.Limits.RequireKey = true
	n.Must(file.Save(n.ClusterFile))
	awaitRounds(2)
	n.Until("the backup has a ledger", func() bool { _, err := os.Stat(filepath.Join(backup, "ledger")); return err == nil })
	stop()
	n.Stop()

	n.Weft("recover", "--from", backup, "--out", out)
	recovered, err := cluster.Load(devnet.ClusterFile(out))
	if n.Must(err); !recovered.Limits.RequireKey {
		t.Error("the recovered network takes clients without a key")
	}
}
