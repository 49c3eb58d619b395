//go:build slow

package gateway_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/contracts"
	"weft.dev/weft/lab/mispredict"
)

func TestBlocksReceiptsAndLogsAgree(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	for i := range int64(20) {
		raw := u.next(coin, transfer(i))
		receipt := u.call("eth_sendRawTransactionSync", raw)
		hash, block := receipt.Get("transactionHash").Str, receipt.Get("blockNumber")
		if latest := u.call("eth_blockNumber"); number(latest) < number(block) {
			t.Fatalf("the latest block, %s, is before the receipt's, %s", latest, block)
		}
		u.equal("nonce", number(u.call("eth_getTransactionCount", u.address, "latest")), u.nonce)
		u.equal("receipt", u.call("eth_getTransactionReceipt", hash), receipt)
		u.equal("duplicate", u.call("eth_sendRawTransactionSync", raw), receipt)
		u.equal("plain duplicate", u.fails(7, "already known", "eth_sendRawTransaction", raw), hash)
		opened := u.call("eth_getBlockReceipts", block.Str).Get("0.logs.0")
		u.equal("logs", u.call("eth_getLogs", object{"blockHash": receipt.Get("blockHash").Str}), list([]string{opened.Raw, receipt.Get("logs.0").Raw}))
		u.equal("block's receipts", u.call("eth_getBlockReceipts", block.Str).Get("@reverse.0"), receipt)
		tx := u.call("eth_getTransactionByHash", hash)
		u.equal("by index", u.call("eth_getTransactionByBlockNumberAndIndex", block.Str, receipt.Get("transactionIndex").Str), tx)
		u.equal("block's transactions", u.call("eth_getBlockByNumber", block.Str, true).Get("transactions.@reverse.0"), tx)

		parsed, err := ethclient.NewClient(u.reads).BlockByNumber(t.Context(), new(big.Int).SetUint64(number(block)))
		if err != nil || parsed.Transaction(common.HexToHash(hash)) == nil || parsed.Time() != number(receipt.Get("blockTimestamp")) {
			t.Fatalf("go-ethereum's client read the block as %v, %v", parsed, err)
		}
	}
	u.equal("unknown receipt", u.call("eth_getTransactionReceipt", common.Hash{1}).Raw, "null")
	u.equal("unknown block", u.call("eth_getBlockByHash", common.Hash{1}, false).Raw, "null")
	u.equal("future block", u.call("eth_getBlockByNumber", "0xffffffff", false).Raw, "null")
	u.equal("genesis", u.call("eth_getBlockByNumber", "earliest", false).Get("[number,transactions]"), `["0x0",[]]`)
}

// Buyers mint at once, through two gateways. Every fifth has had a wrong prediction.
func TestVoidAttemptsShowAsSystemTransactions(t *testing.T) {
	const buyers, wrongEvery = 20, 5
	u, mint := newUser(t), contracts.Get("Mint")
	address := common.HexToAddress(u.send(nil, mint.Deploy()).Get("contractAddress").Str)
	first := number(u.call("eth_blockNumber"))
	batch := make([]rpc.BatchElem, buyers)
	for i := range batch {
		raw := newUser(t).next(&address, mint.Call("mint", common.Big1))
		if i%wrongEvery == 0 {
			u.equal("a wrong prediction", mispredict.Submit(t.Context(), network().ClusterFile, raw), nil)
		}
		batch[i] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{raw}, Result: new(types.Receipt)} // it may have been adopted, and have run
	}
	other := make(chan error)
	go func() { other <- u.reads.BatchCall(batch[buyers/2:]) }()
	u.equal("batch", errors.Join(u.sends.BatchCall(batch[:buyers/2]), <-other), nil)
	listed, byPosition := map[string][]string{}, map[string]string{}
	for n, last := first, number(u.call("eth_blockNumber")); n <= last; n++ {
		for i, tx := range u.call("eth_getBlockByNumber", hexutil.Uint64(n), true).Get("transactions").Array() {
			u.equal("index", number(tx.Get("transactionIndex")), i)
			byPosition[tx.Get("position").Str] = cmp.Or(byPosition[tx.Get("position").Str], tx.Raw)
			listed[tx.Get("hash").Str] = append(listed[tx.Get("hash").Str], tx.Get("position").Str)
		}
	}
	for i, call := range batch {
		u.equal("the call's error", call.Error, nil)
		hash := call.Result.(*types.Receipt).TxHash.Hex()
		attempts := u.call("weft_attempts", hash)
		ran := attempts.Get(`#(verdict=="committed")#.position`).Array()
		u.equal("positions in blocks", listed[hash], ran)
		u.equal("the receipt's position", u.call("eth_getTransactionReceipt", hash).Get("[position]").Array(), ran)
		voids := attempts.Get(`#(verdict=="void")#.position`).Array()
		if i%wrongEvery == 0 && len(voids) == 0 {
			t.Fatalf("no attempt was void: %s", attempts)
		}
		for _, void := range voids {
			listed := gjson.Parse(byPosition[void.Str])
			u.checkSystemTransaction(listed)
			u.equal("its nonce and input", listed.Get("[nonce,input]"), fmt.Sprintf(`["0x0","0x%x%016x"]`, "void", number(void)))
		}
	}
}

