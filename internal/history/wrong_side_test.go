package history_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// History has sealed a block of a fork's wrong side, with a transaction that the log does not have.
func TestAForksWrongSideGivesNoReceipt(t *testing.T) {
	if clocktest.Run(t, TestAForksWrongSideGivesNoReceipt) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	c := catalog.New(objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore), n.File)
	n.must(c.Refresh(t.Context(), true))
	end, err := c.Block(t.Context(), c.End().LastBlock)
	n.must(err)
	model, err := c.Record(t.Context(), end.Last)
	n.must(err)
	wrong, record, unsaved := *end, *model, *model.Entry
	wrong.Number, wrong.First, wrong.Last, wrong.Seq, wrong.Hash = end.Number+1, end.Last+1, end.Last+1, end.Seq+1, 7
	unsaved.Position, unsaved.Block, unsaved.Raw = wrong.Last, wrong.Number, newSender()(&common.Address{2}, nil)
	unsaved.Hash, record.Entry, record.Verdict = crypto.Keccak256Hash(unsaved.Raw), &unsaved, entry.Committed
	builder := segment.NewBuilder()
	builder.Add(&wrong, []*segment.Record{&record}, nil)
	ref, data := builder.Finish()
	ref.Log = c.End().Log
	n.must(c.Put(t.Context(), ref, data))
	_, err = n.try("eth_sendRawTransactionSync", newSender()(&common.Address{3}, nil)) // the log has another at that position
	n.must(err)

	n.run("history-0")
	if receipt, err := n.try("eth_getTransactionReceipt", unsaved.Hash); err == nil && receipt != "null" { // the node stops soon
		t.Errorf("a transaction that the log does not have gets %s", receipt)
	}
}
