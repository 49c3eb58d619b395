//go:build slow

package reads_test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/testnet"
)

const logsEach = 2000 // of a transaction that is not heavy

// fillBlock sends bursts of transactions until a block has more than least logs, and most at most.
// It returns that block, and how many it has.
func (c *client) fillBlock(least, most int) (block string, logs int) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		sends := make([]rpc.BatchElem, most/logsEach)
		for i := range sends {
			sender := newAccount()
			sends[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{sender.Sign(nil, hostile.Log(logsEach, 0))}, Result: new(string)}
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

// sendTogether has a new account run each code, in one batch. It returns the blocks that they are in, with how many each has.
func (c *client) sendTogether(codes ...[]byte) map[string]int {
	var sends []rpc.BatchElem
	for _, code := range codes {
		sends = append(sends, rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{testnet.Dev.Sign(testnet.NewKey(), 0, nil, limits.TxGas, code)}, Result: new(string)})
	}
	if err := c.RPC.BatchCall(sends); err != nil {
		c.T.Fatal(err)
	}
	blocks := map[string]int{}
	for _, send := range sends {
		var block string
		if !testnet.Within(3*time.Minute, func() bool { // a busy machine may have refused it
			_, _ = c.Try(send.Method, send.Args...) // mostly it is already known
			tx, _ := c.Try("eth_getTransactionByHash", crypto.Keccak256Hash(send.Args[0].(hexutil.Bytes)))
			block = tx.Get("blockNumber").Str
			return block != ""
		}) {
			c.T.Fatal("setting up: a transaction has not run")
		}
		blocks[block]++
	}
	return blocks
}

// socketClient returns one whose replies are never streamed.
func (n *network) socketClient() *client {
	c := n.client(0)
	var err error
	c.RPC, err = rpc.DialOptions(n.T.Context(), "ws"+strings.TrimPrefix(n.URLs()[0], "http"), rpc.WithWebsocketMessageSizeLimit(0))
	n.Must(err)
	n.T.Cleanup(c.RPC.Close)
	return c
}

// Each burst has over 150 MB of logs as JSON.
func TestEveryBlockFitsInAReply(t *testing.T) {
	c := start(t, devnet.Config{Shape: smallest}).socketClient()
	for _, code := range [][]byte{hostile.Log(logsEach, 768), hostile.Log(15, 128<<10)} {
		for block, count := range c.sendTogether(slices.Repeat([][]byte{code}, 50)...) {
			if receipts, err := c.Try("eth_getBlockReceipts", block); len(receipts.Get(`#(status=="0x1")#`).Array()) <= count {
				t.Errorf("a block with %d of them: %v", count, err)
			}
		}
	}
}

func TestLongRevertReasonsMakeWayForABlocksLogs(t *testing.T) {
	n := start(t, devnet.Config{Shape: smallest})
	var blocks map[string]int
	for c := n.client(0); len(blocks) != 1; {
		blocks = c.sendTogether(hostile.Revert(50_000), hostile.Log(1, 80_000))
	}
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 250_000 })
	n.Restart("gateway-0")
	for block := range blocks {
		if receipts, err := n.client(0).Try("eth_getBlockReceipts", block); len(receipts.Get("#.omittedRevertReasonBytes").Array()) != 1 {
			t.Errorf("got %.200s and %v", receipts.Raw, err)
		}
	}
}

// The block stands for one from before the bound on blocks, which may be larger than any reply.
func TestABlockThatFitsInNoReplyIsStreamed(t *testing.T) {
	n := start(t, devnet.Config{Shape: smallest})
	block, logs := n.client(0).fillBlock(limits.Events, 2*limits.Events)
	n.EditFile(func(file *cluster.File) { file.Limits.ReplyBytes = 4 << 20 })
	n.Restart("gateway-0")
	for method, argument := range map[string]any{"eth_getBlockReceipts": block, "eth_getLogs": object{"fromBlock": block, "toBlock": block}} {
		if found, err := n.client(0).Try(method, argument); strings.Count(found.Raw, "logIndex") != 1+logs {
			t.Errorf("%s of a block with %d logs: %v", method, logs, err)
		}
		if _, err := n.socketClient().Try(method, argument); err == nil {
			t.Errorf("the result of %s needed no stream", method)
		}
	}
}

// Subsquid asks for up to ten blocks' receipts in one batch.
func TestTheReceiptsOfSeveralBlocksFitInAReply(t *testing.T) {
	start(t, devnet.Config{Shape: smallest}).client(0).readFullBlocksTogether()
}

func TestTheReceiptsOfSeveralBlocksFitInAReplyOnAWebSocket(t *testing.T) {
	known.Bug(t, 91).FailsWith("response too large")
	start(t, devnet.Config{Shape: smallest}).socketClient().readFullBlocksTogether()
}

func (c *client) readFullBlocksTogether() {
	var batch []rpc.BatchElem
	for range 5 {
		for block := range c.sendTogether(hostile.Log(38_000, 0)) {
			batch = append(batch, rpc.BatchElem{Method: "eth_getBlockReceipts", Args: []any{block}, Result: new(json.RawMessage)})
		}
	}
	err := c.RPC.BatchCall(batch)
	for _, call := range batch {
		err = errors.Join(err, call.Error)
	}
	if err != nil {
		c.T.Error(err)
	}
}
