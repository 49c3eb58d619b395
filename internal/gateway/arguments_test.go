//go:build slow

package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/gateway/jsonrpc"
)

func TestAnArgumentThatIsNotObeyedIsRefused(t *testing.T) {
	u := newUser(t)
	hash, call := u.send(&u.address, nil).Get("transactionHash").Str, object{"to": u.address}
	refused := func(words, method string, params ...any) {
		t.Helper()
		u.fails(jsonrpc.InvalidParams, words, method, params...)
	}
	for _, method := range []string{"eth_call", "eth_estimateGas"} {
		for _, field := range []string{"gasLimit", "baseFeePerGas", "blobBaseFee", "difficulty"} {
			refused("only the number, the time and prevRandao", method, call, "latest", object{}, object{field: "0x2"})
		}
		refused("only the number, the time and prevRandao", method, call, "latest", object{}, object{"feeRecipient": u.address})
		refused("only the number, the time and prevRandao", method, call, "latest", object{}, object{"beaconRoot": hash})
		refused("unknown field", method, call, "latest", object{}, object{"coinbase": u.address})
	}
	for _, method := range []string{"eth_call", "eth_estimateGas", "eth_createAccessList"} {
		refused("precompile", method, call, "latest", object{common.Address{19: 1}.Hex(): object{"code": "0x00"}})
		refused("unknown field", method, call, "latest", object{u.address.Hex(): object{"storage": object{}}})
		refused("chainId", method, object{"to": u.address, "chainId": "0x1"}, "latest")
		u.fails(jsonrpc.Failed, "not supported", method, object{"to": u.address, "blobVersionedHashes": []any{hash}}, "latest")
	}
	refused("only the number, the time and prevRandao", "debug_traceCall", call, "latest", object{"blockOverrides": object{"beaconRoot": hash}})
	refused("rules", "debug_traceCall", call, "latest", object{"overrides": object{}})
	refused("needs a block", "debug_traceCall", call, "pending", object{"txIndex": "0x0"})
	refused("only debug_traceCall", "debug_traceTransaction", hash, object{"blockOverrides": object{"time": "0x1"}})
	refused("only debug_traceCall", "debug_traceBlockByNumber", "latest", object{"txIndex": "0x0"})
	refused("duration", "debug_traceTransaction", hash, object{"timeout": "soon"})
	u.fails(jsonrpc.LimitExceeded, "execution timeout", "debug_traceTransaction", hash, object{"timeout": "1ns"})
	refused("has no maxFeePerGas", "eth_fillTransaction", object{"to": u.address, "type": "0x0", "maxFeePerGas": "0x1"})
	refused("has no accessList", "eth_fillTransaction", object{"to": u.address, "type": "0x0", "accessList": []object{{"address": u.address, "storageKeys": []any{}}}})
	refused("block range", "eth_newFilter", object{"fromBlock": "0x2", "toBlock": "0x1"})
	refused("non-string address", "eth_getLogs", object{"address": []any{u.address, nil}})
	u.call("eth_getLogs", object{"address": nil, "topics": []any{[]any{hash, nil}}})
	u.fails(jsonrpc.Failed, "intrinsic gas", "eth_call", object{"to": u.address, "gas": "0x0"})
	u.equal("an estimate without a bound", u.call("eth_estimateGas", object{"to": u.address, "gas": "0x0"}), "0x5208")
	refused("too many arguments", "eth_subscribe", "newHeads", object{"includeTransactions": true})
	refused("percentile", "eth_feeHistory", "0x1", "latest", []int{101})

	given := []object{{"address": common.Address{7}, "storageKeys": []any{hash}}}
	u.equal("the list that was given", u.call("eth_createAccessList", object{"to": u.address, "accessList": given}).Get("accessList.0.storageKeys.0"), hash)
	u.equal("the price", u.call("eth_fillTransaction", object{"to": u.address, "type": "0x2", "gasPrice": "0x5"}).Get("tx.maxFeePerGas"), "0x5")
}

