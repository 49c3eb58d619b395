//go:build slow

package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/lab/hostile"
)

func lower(a common.Address) string { return strings.ToLower(a.Hex()) }

// Its trace has 80 MB, and it costs less than 200,000 gas.
func TestOneLargeTraceHidesNoFrameOfItsBlock(t *testing.T) {
	u := newUser(t)
	const calls, inputBytes = 400, 100_000
	receipt := u.succeed(nil, hostile.Call(common.Address{1}, calls, inputBytes))
	hash, block, input := receipt.Get("transactionHash").Str, receipt.Get("blockNumber").Str, "0x"+strings.Repeat("00", inputBytes)

	// A WebSocket has no streams, so these must leave out the rest before they keep it.
	u.equal("the creation", u.call("trace_filter", object{"fromBlock": block, "toBlock": block, "toAddress": []any{receipt.Get("contractAddress").Str}}).Get("#.subtraces"), fmt.Sprint([]int{calls}))
	ofCalls := object{"fromBlock": block, "toBlock": block, "fromAddress": []any{receipt.Get("contractAddress").Str}, "after": calls - 3, "count": 2}
	page := u.call("trace_filter", ofCalls)
	u.equal("a page", page.Get("#.traceAddress.0"), fmt.Sprintf("[%d,%d]", calls-3, calls-2))
	u.equal("its input", page.Get("1.action.input").Str == input, true)
	u.equal("the operations", u.call("ots_getInternalOperations", hash).Raw, "[]")
	u.fails(jsonrpc.LimitExceeded, "too large", "trace_block", block)

	frames := u.overHTTP().call("trace_transaction", hash)
	for i, frame := range frames.Array()[1:] {
		u.equal("a frame's address", frame.Get("traceAddress"), fmt.Sprint([]int{i}))
		u.equal("its input", frame.Get("action.input").Str == input, true)
	}
	u.equal("the frames", frames.Get("#"), 1+calls)
	all := frames.Raw[1 : len(frames.Raw)-1]
	ofBlock := u.call("trace_block", block).Raw
	u.equal("the block has them", strings.Contains(ofBlock, all), true)
	u.equal("so has a filter of all", u.call("trace_filter", object{"fromBlock": block, "toBlock": block}).Raw == ofBlock, true)
	ofCalls["after"], ofCalls["count"] = 1, nil
	u.equal("a filter of the calls", u.call("trace_filter", ofCalls).Get("[#,0.traceAddress]"), fmt.Sprintf("[%d,[1]]", calls-1))
	u.equal("Otterscan's frames", u.call("ots_traceTransaction", hash).Get("#"), 1+calls)
}

func TestFramesAreThoseOfTheirFormats(t *testing.T) {
	u, identity := newUser(t), common.Address{19: 4}
	calls := program.New().StaticCall(nil, identity, 0, 0, 0, 0).Call(nil, identity, 1, 0, 0, 0, 0).StaticCall(nil, common.Address{1}, 0, 0, 0, 0)
	hash := u.send(nil, calls.Op(vm.PUSH0, vm.PUSH0, vm.REVERT).Bytes()).Get("transactionHash").Str
	failed := lower(crypto.CreateAddress(u.address, 0))

	frames := u.call("trace_transaction", hash)
	u.equal("a reverted creation", frames.Get("0.[error,result.address,result.code,subtraces]"), `["Reverted","`+failed+`","0x",2]`)
	u.equal("only a precompile that is paid", frames.Get("[1.action.to,2.traceAddress,#]"), `["`+lower(identity)+`",[1],3]`)
	u.equal("Otterscan's", u.call("ots_traceTransaction", hash).Get("#.to"), `["`+failed+`","`+lower(common.Address{1})+`"]`)

	block := frames.Get("0.blockNumber").Uint()
	filter := object{"fromBlock": block, "toBlock": block, "fromAddress": []any{u.address}, "toAddress": nil, "mode": nil, "after": nil, "count": nil}
	u.equal("a filter with nulls", u.call("trace_filter", filter).Get("#"), 1)
	u.fails(jsonrpc.InvalidParams, `"address"`, "trace_filter", object{"fromBlock": block, "address": []any{u.address}})
	u.fails(jsonrpc.InvalidParams, "empty", "trace_filter", object{"fromBlock": block, "count": ""})
	u.fails(jsonrpc.InvalidParams, "empty", "ots_getTransactionBySenderAndNonce", u.address, "")
}
