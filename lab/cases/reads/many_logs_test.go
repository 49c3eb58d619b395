//go:build slow

package reads_test

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/testnet"
)

func TestAFilterPagesThroughATransactionWhoseLogsFitInNoReply(t *testing.T) {
	const logs = 5000
	n := start(t, devnet.Config{Shape: smallest})
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 1 << 20 })
	n.Restart("gateway-0")

	c := n.client(0)
	filter := c.Call("eth_newFilter", object{}).Str
	c.Call("eth_sendRawTransaction", testnet.Dev.Sign(testnet.NewKey(), 0, nil, 5_000_000, hostile.Log(logs, 32)))
	for given := uint64(0); given < logs; {
		for _, log := range c.Call("eth_getFilterChanges", filter).Get(`#(transactionIndex!="0x0")#`).Array() {
			if given++; uint64(testnet.Quantity(log.Get("logIndex"))) != given {
				t.Fatalf("event %d is %s", given, log.Raw)
			}
		}
	}
}
