package history_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func TestADamagedIndexOfDroppedBlocksLeavesTheOnlyStoreReady(t *testing.T) {
	if clocktest.Run(t, TestADamagedIndexOfDroppedBlocksLeavesTheOnlyStoreReady) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	old := n.trade()
	n.awaitPruning(old)
	changed := *n.File
	changed.History.DroppedBeforeBlock = n.sealed().Block + 1
	n.until("a later segment is sealed", func() bool { return n.sealed().Block >= changed.History.DroppedBeforeBlock })
	n.Stop("history-0")
	n.File = &changed
	n.run("history-0")
	n.awaitState("history-0", "")
	n.Stop("history-0")

	store := objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	c := catalog.New(store, n.File)
	n.must(c.Refresh(t.Context(), true))
	for _, ref := range c.Segments(0) {
		if ref.LastBlock < changed.History.DroppedBeforeBlock {
			n.must(store.Delete(t.Context(), ref.Name()))
		}
	}
	indexes, err := store.List(t.Context(), segment.Indexes, "")
	n.must(err)
	for _, index := range indexes {
		if ref, _ := segment.ParseRef(index.Name, index.Bytes); ref.FirstBlock == 1 {
			n.must(store.Put(t.Context(), index.Name, strings.NewReader("x"), 1))
		}
	}

	n.run("history-0")
	n.awaitState("history-0", "")
	n.until("it seals on", func() bool { return n.sealed().Block > c.End().LastBlock })
	for _, hash := range []any{old.Get("transactionHash").Str, common.Hash{9}} {
		if receipt, err := n.try("eth_getTransactionReceipt", hash); err == nil {
			t.Errorf("%v has the receipt %s", hash, receipt)
		}
	}
	n.awaitState("history-0", "")
}