func TestReadsAtAPosition(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	at := func(p uint64) object { return object{"position": hexutil.Uint64(p)} }
	balance := func(ref any) *big.Int {
		data := hexutil.Bytes(token.Call("balanceOf", common.Address{1}))
		return common.HexToHash(u.call("eth_call", object{"to": coin, "data": data}, ref).Str).Big()
	}
	opening := balance("latest")
	var positions []uint64
	for range 5 {
		positions = append(positions, number(u.send(coin, transfer(1)).Get("position")))
	}
	for i, p := range positions {
		u.equal("balance before", new(big.Int).Sub(balance(at(p-1)), opening), i)
		u.equal("balance after", new(big.Int).Sub(balance(at(p)), opening), i+1)
		u.equal("nonce", number(u.call("eth_getTransactionCount", u.address, at(p))), i+2)
		u.equal("logs", u.call("eth_getLogs", object{"address": coin, "fromBlock": "0x0", "toBlock": at(p)}).Get("#"), i+1)
	}
	u.equal("code at genesis", u.call("eth_getCode", coin, at(0)), "0x")
	u.equal("a contract's nonce", u.call("eth_getTransactionCount", coin), "0x1")
	u.fails(-32000, "beyond the end", "eth_getBalance", coin, at(1<<40))
	u.fails(-32000, "header not found", "eth_getBalance", coin, "0xffffffff")

	digests := map[int64]string{}
	for _, host := range u.call("weft_digests", positions[4]).Array() {
		group, digest := host.Get("group").Int(), host.Get("digest").Str
		if other, ok := digests[group]; digest == "" || ok && other != digest {
			t.Fatalf("%s, but its peer says %s", host, other)
		}
		digests[group] = digest
	}
	u.equal("groups", len(digests), 3)
}

