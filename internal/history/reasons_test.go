package history_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestALongReasonOutlastsTheRetention(t *testing.T) {
	if clocktest.Run(t, TestALongReasonOutlastsTheRetention) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	// The contract reverts with 64 KiB, which begin with its caller.
	deployed := n.send(newSender()(nil, common.FromHex("68335f52620100005ffd5f5260096017f3")))
	contract := common.HexToAddress(deployed.Get("contractAddress").Str)
	receipt := n.send(newSender()(&contract, nil))
	if reason := hexutil.MustDecode(receipt.Get("revertReason").Str); len(reason) != 64<<10 || common.BytesToAddress(reason[:32]) != common.HexToAddress(receipt.Get("from").Str) {
		t.Fatalf("the reason has %d bytes, and begins with %x", len(reason), reason[:32])
	}
	n.remember("eth_getBlockReceipts", receipt.Get("blockNumber").Str)
	n.awaitPruning(receipt)
	n.askAgain()
	listed := n.remember("weft_getTransactionsByAddress", contract, uint64(positionOf(receipt)+1))
	if listed.Get("receipts.0.revertReason").Str != receipt.Get("revertReason").Str {
		t.Errorf("the contract's list lacks the reason: %.500s", listed.Raw)
	}
}
