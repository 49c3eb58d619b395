//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

var smallest = devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}}

func TestARepeatedRecoveryVouchesForTheSameBlocks(t *testing.T) {
	t.Parallel()
	n := start(t, smallest)
	counter, backup := n.deployCounter(), n.newBackup()
	n.count(counter)
	n.Do(launch.Kill, "role:sequencer")
	n.Until("history has saved the batches that it can't seal", func() bool {
		saved, _ := os.ReadDir(filepath.Join(n.store(), "unsealed"))
		return len(saved) > 0
	})
	n.Stop()
	vouched := func() string {
		said := n.Weft("recover", "--from", backup, "--out", t.TempDir())
		return strings.Join(regexp.MustCompile(`Recovered up to position \d+|The blocks after \d+ are kept but unconfirmed`).FindAllString(said, -1), ". ")
	}
	if first, second := vouched(), vouched(); first != second || first == "" {
		t.Errorf("the first run says %q, and the second %q", first, second)
	}
}

// recoverFromTwoCopies has a recovered network give a receipt at position 2, where the first network had another. It then recovers the first again.
func recoverFromTwoCopies(t *testing.T, losesHistory bool) {
	n := start(t, smallest)
	counter, backup, copied := n.deployCounter(), n.newBackup(), filepath.Join(t.TempDir(), "backup")
	n.Must(os.CopyFS(copied, os.DirFS(backup)))
	n.count(counter)
	n.count(counter)
	survivor := launch.NodeFolder(n.Dir, "sequencer-0")
	n.Stop()
	for _, lost := range []string{"segments", "indexes", "unsealed"} { // so the first recovery has only the backup's copy
		n.Must(os.RemoveAll(filepath.Join(n.store(), lost)))
	}

	n.recoverFrom(backup)
	n.count(counter)
	n.Stop()
	if losesHistory {
		n.Must(os.RemoveAll(n.store()))
	}
	said := n.Weft("recover", "--from", copied, "--out", t.TempDir(), "--log", survivor)
	isRight := strings.Contains(said, "Recovered up to position 1. ")
	if losesHistory { // the other recovery may have ended the log anywhere
		isRight = !strings.Contains(said, "Recovered up to") && strings.Contains(said, "None of them is confirmed") && strings.Contains(said, "follows block 0.")
	}
	if !isRight {
		t.Errorf("it vouches for a position at which a client has another receipt:\n%s", said)
	}
}

func TestHistorysFolderTellsOfARecoveryFromAnotherCopy(t *testing.T) {
	t.Parallel()
	recoverFromTwoCopies(t, false)
}

func TestARecoveryFromAnotherCopyVouchesForNoReplacedReceipt(t *testing.T) {
	t.Parallel()
	recoverFromTwoCopies(t, true)
}
