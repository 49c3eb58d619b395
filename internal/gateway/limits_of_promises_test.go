//go:build slow

package gateway_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/known"
)

// blockOfATransfer returns a block that has a user's transaction behind its opening one, and that block's receipts.
func blockOfATransfer(u *user) (block gjson.Result, receipts []gjson.Result) {
	at := u.send(&common.Address{0xee}, nil).Get("blockNumber").Str
	return u.call("eth_getBlockByNumber", at, false), u.call("eth_getBlockReceipts", at).Array()
}

func gasOf(receipts []gjson.Result) (sum uint64) {
	for _, receipt := range receipts {
		sum += number(receipt.Get("gasUsed"))
	}
	return sum
}

func TestABlocksTotalOfGasIsTheSumOfItsReceipts(t *testing.T) {
	u := newUser(t)
	block, receipts := blockOfATransfer(u)
	u.equal("it has a transfer's gas", gasOf(receipts) >= 21_000, true)
	u.equal("totalGasUsed", number(block.Get("totalGasUsed")), gasOf(receipts))
}

func TestAHeaderAndItsLastReceiptHaveTheBlocksGas(t *testing.T) {
	known.Bug(t, 532).FailsWith("the header's gasUsed: got 0")
	u := newUser(t)
	block, receipts := blockOfATransfer(u)
	u.equal("the header's gasUsed", number(block.Get("gasUsed")), gasOf(receipts))
	u.equal("the last cumulativeGasUsed", number(receipts[len(receipts)-1].Get("cumulativeGasUsed")), gasOf(receipts))
}

// This is the way out of bug 325 that the manual gives. The watcher asks as seldom as ethers 5 does.
func TestAWatcherThatGoesOnFromItsLastBlockGetsEachEventOnce(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	next := number(u.send(&common.Address{0xee}, nil).Get("blockNumber"))
	for range 2 {
		sent := u.send(coin, transfer(1))
		for block := next; block <= next+40; block++ {
			u.call("eth_getLogs", object{"address": coin, "fromBlock": hexutil.Uint64(block)}) // which waits for that block's end
		}
		last := number(u.call("eth_blockNumber"))
		events := u.call("eth_getLogs", object{"address": coin, "fromBlock": hexutil.Uint64(next), "toBlock": hexutil.Uint64(last)})
		var transfers []string
		for _, event := range events.Array() {
			transfers = append(transfers, event.Get("transactionHash").Str)
		}
		u.equal("the events since its last poll", transfers, []string{sent.Get("transactionHash").Str})
		next = last + 1
	}
}
