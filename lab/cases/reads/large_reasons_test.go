//go:build slow

package reads_test

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// With so small a limit, one reason is to a reply what hundreds are by default.
func TestLongRevertReasonsLeaveABlockItsReceipts(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 1}})
	c, sizes := n.client(0), []int{1024, 50_000, 150_000}
	var receipts []gjson.Result
	for _, size := range sizes {
		receipt := c.Call("eth_sendRawTransactionSync", testnet.Dev.Sign(testnet.NewKey(), 0, nil, 2_000_000, program.New().Push(size).Push(0).Op(vm.REVERT).Bytes()))
		c.Call("eth_getBlockByNumber", receipt.Get("blockNumber").Str, false) // waits for its end
		receipts = append(receipts, receipt)
	}
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 250_000 })
	n.Restart("gateway-0")
	c = n.client(0)

	// check reports whether a block's receipts have the whole of one. If not, they must say what they lack.
	check := func(i int, all gjson.Result, err error) (isWhole bool) {
		t.Helper()
		got := all.Get(`#(transactionHash=="` + receipts[i].Get("transactionHash").Str + `")`)
		isWhole = got.Raw == receipts[i].Raw
		if err != nil || !isWhole && (got.Get("status").Str != "0x0" || got.Get("revertReason").Exists() || testnet.Quantity(got.Get("omittedRevertReasonBytes")) != uint64(sizes[i])) {
			t.Fatalf("a reason of %d bytes: got %.600s and %v", sizes[i], got.Raw, err)
		}
		return isWhole
	}
	for i, receipt := range receipts {
		if all, err := c.Try("eth_getBlockReceipts", receipt.Get("blockNumber").Str); check(i, all, err) != (i < 2) {
			t.Errorf("a reason of %d bytes: %.600s", sizes[i], all.Raw)
		}
	}
	batch := make([]rpc.BatchElem, 5) // as Subsquid asks
	for i := range batch {
		batch[i] = rpc.BatchElem{Method: "eth_getBlockReceipts", Args: []any{receipts[1].Get("blockNumber").Str}, Result: new(json.RawMessage)}
	}
	n.Must(c.RPC.BatchCall(batch))
	for _, call := range batch {
		check(1, gjson.ParseBytes(*call.Result.(*json.RawMessage)), call.Error)
	}
}
