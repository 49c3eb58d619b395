//go:build slow

package reads_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/testnet"
)

const logsEach = 2000 // of a transaction that is not heavy

// fillBlock sends bursts of transactions until a block has more than least logs, and most at most. It returns that block, and how many it has.
func (c *client) fillBlock(least, most int) (block string, logs int) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		sends := make([]rpc.BatchElem, most/logsEach)
		for i := range sends {
			sends[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{newAccount().Sign(nil, hostile.Log(logsEach, 0))}, Result: new(string)}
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
	block, logs := c.fillBlock(limits.Events, 2*limits.Events)
	if found, err := c.Try("eth_getLogs", object{"fromBlock": block, "toBlock": block}); found.Get("#").Int() != int64(1+logs) {
		t.Errorf("the block has its opening log and %d more, and its client got %d: %v", logs, found.Get("#").Int(), err)
	}
}

func TestEveryBlockFitsInAReply(t *testing.T) {
	c := start(t, devnet.Config{Shape: smallest}).client(0)
	block, logs := c.fillBlock(140_000, 400_000)
	for method, argument := range map[string]any{"eth_getBlockReceipts": block, "eth_getLogs": object{"fromBlock": block, "toBlock": block}} {
		began := time.Now()
		found, err := c.Try(method, argument)
		if t.Logf("%s: %d bytes in %v", method, len(found.Raw), time.Since(began)); strings.Count(found.Raw, "logIndex") != 1+logs {
			t.Errorf("%s of a block with %d logs: %v", method, logs, err)
		}
	}
}
