//go:build slow

package gateway_test

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/hostile"
)

// Many transactions share a block, and none of them is mispredicted.
func TestABlocksLogsAreNumberedInARowHoweverTheyAreRead(t *testing.T) {
	const senders, logsEach = 40, 3
	u := newUser(t)
	emitter := u.create(program.New().ReturnViaCodeCopy(hostile.Log(logsEach, 0)).Bytes())
	query := object{"address": emitter}
	filter, heard := u.call("eth_newFilter", query).Str, make(chan json.RawMessage, senders*logsEach)
	_, err := u.reads.EthSubscribe(t.Context(), heard, "logs", query)
	u.equal("subscribing", err, nil)
	sends := make([]rpc.BatchElem, senders)
	for i := range sends {
		sends[i] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{newUser(t).next(emitter, nil)}, Result: new(json.RawMessage)}
	}
	u.equal("sending", u.sends.BatchCall(sends), nil)

	receipts := map[string]gjson.Result{}
	for _, send := range sends {
		u.equal("the send's error", send.Error, nil)
		receipt := gjson.ParseBytes(*send.Result.(*json.RawMessage))
		hash := receipt.Get("transactionHash").Str
		receipts[hash] = receipt
		u.equal("by hash", u.call("eth_getTransactionReceipt", hash), receipt)
		trace := u.call("debug_traceTransaction", hash, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}})
		u.equal("traced", trace.Get("logs.#.index"), receipt.Get("logs.#.logIndex"))
	}
	logs := u.call("eth_getLogs", object{"address": emitter, "fromBlock": "0x0"})
	u.equal("how many", logs.Get("#"), senders*logsEach)
	u.equal("polled", u.call("eth_getFilterChanges", filter), logs)
	block, next := "", uint64(0)
	for i, log := range logs.Array() {
		receipt := receipts[log.Get("transactionHash").Str]
		u.equal("in the receipt", receipt.Get("logs").Array()[i%logsEach], log)
		u.equal("heard", string(receive(t, heard)), log)
		if log.Get("blockHash").Str != block {
			block, next = log.Get("blockHash").Str, 0
			for _, inBlock := range u.call("eth_getBlockReceipts", block).Array() {
				if sent, isOurs := receipts[inBlock.Get("transactionHash").Str]; isOurs {
					u.equal("among its block's receipts", inBlock, sent)
				}
			}
		}
		next++
		u.equal("the index", number(log.Get("logIndex")), next)
	}
}
