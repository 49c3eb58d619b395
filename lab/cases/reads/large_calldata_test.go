//go:build slow

package reads_test

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// With so small a limit, one transaction is to a reply what hundreds are by default.
func TestABlocksCalldataDoesNotCountAgainstItsReceiptsOrTraces(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 1}})
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 200_000 })
	n.Restart("gateway-0")

	c := n.client(0)
	receipt := c.Call("eth_sendRawTransactionSync", testnet.Dev.Sign(testnet.NewKey(), 0, &emitter, 2_000_000, make([]byte, 120_000)))
	block, hash := receipt.Get("blockNumber").Str, receipt.Get("transactionHash").Str
	listed := c.Call("eth_getBlockByNumber", block, false).Get("transactions").Raw
	if _, err := c.Try("eth_getBlockByNumber", block, true); err == nil {
		t.Fatal("setting up: the limit is not in force")
	}
	receipts, err := c.Try("eth_getBlockReceipts", block)
	if receipts.Get("#.transactionHash").Raw != listed || receipts.Get(`#(transactionHash=="`+hash+`")`).Raw != receipt.Raw {
		t.Errorf("the receipts of %s are %s: %v", listed, receipts.Raw, err)
	}
	traces, err := c.Try("debug_traceBlockByNumber", block, object{"tracer": "4byteTracer"})
	if traces.Get("#.txHash").Raw != listed || traces.Get(`#(txHash=="`+hash+`").result`).Raw != c.Call("debug_traceTransaction", hash, object{"tracer": "4byteTracer"}).Raw {
		t.Errorf("the traces of %s are %s: %v", listed, traces.Raw, err)
	}
}
