//go:build slow

package reads_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
)

// With so small a limit, a few transactions are to a reply what thousands are by default.
func TestStreamedRepliesEqualWholeOnes(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1, Gateways: 1}})
	ask := func(calls []rpc.BatchElem) (results [][]byte) {
		for i := range calls {
			calls[i].Result = new(json.RawMessage)
		}
		n.Must(n.client(0).RPC.BatchCall(calls))
		for _, call := range calls {
			n.Must(call.Error)
			results = append(results, *call.Result.(*json.RawMessage))
		}
		return results
	}
	sends := make([]rpc.BatchElem, 200)
	for i := range sends {
		sends[i] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{newAccount().Sign(nil, append(hostile.Log(1+i%40, 9), make([]byte, 20*i)...))}}
	}
	var blocks []string
	for _, receipt := range ask(sends) {
		blocks = append(blocks, gjson.GetBytes(receipt, "blockNumber").Str)
	}
	slices.Sort(blocks)
	readAll := func() (results [][]byte) {
		for _, block := range slices.Compact(slices.Clone(blocks)) {
			results = append(results, ask([]rpc.BatchElem{
				{Method: "eth_getBlockReceipts", Args: []any{block}},
				{Method: "trace_block", Args: []any{block}},
				{Method: "eth_getBlockByNumber", Args: []any{block, true}},
				{Method: "eth_getLogs", Args: []any{object{"fromBlock": block, "toBlock": block}}},
				{Method: "debug_traceBlockByNumber", Args: []any{block, object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}}}},
			})...)
		}
		return results
	}
	whole := readAll()
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 60_000 })
	n.Restart("gateway-0")
	for i, streamed := range readAll() {
		if t.Logf("%d bytes", len(whole[i])); !bytes.Equal(streamed, whole[i]) {
			t.Errorf("reply %d:\n got %.300s\nwant %.300s", i, streamed, whole[i])
		}
	}
}
