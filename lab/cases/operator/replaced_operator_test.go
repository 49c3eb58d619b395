//go:build slow

package operator_test

import (
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// A recovered network's first certificate has a lower number than any replacement's, so the old revocation must not be carried over.
func TestTheOperatorIsAdmittedAfterAReplacementAndARecovery(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, recovered, counter := filepath.Join(t.TempDir(), "backup"), t.TempDir(), n.deployCounter()
	n.awaitSealed(n.count(counter))
	n.Weft("operator", "replace", "--cluster", n.ClusterFile)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Stop()

	n.Weft("recover", "--from", backup, "--out", recovered)
	n.restoreAndStart(backup, recovered)
	n.Weft("team", "add", "first", "--cluster", n.ClusterFile)
	n.Weft("operator", "replace", "--cluster", n.ClusterFile)
	n.Weft("team", "add", "second", "--cluster", n.ClusterFile)
}
