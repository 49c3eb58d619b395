//go:build slow

package reads_test

import (
<<<<<<< HEAD
	"encoding/json"
	"errors"
	"slices"
||||||| d9dab741
=======
	"strings"
>>>>>>> faster
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/hostile"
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

// Each burst has over 150 MB of logs as JSON.
func TestEveryBlockFitsInAReply(t *testing.T) {
	c := start(t, devnet.Config{Shape: smallest}).client(0)
<<<<<<< HEAD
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

// Subsquid asks for up to ten blocks' receipts in one batch.
func TestTheReceiptsOfSeveralBlocksFitInAReply(t *testing.T) {
	known.Bug(t, 91).MayFailWith("response too large")
	c := start(t, devnet.Config{Shape: smallest}).client(0)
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
		t.Error(err)
||||||| d9dab741
	block, logs := c.fillBlock(140_000, 1_000_000)
	if _, err := c.Try("eth_getBlockReceipts", block); err != nil {
		t.Errorf("a block with %d logs: %v", logs, err)
=======
	block, logs := c.fillBlock(140_000, 400_000)
	for method, argument := range map[string]any{"eth_getBlockReceipts": block, "eth_getLogs": object{"fromBlock": block, "toBlock": block}} {
		began := time.Now()
		found, err := c.Try(method, argument)
		if t.Logf("%s: %d bytes in %v", method, len(found.Raw), time.Since(began)); strings.Count(found.Raw, "logIndex") != 1+logs {
			t.Errorf("%s of a block with %d logs: %v", method, logs, err)
		}
>>>>>>> faster
	}
}
