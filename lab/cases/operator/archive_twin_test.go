//go:build slow

package operator_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The one archive host began from a backup, and history has dropped its start. So nobody has more of the past than that host.
func TestAnArchiveHostCopiesOneThatBeganFromABackup(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	n.addLateArchives(t)
}

func TestADamagedArchiveHostCopiesATwinThatBeginsAsLate(t *testing.T) {
	damageALateArchive(t, (*network).flipIdleCode)
}

func TestAnArchiveHostWhoseStoreDoesNotOpenCopiesItsTwin(t *testing.T) {
	damageALateArchive(t, (*network).removeTables)
}

func TestAnArchiveHostKeepsAStoreThatHadMoreOfThePastThanItsTwins(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	n.Weft("node", "add", "whole", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	n.MustBeReady("whole", testnet.Patience)
	n.awaitForgotten(n.count(n.deployCounter())) // which the relays do only once every host has saved it
	n.Do(launch.Kill, "whole")
	n.addLateArchives(t)
	dir := launch.NodeFolder(n.Dir, "whole")
	n.removeTables(dir)
	n.Do(launch.Start, "whole")
	n.Until("it has tried often", func() bool {
		if _, err := os.Stat(filepath.Join(dir, "state.aside")); err == nil {
			t.Fatal("it has given up the only start of the past")
		}
		return strings.Count(n.Log("whole"), "keeps its damaged store") > 4
	})
}

func (n *network) removeTables(dir string) {
	tables, err := filepath.Glob(filepath.Join(dir, "state", "*.sst"))
	for _, table := range tables {
		err = errors.Join(err, os.Remove(table))
	}
	if err != nil || len(tables) == 0 {
		n.T.Fatalf("setting up: %d tables, %v", len(tables), err)
	}
}

func damageALateArchive(t *testing.T, damage func(n *network, dir string)) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	n.deployIdleCode()
	n.addLateArchives(t)
	dir := launch.NodeFolder(n.Dir, "archive-0")
	n.Do(launch.Kill, "archive-0")
	damage(n, dir)
	n.Do(launch.Start, "archive-0")
	n.Until("it has replaced its store", func() bool {
		_, err := os.Stat(filepath.Join(dir, "state.aside"))
		return err == nil
	})
	n.MustBeReady("archive-0", testnet.Patience)
}

// addLateArchives restores one archive host from a backup, drops history's start, and has a second copy the first.
func (n *network) addLateArchives(t *testing.T) {
	counter := n.deployCounter()
	first := n.count(counter)
	n.awaitForgotten(first)
	n.Until("the host has pruned", func() bool { n.count(counter); return n.Metric("host-0-0", "weft_host_oldest") > 0 })
	backup := n.newBackup()
	n.Weft("node", "add", "archive-0", "archive-1", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	n.Do(launch.Wipe, "archive-0", "archive-1")
	n.Weft("restore", "--cluster", n.ClusterFile, "--from", backup, "--name", "archive-0", "--dir", launch.NodeFolder(n.Dir, "archive-0"))
	n.Do(launch.Start, "archive-0")
	n.AwaitReady("archive-0")
	oldest := n.Metric("archive-0", "weft_host_oldest")
	if oldest == 0 {
		t.Fatal("the restored host has all of the past")
	}

	n.Do(launch.Kill, "role:history")
	n.dropThrough(blockOf(first), true)
	n.Do(launch.Start, "role:history")

	n.Do(launch.Start, "archive-1")
	n.MustBeReady("archive-1", testnet.Patience)
	if got := n.Metric("archive-1", "weft_host_oldest"); got != oldest {
		t.Log(n.Log("archive-1"))
		t.Errorf("its past begins at position %v, and the other's at %v", got, oldest)
	}
}
