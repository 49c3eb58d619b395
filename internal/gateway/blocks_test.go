//go:build slow

package gateway_test

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/launch"
)

func (u *user) deploy(code *program.Program) *common.Address {
	return new(common.HexToAddress(u.send(nil, program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()).Get("contractAddress").Str))
}

// The slot that this contract writes is its parent block's hash, so the gateway has to foresee that too.
func TestBlockhashIsTheServedHash(t *testing.T) {
	u, code := newUser(t), program.New()
	depths := []uint64{0, 1, 2, 256, 257}
	for i, depth := range depths {
		code.Push(depth).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH).Push(32 * i).Op(vm.MSTORE)
	}
	code.Push(1).Push(32).Op(vm.MLOAD, vm.SSTORE).Push(32*len(depths)).Push(0).Op(vm.LOG0).Return(0, 32*len(depths))
	contract := u.deploy(code)
	for range 5 {
		receipt := u.send(contract, nil)
		block, want := number(receipt.Get("blockNumber")), []byte{}
		for _, depth := range depths {
			var hash common.Hash
			if depth >= 1 && depth <= min(256, block) {
				hash = common.HexToHash(u.call("eth_getBlockByNumber", hexutil.Uint64(block-depth), false).Get("hash").Str)
			}
			want = append(want, hash[:]...)
		}
		u.equal("in the transaction", receipt.Get("logs.0.data"), hexutil.Encode(want))
		u.equal("in a call", u.call("eth_call", object{"to": contract}, object{"blockHash": receipt.Get("blockHash").Str}), hexutil.Encode(want))
		u.equal("in a trace", u.call("debug_traceTransaction", receipt.Get("transactionHash").Str, object{"tracer": "callTracer"}).Get("output"), hexutil.Encode(want))
	}
}

func TestABlockFilterGivesTheServedHashes(t *testing.T) {
	u := newUser(t)
	filter := u.call("eth_newBlockFilter").Str
	var hashes []gjson.Result
	for len(hashes) < 4 {
		u.call("eth_getBlockByHash", u.send(&u.address, nil).Get("blockHash").Str, false)
		hashes = append(hashes, u.call("eth_getFilterChanges", filter).Array()...)
	}
	for i, hash := range hashes[1:] {
		u.equal("parent", u.call("eth_getBlockByHash", hash.Str, false).Get("parentHash"), hashes[i])
	}
}

// checkSystemTransaction holds what a block lists to what its hash finds.
func (u *user) checkSystemTransaction(listed gjson.Result) {
	u.Helper()
	hash := listed.Get("hash").Str
	u.equal("sender", common.HexToAddress(listed.Get("from").Str), entry.SystemAddress)
	u.equal("by hash", u.call("eth_getTransactionByHash", hash), listed)
	u.equal("receipt", u.call("eth_getTransactionReceipt", hash), u.call("eth_getBlockReceipts", listed.Get("blockHash").Str).Array()[number(listed.Get("transactionIndex"))])
	gasUsed := u.call("eth_getTransactionReceipt", hash).Get("gasUsed").Raw
	u.equal("trace", u.call("debug_traceTransaction", hash, object{"tracer": "callTracer"}).Get("[type,gasUsed,error]"), `["CALL",`+gasUsed+`]`)
	u.equal("as a block's hash", u.call("eth_getBlockByHash", hash, false).Raw, "null")
}

func TestNobodyElseSendsFromTheSystemAddress(t *testing.T) {
	u := newUser(t)
	block := u.call("eth_getBlockByNumber", "0x1", true)
	u.checkSystemTransaction(block.Get("transactions.0"))
	u.equal("a block's hash as a transaction's", u.call("eth_getTransactionReceipt", block.Get("hash").Str).Raw, "null")
	u.fails(-32000, "only system transactions", "eth_sendRawTransaction", hexutil.Bytes(entry.OpeningWithLog(1<<40).Raw))
	u.key, _ = crypto.ToECDSA(crypto.Keccak256([]byte("weft system")))
	u.fails(-32000, "only system transactions", "eth_sendRawTransaction", u.next(&u.address, nil))
}

