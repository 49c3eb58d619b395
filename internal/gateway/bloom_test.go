//go:build slow

package gateway_test

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/launch"
)

func TestAHeadersBloomNeverDeniesALog(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	block := u.call("eth_getBlockByHash", u.send(coin, transfer(1)).Get("blockHash").Str, false)
	if !types.BloomLookup(types.BytesToBloom(common.FromHex(block.Get("logsBloom").Str)), coin) {
		t.Errorf("block %s has a log of %s, and its bloom says that it has none", block.Get("number").Str, coin)
	}
}

// awaitBlock returns a block once it is sealed.
func (u *user) awaitBlock(n uint64) (block gjson.Result) {
	for !block.IsObject() {
		u.call("eth_getBlockByNumber", "pending", false)
		block = u.call("eth_getBlockByNumber", hexutil.Uint64(n), false)
	}
	return block
}

// logsOfReceipts returns those of the blocks from first to last.
func (u *user) logsOfReceipts(first, last uint64) (logs []string) {
	for n := first; n <= last; n++ {
		for _, log := range u.call("eth_getBlockReceipts", hexutil.Uint64(n)).Get("#.logs|@flatten").Array() {
			logs = append(logs, log.Raw)
		}
	}
	return logs
}

func list(items []string) string { return "[" + strings.Join(items, ",") + "]" }

func TestEveryReaderGetsTheOpeningLogs(t *testing.T) {
	u := newUser(t)
	coin := u.deployToken()
	filter := u.call("eth_newFilter", object{}).Str
	subscribed := make(chan types.Log, 1000)
	subscription, err := u.reads.EthSubscribe(t.Context(), subscribed, "logs", object{})
	if err != nil {
		t.Fatal(err)
	}
	defer subscription.Unsubscribe()
	first := number(u.call("eth_blockNumber")) + 1
	u.awaitBlock(first + 1) // so some blocks are empty
	u.send(coin, transfer(1))
	sent := u.send(coin, transfer(2))
	last := number(sent.Get("blockNumber")) + 2
	u.awaitBlock(last + 1)

	want := u.logsOfReceipts(first, last)
	blocks := object{"fromBlock": hexutil.Uint64(first), "toBlock": hexutil.Uint64(last)}
	u.equal("a range", u.call("eth_getLogs", blocks).Raw, list(want))
	for n := first; n <= last; n++ {
		logs := u.call("eth_getLogs", object{"blockHash": u.awaitBlock(n).Get("hash").Str})
		u.equal("a block", logs.Raw, list(u.logsOfReceipts(n, n)))
		u.equal("its first log", logs.Get("0.[address,logIndex,transactionIndex]"), `["`+strings.ToLower(entry.Emitter.Hex())+`","0x0","0x0"]`)
	}
	blocks["address"] = entry.Emitter
	u.equal("the emitter's", u.call("eth_getLogs", blocks).Get("#"), last+1-first)
	blocks["address"] = coin
	u.equal("the token's", u.call("eth_getLogs", blocks).Get("#"), 2)
	at := object{"position": sent.Get("position").Str}
	u.equal("a position's", u.call("eth_getLogs", object{"fromBlock": at, "toBlock": at}), sent.Get("logs"))

	var polled []string
	for _, log := range u.call("eth_getFilterChanges", filter).Array() {
		if n := number(log.Get("blockNumber")); first <= n && n <= last {
			polled = append(polled, log.Raw)
		}
	}
	u.equal("a filter", list(polled), list(want))
	for _, raw := range want {
		got := receive(t, subscribed)
		for got.BlockNumber < first {
			got = receive(t, subscribed)
		}
		log := gjson.Parse(raw)
		u.equal("a subscription", []any{got.TxHash.Hex(), got.BlockHash.Hex(), got.Index}, []any{log.Get("transactionHash").Str, log.Get("blockHash").Str, number(log.Get("logIndex"))})
	}
}

