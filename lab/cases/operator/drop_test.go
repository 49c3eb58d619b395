//go:build slow

package operator_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The operator gives up segments that no index covers, as the name of a lost log's index may suggest.
func TestAllThatIsGivenUpCanBeDeletedOnceHistoryIsReady(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 1}, Retention: 4 * time.Second})
	counter, backup := n.deployCounter(), n.newBackup()
	n.Stop()
	n.recoverFrom(backup, "--log", n.Dir)
	n.awaitSealed(n.count(counter))
	n.Do(launch.Kill, "history-0")
	store := n.store()
	n.remove(store, refsIn(store, segment.Indexes))
	given := refsIn(store, segment.Segments)
	n.EditFile(func(file *cluster.File) { file.History.DroppedBeforeBlock = given[len(given)-1].LastBlock + 1 })
	n.Do(launch.Start, "history-0")
	n.AwaitReady("history-0")
	n.remove(store, given)
	n.StartAfter(launch.Kill, "history-0") // which may have them in memory
	n.awaitPruned(n.count(counter))
	n.Until("an unknown hash gets null", func() bool {
		receipt, err := n.client.Try("eth_getTransactionReceipt", common.Hash{1})
		return err == nil && receipt.Raw == "null"
	})
}

func TestANetworkIsRecoveredAfterTheCommandHasDroppedHistory(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 4 * time.Second})
	n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
	oldBytes := testnet.NewAccount().Sign(counter, nil)
	old := n.send(oldBytes)
	n.awaitSealed(old)
	n.Do(launch.Kill, "archive-0")
	if said, err := n.TryWeft("history", "drop", "--dir", n.Dir, "--no-backup", "--before", "2"); err == nil || !strings.Contains(said, "archive-0") {
		t.Fatalf("while an archive host is away, the command gives %v: %s", err, said)
	}
	n.Do(launch.Start, "archive-0")
	stop := n.Background("backup", "--cluster", n.ClusterFile, "--to", backup, "--every", "2s")
	n.Until("the old block is dropped", func() bool {
		time.Sleep(time.Second) // each try reads the snapshots
		_, err := n.TryWeft("history", "drop", "--dir", n.Dir, "--backup", backup, "--before", fmt.Sprint(min(n.sealed("history-0"), n.sealed("history-1"))))
		return err == nil && strings.Contains(n.differs(old), "pruned history unavailable")
	})
	n.Restart("role:history,role:gateway")
	n.AwaitReady(launch.All)
	n.Until("the archive host answers for a dropped block", func() bool {
		value, err := n.client.Try("eth_getStorageAt", counter, "0x0", old.Get("blockNumber").Str)
		return err == nil && common.HexToHash(value.Str) == common.Hash{31: 1}
	})
	for _, method := range []string{"eth_sendRawTransaction", "eth_sendRawTransactionSync"} {
		if _, err := n.client.Try(method, oldBytes); testnet.CodeOf(err) != 8 {
			t.Errorf("%s of a dropped transaction gives %v", method, err)
		}
	}
	kept := n.count(counter)
	stop()
	n.Stop()

	n.recoverFrom(backup, "--log", n.Dir)
	n.AwaitReady(launch.All)
	n.expectReceipts(old, kept) // the backup has its own copy, which the archive host needs
	n.expectCount(counter, 2)
}
