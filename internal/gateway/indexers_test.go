//go:build slow

package gateway_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/lab/known"
)

func TestAStateDiffHasTheNonceThatTheStateHas(t *testing.T) {
	u := newUser(t)
	block := u.send(&common.Address{0xee}, nil).Get("blockNumber").Str
	for _, tx := range u.call("eth_getBlockByNumber", block, true).Get("transactions").Array() {
		from := strings.ToLower(tx.Get("from").Str)
		if number(tx.Get("transactionIndex")) != 0 && common.HexToAddress(from) != u.address {
			continue
		}
		diff := u.call("debug_traceTransaction", tx.Get("hash").Str, object{"tracer": "prestateTracer", "tracerConfig": object{"diffMode": true}})
		u.equal("the nonce of "+from, diff.Get("post."+from+".nonce").Uint(), number(u.call("eth_getTransactionCount", from, block)))
	}
}

func TestAReaderThatPagesByPositionMayBeUpToDate(t *testing.T) {
	u := newUser(t)
	logger := u.deploy(program.New().Op(vm.PUSH0, vm.PUSH0, vm.LOG0))
	next := number(u.send(logger, nil).Get("position")) + 1
	page := object{"address": logger, "fromBlock": object{"position": next}}
	for _, when := range []string{"while its block is open", "once that has ended"} {
		u.equal(when, u.call("eth_getLogs", page).Raw, "[]")
	}
	u.send(logger, nil)
	u.equal("the next page", u.call("eth_getLogs", page).Get("#"), 1)
	u.fails(-32602, "beyond the end of the log", "eth_getLogs", object{"fromBlock": object{"position": next + 1_000_000}})
}

// An indexer reads a counter with its block's number, and follows the logs from the next block on.
func TestASnapshotAtFinalizedIsOfAWholeBlock(t *testing.T) {
	u, writer := newUser(t), newUser(t)
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE).Push(32).Op(vm.MSTORE, vm.NUMBER, vm.PUSH0, vm.MSTORE)
	call := object{"to": u.deploy(code.Return(0, 64))}
	for range 5 {
		for _, tag := range []string{"finalized", "safe"} {
			saved := number(writer.send(call["to"].(*common.Address), nil).Get("blockNumber"))
			snapshot := u.call("eth_call", call, tag).Str
			writer.send(call["to"].(*common.Address), nil)
			block := common.HexToHash(snapshot[:66]).Big().Uint64()
			u.equal("it covers what was saved before", block >= saved, true)
			u.equal("the snapshot at "+tag, snapshot, u.call("eth_call", call, hexutil.Uint64(block)).Str)
		}
	}
}

func TestAFilterGivesTheEventsOfALostReplyAgain(t *testing.T) {
	known.Bug(t, 86).FailsWith("the events of the next poll: got 0")
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	u.send(coin, transfer(1))
	u.call("eth_getFilterChanges", filter) // a proxy drops this one
	u.equal("the events of the next poll", u.call("eth_getFilterChanges", filter).Get("#"), 1)
}

// This is how ethers 5 watches a contract: every 4 s, which is 40 blocks, it asks for the last ten.
func TestAWatcherThatLooksBackTenBlocksMissesNothing(t *testing.T) {
	known.Bug(t, 325).FailsWith("the events that it finds: got 0")
	u := newUser(t)
	coin := u.deployToken()
	block := number(u.send(coin, transfer(1)).Get("blockNumber"))
	for next := block; next <= block+40; next++ {
		u.call("eth_getLogs", object{"address": coin, "fromBlock": hexutil.Uint64(next)}) // which waits for that block's end
	}
	u.equal("the events that it finds", u.call("eth_getLogs", object{"address": coin, "fromBlock": hexutil.Uint64(block + 30)}).Get("#"), 1)
}
