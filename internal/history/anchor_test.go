package history_test

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// Nothing can be read of the last segment, so only the relays can link the earlier blocks to the running log.
func TestTheRelaysLinkTheBlocksBeforeADamagedLastSegment(t *testing.T) {
	if clocktest.Run(t, TestTheRelaysLinkTheBlocksBeforeADamagedLastSegment) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.until("a segment is sealed", func() bool { return n.sealed().Block > 0 })
	first := n.sealed().Block
	n.until("another is sealed", func() bool { return n.sealed().Block > first })
	n.Stop("history-0")
	store := objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	c := catalog.New(store, n.File)
	n.must(c.Refresh(t.Context(), true))
	n.must(store.Put(t.Context(), c.End().Name(), strings.NewReader("x"), 1))
	n.Start("history-0", history.Run)
	n.until("it gives block 1", func() bool {
		_, err := protocol.Block.Call(t.Context(), n.operator.History()[0].Peer, &protocol.BlockRequest{Number: 1})
		return err == nil
	})
}
