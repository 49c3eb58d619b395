//go:build slow

package operator_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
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
