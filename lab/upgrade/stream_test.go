//go:build slow

package upgrade

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/testnet"
)

// expectAStream follows the whole log, and compares it with the blocks' receipts.
func (n *resumed) expectAStream() {
	const fields = "[transactionHash,position,blockHash,status,gasUsed,logs.#.[address,logIndex,topics,data]]"
	var want []string
	for block, last := uint64(1), testnet.Quantity(n.client.Call("eth_blockNumber")); block <= last; block++ {
		for _, receipt := range n.client.Call("eth_getBlockReceipts", hexutil.Uint64(block)).Array() {
			if receipt.Get("from").Str != hexutil.Encode(entry.SystemAddress[:]) {
				want = append(want, receipt.Get(fields).Raw)
			}
		}
	}
	streamed := make(chan string, 2*len(want))
	socket := testnet.NewSocket(n.client.WebSocket(), func(message json.RawMessage) {
		for _, tx := range gjson.GetBytes(message, "transactions").Array() {
			streamed <- tx.Get(fields).Raw
		}
	})
	defer socket.Close()
	_, err := socket.Call("eth_subscribe", "transactions", testnet.Object{"after": 0})
	n.Must(err)
	n.Until("the stream has every transaction", func() bool { return len(streamed) >= len(want) })
	for _, receipt := range want {
		if got := <-streamed; got != receipt {
			n.T.Fatalf("the stream has %.500s, where the blocks have %.500s", got, receipt)
		}
	}
}