func TestACallIsTracedBeforeTheTransactionThatItNames(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	call := object{"to": coin, "input": hexutil.Bytes(token.Call("balanceOf", common.Address{1}))}
	balance := number(u.call("eth_call", call))
	receipt := u.send(coin, transfer(5))
	block := receipt.Get("blockNumber").Str
	before := u.call("debug_traceCall", call, block, object{"tracer": "callTracer", "txIndex": receipt.Get("transactionIndex").Str})
	u.equal("the balance before", number(before.Get("output")), balance)
	u.equal("the balance after the block", number(u.call("debug_traceCall", call, block, object{"tracer": "callTracer"}).Get("output")), balance+5)
	u.fails(jsonrpc.Failed, "out of range", "debug_traceCall", call, block, object{"txIndex": u.call("eth_getBlockTransactionCountByNumber", block).Str})
}

func TestASenderThatIsGivenCodeCreatesAtItsTrueNonce(t *testing.T) {
	u := newUser(t)
	for range 3 {
		u.send(&common.Address{1}, nil)
	}
	overrides := object{u.address.Hex(): object{"code": "0x5f5f5ff05f5260205ff3"}} // creates a contract, and returns its address
	// A call that it sends itself raises its nonce first.
	for nonce, from := range map[uint64]common.Address{3: {2}, 4: u.address} {
		call, want := object{"from": from, "to": u.address}, common.BytesToHash(crypto.CreateAddress(u.address, nonce).Bytes()).Hex()
		what := fmt.Sprint("the contract of nonce ", nonce)
		u.equal(what, u.call("eth_call", call, "latest", overrides), want)
		u.equal(what, u.call("debug_traceCall", call, "latest", object{"tracer": "callTracer", "stateOverrides": overrides}).Get("output"), want)
		u.equal(what, u.call("eth_simulateV1", simulated(object{"stateOverrides": overrides, "calls": []object{call}})).Get("0.calls.0.returnData"), want)
		state := u.call("debug_traceCall", call, "latest", object{"tracer": "prestateTracer", "stateOverrides": overrides})
		u.equal("the nonce before", state.Get(hexutil.Encode(u.address[:])+".nonce"), 3)
	}
}

// The last block of a second is the latest for a tenth of the time.
func TestACallAtLatestSeesOneBlock(t *testing.T) {
	u, clock := newUser(t), common.Address{0xc1}
	overrides := object{clock.Hex(): object{"code": "0x435f524260205260405ff3"}} // returns NUMBER and TIMESTAMP
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
		output := common.FromHex(u.call("eth_call", object{"to": clock}, "latest", overrides).Str)
		block := u.call("eth_getBlockByNumber", (*hexutil.Big)(common.BytesToHash(output[:32]).Big()), false)
		u.equal("the time", common.BytesToHash(output[32:]).Big(), number(block.Get("timestamp")))
	}
}

func TestARangeWithAnUnknownHashAndAnEmptyPositionAreRefused(t *testing.T) {
	u := newUser(t)
	known := u.send(&u.address, nil).Get("blockHash").Str
	for _, end := range []string{"fromBlock", "toBlock", "blockHash"} {
		unknown := object{end: common.Hash{1}}
		u.fails(jsonrpc.Failed, "header not found", "eth_getLogs", unknown)
		u.fails(jsonrpc.Failed, "header not found", "eth_newFilter", unknown)
		u.fails(jsonrpc.Failed, "header not found", "eth_subscribe", "logs", unknown)
	}
	u.call("eth_getLogs", object{"fromBlock": known})
	u.call("eth_uninstallFilter", u.call("eth_newFilter", object{"fromBlock": known}).Str)
	u.fails(jsonrpc.InvalidParams, "empty", "eth_getCode", u.address, object{"position": ""})
	u.fails(jsonrpc.InvalidParams, "empty", "weft_digests", "")
}
