//go:build slow

package reads_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/testnet"
)

const logsEach = 2000 // of a transaction that is not heavy

// fillBlock sends bursts of transactions until a block has more than least logs, and most at most. Each log has so many bytes.
// It returns that block, and how many it has.
func (c *client) fillBlock(least, most, bytes int) (block string, logs int) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		sends := make([]rpc.BatchElem, most/logsEach)
		for i := range sends {
			sender := newAccount()
			sender.Gas += uint64(logsEach * 8 * bytes)
			sends[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{sender.Sign(nil, hostile.Log(logsEach, bytes))}, Result: new(string)}
		}
		first := testnet.Quantity(c.Call("eth_getBlockByNumber", "pending", false).Get("number"))
		if err := c.RPC.BatchCall(sends); err != nil {
			c.T.Fatal(err)
		}
		for n, last := first+1, testnet.Quantity(c.Call("eth_blockNumber")); n <= last; n++ {
			block = rpc.BlockNumber(n).String()
			if logs = logsEach * (int(testnet.Quantity(c.Call("eth_getBlockTransactionCountByNumber", block))) - 1); logs > least && logs <= most {
				return block, logs
			}
		}
	}
	c.T.Skip("this machine is too busy to fill a block")
	return "", 0
}

// A block is the least that Ethereum's tools can ask for.
func TestOneBlocksLogsAreNotBoundAsARangesAre(t *testing.T) {
	c := start(t, devnet.Config{Shape: smallest}).client(0)
	block, logs := c.fillBlock(limits.Events, 2*limits.Events, 0)
	if found, err := c.Try("eth_getLogs", object{"fromBlock": block, "toBlock": block}); found.Get("#").Int() != int64(1+logs) {
		t.Errorf("the block has its opening log and %d more, and its client got %d: %v", logs, found.Get("#").Int(), err)
	}
}

func TestEveryBlockFitsInAReply(t *testing.T) {
	known.Bug(t, 91).MayFailWith("response too large")
	c := start(t, devnet.Config{Shape: smallest}).client(0)
	block, logs := c.fillBlock(36_000, 100_000, 768)
	if _, err := c.Try("eth_getBlockReceipts", block); err != nil {
		t.Errorf("a block with %d logs: %v", logs, err)
	}
}
