//go:build slow

package gateway_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/hostile"
)

// overHTTP has the user read over HTTP, where replies can be streamed.
func (u *user) overHTTP() *user {
	u.reads, _ = rpc.Dial(network().URLs()[1])
	return u
}

func TestRawEncodingsAreGoEthereums(t *testing.T) {
	u := newUser(t)
	raw := u.next(u.deployToken(), transfer(1))
	receipt := u.call("eth_sendRawTransactionSync", raw)
	hash, at, index := receipt.Get("blockHash").Str, receipt.Get("blockNumber").Str, receipt.Get("transactionIndex")

	u.equal("the header's hash", crypto.Keccak256Hash(common.FromHex(u.call("debug_getRawHeader", at).Str)), hash)
	var header types.Header
	u.equal("the header", json.Unmarshal([]byte(u.call("eth_getHeaderByNumber", at).Raw), &header), nil)
	u.equal("its hash", header.Hash(), u.call("eth_getHeaderByHash", hash).Get("hash"))
	var block types.Block
	u.equal("the block", rlp.DecodeBytes(common.FromHex(u.call("debug_getRawBlock", hash).Str), &block), nil)
	u.equal("its hash", block.Hash(), hash)
	u.equal("its transaction", block.Transactions()[number(index)].Hash(), receipt.Get("transactionHash"))
	u.equal("the bytes", u.call("debug_getRawTransaction", receipt.Get("transactionHash").Str), raw)
	u.equal("by index", u.call("eth_getRawTransactionByBlockHashAndIndex", hash, index.Str), raw)
	var parsed types.Receipt
	u.equal("the receipt", json.Unmarshal([]byte(receipt.Raw), &parsed), nil)
	encoded, _ := parsed.MarshalBinary()
	u.equal("its bytes", u.call("debug_getRawReceipts", at).Array()[number(index)], hexutil.Bytes(encoded))

	for _, method := range []string{"debug_getRawHeader", "debug_getRawBlock", "debug_getRawReceipts", "debug_getRawTransaction", "eth_getHeaderByHash"} {
		u.equal(method+" of nothing", u.call(method, common.Hash{1}).Raw, "null")
	}
	config := u.call("eth_config").Get("[current.chainId,current.precompiles.P256VERIFY,current.blobSchedule.max,current.systemContracts,next]")
	u.equal("the configuration", config, `["0x7a69","0x0000000000000000000000000000000000000100",0,{},null]`)
}

func TestManySlotsAreReadAtOnce(t *testing.T) {
	u, slots := newUser(t), object{}
	for range 4 {
		slots[u.create(program.New().Sstore(1, 7).Sstore(255, 9).Bytes()).Hex()] = firstSlots(256)
	}
	values := u.call("eth_getStorageValues", slots).Map()
	for address := range slots {
		u.equal("the values", values[strings.ToLower(address)].Get("[#,0,1,255]"), fmt.Sprintf(`[256,"%v","%v","%v"]`, common.Hash{}, common.Hash{31: 7}, common.Hash{31: 9}))
	}
	u.equal("at the genesis", strings.Contains(u.call("eth_getStorageValues", slots, "earliest").Raw, common.Hash{31: 7}.Hex()), false)
	u.fails(-38026, "too many slots", "eth_getStorageValues", object{u.address.Hex(): firstSlots(1025)})
	u.fails(jsonrpc.InvalidParams, "empty request", "eth_getStorageValues", object{})
}

func firstSlots(n int64) (slots []common.Hash) {
	for i := range n {
		slots = append(slots, common.BigToHash(big.NewInt(i)))
	}
	return slots
}

func TestABundlersTracers(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	hash := u.send(coin, transfer(1)).Get("transactionHash").Str
	call, erc7562 := object{"from": u.address, "to": coin, "data": hexutil.Bytes(transfer(1))}, object{"tracer": "erc7562Tracer"}
	trace := u.call("debug_traceTransaction", hash, erc7562)
	stores := trace.Get("usedOpcodes.0x55")
	u.equal("it has stores and hashed bytes", stores.Int() > 0 && trace.Get("keccak.#").Int() > 0, true)
	script := object{"tracer": `{n: 0, fault() {}, step(log) { this.n += log.op.toString() == "SSTORE" }, result(ctx, db) { return [this.n, db.getNonce(toAddress("` + u.address.Hex() + `"))] }}`}
	u.equal("a script's trace", u.call("debug_traceTransaction", hash, script), fmt.Sprintf("[%v,2]", stores))
	u.equal("of a call", u.call("debug_traceCall", call, "latest", script), fmt.Sprintf("[%v,3]", stores))
	u.equal("of a stranger's call", u.call("debug_traceCall", object{"to": common.Address{1}}, "latest", script), "[0,2]")

	u.equal("an opcode without operands", u.call("debug_traceCall", object{"data": hexutil.Bytes{byte(vm.SLOAD)}}, "latest", erc7562).Get("error"), "stack underflow (0 <=> 1)")
	hasher := program.New()
	_, again := hasher.Jumpdest()
	hasher.Op(vm.GAS, vm.PUSH0, vm.MSTORE).Push(1<<20).Op(vm.PUSH0, vm.KECCAK256, vm.POP).Jump(again)
	u.fails(jsonrpc.LimitExceeded, "trace too large", "debug_traceCall", object{"data": hexutil.Bytes(hasher.Bytes()), "gas": "0x600000"}, "latest", erc7562)
	u.fails(jsonrpc.InvalidParams, "stackTopItemsSize", "debug_traceCall", call, "latest", object{"tracer": "erc7562Tracer", "tracerConfig": object{"stackTopItemsSize": -1}})
	u.fails(jsonrpc.LimitExceeded, "execution timeout", "debug_traceCall", call, "latest", object{"tracer": "{fault() {}, result() { for (;;); }}", "timeout": "100ms"})
	u.fails(jsonrpc.Failed, "SyntaxError", "debug_traceCall", call, "latest", object{"tracer": "{"})
	u.fails(jsonrpc.InvalidParams, "unknown tracer", "debug_traceCall", call, "latest", object{"tracer": "new Uint8Array(1e9)"})
}