func TestRefusalsChangeNothing(t *testing.T) {
	u := newUser(t)
	to := &common.Address{2}
	u.send(to, nil)
	for words, raw := range map[string]hexutil.Bytes{
		"nonce too low":         u.signed(&types.DynamicFeeTx{To: to, Gas: 30_000}),
		"intrinsic gas too low": u.signed(&types.DynamicFeeTx{To: to, Nonce: 1, Gas: 20_999}),
		"gas limit too high":    u.signed(&types.DynamicFeeTx{To: to, Nonce: 1, Gas: 1 << 25}),
		"invalid chain id":      u.signed(&types.DynamicFeeTx{To: to, Nonce: 1, Gas: 30_000, ChainID: big.NewInt(1)}),
		"insufficient funds":    u.signed(&types.DynamicFeeTx{To: to, Nonce: 1, Gas: 30_000, Value: big.NewInt(1)}),
		"oversized data":        u.signed(&types.DynamicFeeTx{To: to, Nonce: 1, Gas: 9_000_000, Data: make([]byte, 1<<17)}),
		"type not supported":    {3, 0xc0},
		"rlp":                   {2, 0xff},
	} {
		u.fails(-32000, words, "eth_sendRawTransaction", raw)
		u.fails(5, words, "eth_sendRawTransactionSync", raw)
		u.equal(words, u.call("eth_getTransactionByHash", crypto.Keccak256Hash(raw)).Raw, "null")
	}
	u.equal("expected nonce", u.fails(6, "nonce too high", "eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{To: to, Nonce: 9, Gas: 30_000})), "0x1")
	u.fails(-32602, "0x prefix", "eth_sendRawTransaction", "02")
	u.equal("nonce", u.call("eth_getTransactionCount", u.address, "pending"), "0x1")
}

func TestABatchMayHoldNoncesInAnyOrder(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	batch := make([]rpc.BatchElem, 50)
	for i := range batch {
		batch[i] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{u.next(coin, transfer(1))}, Result: new(types.Receipt)}
	}
	slices.Reverse(batch)
	u.equal("batch", u.sends.BatchCall(batch), nil)
	for _, call := range batch {
		u.equal("call", []any{call.Error, call.Result.(*types.Receipt).Status}, []any{nil, 1})
	}
}

func TestSimulations(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	args := object{"from": u.address, "to": coin, "data": hexutil.Bytes(transfer(5))}
	estimate := number(u.call("eth_estimateGas", args))
	u.equal("access list", u.call("eth_createAccessList", args).Get("accessList.#.storageKeys.#"), "[2]")
	receipt := u.call("eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: 1, To: coin, Data: transfer(5), Gas: estimate}))
	if used := number(receipt.Get("gasUsed")); receipt.Get("status").Str != "0x1" || estimate > used+used/20 {
		t.Fatalf("with the estimate of %d: %s", estimate, receipt)
	}
	hash := receipt.Get("transactionHash").Str
	u.equal("trace", u.call("debug_traceTransaction", hash, object{"tracer": "callTracer"}).Get("[gasUsed,to]"), receipt.Get("[gasUsed,to]"))
	u.equal("opcodes", u.call("debug_traceTransaction", hash).Get("structLogs.@reverse.0.op"), "RETURN")
	u.equal("attempts", u.call("weft_attempts", hash).Get("@reverse.0.[position,verdict]"), `[`+receipt.Get("position").Raw+`,"committed"]`)
	u.equal("a transfer", number(u.call("eth_estimateGas", object{"to": u.address})), 21_000)

	args["data"] = hexutil.Bytes(token.Call("transfer", coin, new(big.Int).Lsh(common.Big1, 200)))
	for _, method := range []string{"eth_call", "eth_estimateGas"} {
		if data := u.fails(3, "execution reverted: balance too low", method, args); !strings.HasPrefix(data.(string), "0x08c379a0") {
			t.Fatalf("the revert's data is %v", data)
		}
	}

	const slotZero = "0x5f545f5260205ff3" // returns it
	with := func(code string) object {
		return object{coin.Hex(): object{"code": code, "stateDiff": object{common.Hash{}.Hex(): common.Hash{31: 7}}}}
	}
	u.equal("overridden", number(u.call("eth_call", args, "latest", with(slotZero))), 7)
	const forever = "0x5b5f56"
	u.fails(-32000, "exceeds allowance", "eth_estimateGas", args, "latest", with(forever))

	// Like a Uniswap V2 pair, this stores the time, which costs more in a second's first call.
	now := u.call("eth_getBlockByNumber", "latest", false).Get("timestamp")
	oracle := object{coin.Hex(): object{"code": "0x425f55", "state": object{common.Hash{}.Hex(): common.HexToHash(now.Str)}}}
	if gas := number(u.call("eth_estimateGas", object{"to": coin}, "latest", oracle)); gas < 26_000 {
		t.Fatalf("%d gas is not enough in the next second", gas)
	}
}

func TestNoEventIsMissedOrRepeatedWhenAHostDies(t *testing.T) {
	for replica := range 2 { // one of them is the gateway's favourite
		t.Run("", func(t *testing.T) { followEvents(t, replica) })
	}
}

func followEvents(t *testing.T, replica int) {
	u := newUser(t)
	coin := u.deployToken()
	criteria := object{"address": coin, "topics": []any{token.ABI.Events["Transfer"].ID, nil}}
	filter := u.call("eth_newFilter", criteria).Str
	logs, heads := make(chan json.RawMessage, 1000), make(chan *types.Header, 10_000)
	_, err := u.reads.EthSubscribe(t.Context(), logs, "logs", criteria)
	u.equal("subscribing to logs", err, nil)
	_, err = u.reads.EthSubscribe(t.Context(), heads, "newHeads")
	u.equal("subscribing to heads", err, nil)

	var sent, polled []gjson.Result
	for i := range int64(60) {
		if i == 30 {
			hosts := u.call("weft_digests", 0).Get("#(group==" + u.call("weft_groupOf", coin).Raw + ")#.name").Array()
			breakUntilCleanup(t, launch.Kill, launch.Start, hosts[replica].Str)
		}
		sent = append(sent, u.send(coin, transfer(i)).Get("logs.0"))
		if i%3 == 2 {
			polled = append(polled, u.call("eth_getFilterChanges", filter).Array()...)
		}
	}
	u.equal("the filter's logs", polled, sent)
	for _, want := range sent {
		u.equal("the subscription's log", string(receive(t, logs)), want)
	}
	for n := receive(t, heads).Number.Uint64(); n < number(sent[59].Get("blockNumber")); n++ {
		u.equal("the next head", receive(t, heads).Number, n+1)
	}
}

func receive[T any](t *testing.T, events chan T) (event T) {
	select {
	case event = <-events:
	case <-time.After(time.Minute):
		t.Fatal("no event came")
	}
	return event
}

func TestAPausedGroupDelaysOnlyItsOwn(t *testing.T) {
	u, other := newUser(t), newUser(t)
	stuck, healthy := u.deployToken(), other.deployToken()
	group := u.call("weft_groupOf", stuck).Int()
	for u.call("weft_groupOf", healthy).Int() == group {
		healthy = other.deployToken()
	}
	earlier := u.send(stuck, transfer(1))
	raw := u.next(stuck, token.Call("transfer", other.address, common.Big2)) // a balance that no gateway has a witness of

	t.Run("paused", func(t *testing.T) {
		u, other := *u, *other
		u.TB, other.TB = t, t
		breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(int(group)))
		u.equal("a time-out's data", u.fails(4, "timed out", "eth_sendRawTransactionSync", raw, 200), crypto.Keccak256Hash(raw))
		u.equal("an earlier receipt", u.call("eth_getTransactionReceipt", earlier.Get("transactionHash").Str), earlier)
		receipt := other.send(healthy, transfer(3))
		u.equal("logs", u.call("eth_getLogs", object{"address": healthy, "fromBlock": "0x0"}), receipt.Get("logs"))
		u.equal("nonce", u.call("eth_getTransactionCount", u.address), "0x2")
		u.call("eth_getBlockByNumber", "latest", false)
	})
	u.equal("sent again", u.call("eth_sendRawTransactionSync", raw).Get("status"), "0x1")
	u.equal("transfers", u.call("eth_getLogs", object{"address": stuck, "fromBlock": "0x0"}).Get("#"), 2)
}

func TestADuplicateNeedsNoGroupThatItsOriginalDidNot(t *testing.T) {
	u, knot := newUser(t), contracts.Get("Knot")
	deploy := func() (common.Address, int64) {
		address := common.HexToAddress(u.send(nil, knot.Deploy()).Get("contractAddress").Str)
		return address, u.call("weft_groupOf", address).Int()
	}
	healthy, group := deploy()
	stuck, other := deploy()
	for other == group {
		stuck, other = deploy()
	}
	raw := u.next(&healthy, knot.Call("dispatch", []common.Address{healthy, stuck})) // a second run would call stuck
	receipt := u.call("eth_sendRawTransactionSync", raw)

	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(int(other)))
	u.equal("the duplicate's receipt", u.call("eth_sendRawTransactionSync", raw, 20_000), receipt)
}