func TestLogsAndReceiptsOutliveTheirGroup(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{"address": coin}).Str
	var receipts []gjson.Result
	for i := range int64(150) { // several pages, each entry with an input from the one before
		receipts = append(receipts, u.send(coin, transfer(i)))
	}
	last := receipts[len(receipts)-1]
	questions := [][]any{
		{"eth_getLogs", object{"blockHash": last.Get("blockHash").Str}},
		{"eth_getLogs", object{"fromBlock": "0x0", "toBlock": last.Get("blockNumber").Str, "address": coin}},
		{"eth_getLogs", object{"fromBlock": object{"position": receipts[7].Get("position").Str}, "toBlock": object{"position": receipts[90].Get("position").Str}, "topics": []any{nil, common.BytesToHash(u.address[:])}}},
		{"eth_getBlockReceipts", last.Get("blockNumber").Str},
	}
	var answers []gjson.Result
	for _, q := range questions {
		answers = append(answers, u.call(q[0].(string), q[1]))
	}
	u.equal("logs", answers[2].Get("#"), 84)

	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(int(u.call("weft_groupOf", coin).Int())))
	for i, q := range questions {
		u.equal(q[0].(string), u.call(q[0].(string), q[1]), answers[i])
	}
	u.equal("the filter's logs", u.call("eth_getFilterChanges", filter), answers[1])
}

func TestAFilledTransactionCanBeSignedAndSent(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	for kind, prices := range []object{{"gasPrice": "0x7"}, {"gasPrice": "0x0", "accessList": []any{}}, {"maxPriorityFeePerGas": "0x2"}} {
		prices["from"], prices["to"], prices["input"] = u.address, coin, hexutil.Bytes(transfer(1))
		tx := new(types.Transaction)
		u.equal("decoding", tx.UnmarshalBinary(common.FromHex(u.call("eth_fillTransaction", prices).Get("raw").Str)), nil)
		tx, _ = types.SignTx(tx, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), u.key)
		raw, _ := tx.MarshalBinary()
		receipt := u.call("eth_sendRawTransactionSync", hexutil.Bytes(raw))
		u.equal("receipt", []any{number(receipt.Get("status")), number(receipt.Get("type"))}, []any{1, kind})
	}
	tooMuch := object{"from": u.address, "to": coin, "input": hexutil.Bytes(token.Call("transfer", coin, new(big.Int).Lsh(common.Big1, 200)))}
	u.fails(3, "balance too low", "eth_fillTransaction", tooMuch)
	tooMuch["gas"], tooMuch["nonce"] = "0x10000", "0x63"
	u.equal("what was given", u.call("eth_fillTransaction", tooMuch).Get("tx.[gas,nonce,maxFeePerGas]"), `["0x10000","0x63","0x0"]`)
	u.fails(-32602, "chainId", "eth_fillTransaction", object{"chainId": "0x1"})
	u.fails(-32000, "not supported", "eth_fillTransaction", object{"type": "0x3"})
	u.fails(-32602, "needs an authorizationList", "eth_fillTransaction", object{"type": "0x4"})
}

// The latest block takes transactions until it is sealed. Each round's first transaction makes the open block the latest.
func TestATransactionAfterAGrantIsInABlockThatIsAnnounced(t *testing.T) {
	u := newUser(t)
	for range 10 {
		u.send(&u.address, nil)
		heads := make(chan *types.Header, 10_000)
		subscription, err := u.reads.EthSubscribe(t.Context(), heads, "newHeads")
		u.equal("subscribing", err, nil)
		filter := u.call("eth_newBlockFilter").Str
		receipt := u.send(&u.address, nil)
		if first := receive(t, heads).Number.Uint64(); first > number(receipt.Get("blockNumber")) {
			t.Errorf("the first header is %d, after the receipt's block %s", first, receipt.Get("blockNumber"))
		}
		subscription.Unsubscribe()
		if hashes := u.call("eth_getFilterChanges", filter).Raw; !strings.Contains(hashes, receipt.Get("blockHash").Str) {
			t.Errorf("the filter gives %s, without the receipt's block", hashes)
		}
		u.call("eth_uninstallFilter", filter)
	}
}