func TestCallsApplyAuthorizations(t *testing.T) {
	u := newUser(t)
	answers7 := u.create(program.New().ReturnData(program.New().ReturnData([]byte{7}).Bytes()).Bytes())
	callWith := func(from common.Address, nonce uint64) object {
		signed, _ := types.SignSetCode(u.key, types.SetCodeAuthorization{Address: *answers7, Nonce: nonce})
		return object{"from": from, "to": u.address, "authorizationList": []any{signed}}
	}
	u.equal("its own", u.call("eth_call", callWith(u.address, 2)), "0x07")
	u.equal("sponsored", u.call("eth_call", callWith(common.Address{1}, 1)), "0x07")
	u.equal("with another nonce", u.call("eth_call", callWith(common.Address{1}, 2)), "0x")
	u.equal("by an override", u.call("eth_call", object{"to": u.address}, "latest", object{u.address.Hex(): object{"code": hexutil.Bytes(types.AddressToDelegation(*answers7))}}), "0x07")
	calls := []object{callWith(u.address, 2), {"from": u.address, "to": u.address}}
	block := u.call("eth_simulateV1", object{"blockStateCalls": []object{{"calls": calls}}, "returnFullTransactions": true}).Get("0")
	u.equal("a simulation", block.Get("[calls.#.returnData,transactions.#.nonce,transactions.#.type]"), `[["0x07","0x07"],["0x1","0x3"],["0x4","0x2"]]`)
	creation := callWith(u.address, 2)
	delete(creation, "to")
	u.fails(jsonrpc.Failed, "cannot be used to create", "eth_estimateGas", creation)
}

func TestALargeCallTraceIsStreamed(t *testing.T) {
	u := newUser(t).overHTTP()
	receipt := u.succeed(nil, hostile.Call(common.Address{1}, 90, 100_000))
	hash, config := receipt.Get("transactionHash").Str, object{"tracer": "callTracer"}
	trace := u.call("debug_traceTransaction", hash, config)
	u.equal("the calls", trace.Get("calls.#"), 90)
	u.equal("the last input", trace.Get("calls.89.input").Str == "0x"+strings.Repeat("00", 100_000), true)
	ofBlock := u.call("debug_traceBlockByNumber", receipt.Get("blockNumber").Str, config).Get(`#(txHash=="` + hash + `").result`)
	u.equal("the block has the same", ofBlock.Raw == trace.Raw, true)
}

// The wallet's code logs whether it has 400,000 gas, and beside that the gas itself. So only runs with a tracer can judge an amount.
func TestAnEstimateCoversAChoiceInTheCodeThatTheCallDelegatesTo(t *testing.T) {
	u, wallet := newUser(t), newUser(t)
	flag := program.New().Op(vm.GAS).Push(400_000).Op(vm.SUB).Push(255).Op(vm.SHR)
	chooser := u.deploy(flag.Op(vm.GAS).Push(8).Op(vm.SHL, vm.OR, vm.PUSH0, vm.PUSH0, vm.LOG1))
	signed, _ := types.SignSetCode(wallet.key, types.SetCodeAuthorization{Address: *chooser})
	gas := number(u.call("eth_estimateGas", object{"from": u.address, "to": wallet.address, "authorizationList": []any{signed}}))
	fields := &types.SetCodeTx{Nonce: u.nonce, To: wallet.address, Gas: gas, AuthList: []types.SetCodeAuthorization{signed}}
	raw, _ := types.MustSignNewTx(u.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	if word := number(u.call("eth_sendRawTransactionSync", hexutil.Bytes(raw)).Get("logs.0.topics.0")); word&0xff != 1 || gas > 500_000 {
		t.Errorf("with the estimate of %d it logged %x", gas, word)
	}
}

// Otterscan asks next for what follows the newest block that it has.
func TestASearchOfAnAddressEndsWithAWholeBlock(t *testing.T) {
	u, writer := newUser(t), newUser(t)
	writer.send(&u.address, nil)
	var traffic sync.WaitGroup
	t.Cleanup(traffic.Wait)
	traffic.Go(func() {
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = writer.try("eth_sendRawTransactionSync", writer.next(&u.address, nil))
		}
	})
	for range 3 {
		began := number(u.call("eth_blockNumber"))
		for method, block := range map[string]uint64{"ots_searchTransactionsBefore": 0, "ots_searchTransactionsAfter": began - 1} {
			listed := u.call(method, u.address, block, 255).Get("txs")
			newest := cmp.Or(listed.Get("0.blockNumber").Str, "0x0")
			all := u.call("eth_getBlockByNumber", newest, true).Get(`transactions.#(to=="` + strings.ToLower(u.address.Hex()) + `")#|#`)
			u.equal(method+" in its newest block", listed.Get(`#(blockNumber=="`+newest+`")#|#`), all)
		}
	}
}