// This is what a tool does that forks the chain.
func TestPlainGoEthereumGivesTheOpeningItsReceipt(t *testing.T) {
	u := newUser(t)
	listed := u.call("eth_getBlockByHash", u.send(&u.address, nil).Get("blockHash").Str, true).Get("transactions.0")
	var tx types.Transaction
	var receipt types.Receipt
	u.equal("the transaction", tx.UnmarshalJSON([]byte(listed.Raw)), nil)
	u.equal("the receipt", receipt.UnmarshalJSON([]byte(u.call("eth_getTransactionReceipt", tx.Hash()).Raw)), nil)
	parent := hexutil.Uint64(receipt.BlockNumber.Uint64() - 1)
	db, _ := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	db.SetCode(*tx.To(), common.FromHex(u.call("eth_getCode", tx.To(), "latest").Str), 0)
	db.SetNonce(entry.SystemAddress, number(u.call("eth_getTransactionCount", entry.SystemAddress, parent)), 0)
	db.SetTxContext(tx.Hash(), 0, 0)
	config := evm.ChainConfig(cluster.DevChainID)
	message, err := core.TransactionToMessage(&tx, types.LatestSigner(config), new(big.Int))
	u.equal("the message", err, nil)
	block := vm.BlockContext{CanTransfer: core.CanTransfer, Transfer: core.Transfer, BlockNumber: receipt.BlockNumber, BaseFee: new(big.Int), Random: new(common.Hash)}
	result, err := core.ApplyMessage(vm.NewEVM(block, db, config, vm.Config{}), message, nil)
	if err != nil || result.Failed() {
		t.Fatal(err, result)
	}
	logs := db.GetLogs(tx.Hash(), 0, common.Hash{}, 0)
	u.equal("gas", receipt.GasUsed, result.UsedGas)
	u.equal("bloom", receipt.Bloom, types.CreateBloom(&types.Receipt{Logs: logs}))
	u.equal("log", []any{len(receipt.Logs), receipt.Logs[0].Topics, receipt.Logs[0].Data}, []any{1, logs[0].Topics, logs[0].Data})
	trace := u.call("debug_traceTransaction", tx.Hash(), object{"tracer": "callTracer", "tracerConfig": object{"withLog": true}})
	u.equal("trace", []any{number(trace.Get("gasUsed")), trace.Get("logs.0.data")}, []any{result.UsedGas, hexutil.Encode(logs[0].Data)})
	prestate := u.call("debug_traceTransaction", tx.Hash(), object{"tracer": "prestateTracer"})
	u.equal("the code in its state", prestate.Get(strings.ToLower(entry.Emitter.Hex())+".code"), hexutil.Encode(entry.EmitterCode))
}

func TestTheEmitterIsAContractInNoGroup(t *testing.T) {
	u := newUser(t)
	code := common.FromHex(u.call("eth_getCode", entry.Emitter, "latest").Str)
	look := program.New().Push(entry.Emitter).Op(vm.EXTCODESIZE).Push(0).Op(vm.MSTORE).Push(entry.Emitter).Op(vm.EXTCODEHASH).Push(32).Op(vm.MSTORE)
	look.Call(nil, entry.Emitter, 0, 0, 0, 0, 0).Push(64).Op(vm.MSTORE).ExtcodeCopy(entry.Emitter, 96, 0, len(code))
	looker := u.deploy(look.Push(96+len(code)).Op(vm.PUSH0, vm.LOG0).Return(0, 96+len(code)))
	want := hexutil.Encode(append(append(append(common.BigToHash(big.NewInt(int64(len(code)))).Bytes(), crypto.Keccak256(code)...), make([]byte, 32)...), code...))
	for range 3 { // the later runs are compiled
		u.equal("in a call", u.call("eth_call", object{"to": looker}), want)
		u.equal("in a transaction", u.send(looker, nil).Get("logs.#.data"), `["`+want+`"]`)
	}
	u.equal("a user's transaction to it", u.send(&entry.Emitter, make([]byte, 36)).Get("[status,logs]"), `["0x0",[]]`)
	u.fails(3, "reverted", "eth_call", object{"to": entry.Emitter})
	u.equal("the system's call", u.call("eth_call", object{"from": entry.SystemAddress, "to": entry.Emitter}), "0x")
	u.equal("in block 0", u.call("eth_getCode", entry.Emitter, "0x0"), "0x")
	u.fails(-32602, "can't be overridden", "eth_call", object{"to": looker}, "latest", object{entry.Emitter.Hex(): object{"code": "0x00"}})

	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(int(u.call("weft_groupOf", entry.Emitter).Int())))
	u.equal("its code while its address's group is paused", u.call("eth_getCode", entry.Emitter, "latest"), hexutil.Encode(code))
	u.fails(3, "reverted", "eth_call", object{"to": entry.Emitter})
	opening := u.call("eth_getLogs", object{"address": entry.Emitter}).Get("0.transactionHash").Str
	u.equal("a trace then", u.call("debug_traceTransaction", opening, object{"tracer": "callTracer"}).Get("[type,error]"), `["CALL"]`)
}
