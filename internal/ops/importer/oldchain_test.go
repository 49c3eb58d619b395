package importer_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// ask calls a method with parameters in JSON.
func (n *network) ask(method, params string) (gjson.Result, error) {
	client := must(ethclient.Dial(n.File.URLs()[0]))
	defer client.Close()
	var args []any
	for _, arg := range gjson.Parse("[" + params + "]").Array() {
		args = append(args, json.RawMessage(arg.Raw))
	}
	var result json.RawMessage
	err := client.Client().CallContext(n.t.Context(), &result, method, args...)
	return gjson.ParseBytes(result), err
}

func isOfTheOldChain(err error) bool { return strings.Contains(fmt.Sprint(err), "took over from") }

// byBlock has a call of each method that takes a block.
var byBlock = [][2]string{
	{"eth_getBlockByNumber", `BLOCK,true`}, {"eth_getHeaderByNumber", `BLOCK`}, {"eth_getBlockReceipts", `BLOCK`},
	{"eth_getBlockTransactionCountByNumber", `BLOCK`}, {"eth_getTransactionByBlockNumberAndIndex", `BLOCK,"0x0"`},
	{"eth_getRawTransactionByBlockNumberAndIndex", `BLOCK,"0x0"`},
	{"eth_getBalance", `ADDRESS,BLOCK`}, {"eth_getCode", `ADDRESS,BLOCK`}, {"eth_getTransactionCount", `ADDRESS,BLOCK`},
	{"eth_getStorageAt", `ADDRESS,"0x0",BLOCK`}, {"eth_getStorageValues", `{ADDRESS:["` + word(0).Hex() + `"]},BLOCK`},
	{"eth_call", `{"to":ADDRESS},BLOCK`}, {"eth_estimateGas", `{"to":ADDRESS},BLOCK`}, {"eth_createAccessList", `{"to":ADDRESS},BLOCK`},
	{"eth_simulateV1", `{"blockStateCalls":[{}]},BLOCK`}, {"eth_feeHistory", `"0x1",BLOCK`},
	{"eth_getLogs", `{"fromBlock":BLOCK}`}, {"eth_getLogs", `{"fromBlock":BLOCK,"toBlock":BLOCK}`}, {"eth_newFilter", `{"fromBlock":"0x0","toBlock":BLOCK}`},
	{"debug_getRawHeader", `BLOCK`}, {"debug_getRawBlock", `BLOCK`}, {"debug_getRawReceipts", `BLOCK`},
	{"debug_traceBlockByNumber", `BLOCK`}, {"debug_traceCall", `{"to":ADDRESS},BLOCK`}, {"debug_traceCall", `{"to":ADDRESS},BLOCK,{"txIndex":"0x0"}`},
	{"trace_block", `BLOCK`}, {"trace_filter", `{"fromBlock":BLOCK,"toAddress":[ADDRESS]}`},
	{"ots_getBlockDetails", `BLOCK`}, {"ots_getBlockTransactions", `BLOCK,0,5`}, {"ots_hasCode", `ADDRESS,BLOCK`}, {"erigon_getHeaderByNumber", `BLOCK`},
	{"weft_getCheckpoint", `BLOCK`},
}

func TestNoMethodAnswersForTheOldChain(t *testing.T) {
	if clocktest.Run(t, TestNoMethodAnswersForTheOldChain) {
		return
	}
	n := newNetwork(t, cluster.DefaultRetentionSeconds)
	if latest := must(n.ask("eth_getBlockByNumber", `"latest",false`)); hexutil.MustDecodeUint64(latest.Get("number").Str) <= dumpedBlock {
		t.Errorf("at the start, the latest block is %s", latest.Get("number"))
	}
	n.round()
	time.Sleep(time.Minute) // for a checkpoint
	address, first := fmt.Sprintf("%q", counter), must(n.ask("eth_getBlockByNumber", `"earliest",false`))
	if first.Get("number").Str != hexutil.EncodeUint64(dumpedBlock+1) {
		t.Fatalf("the earliest block is %s", first.Get("number"))
	}
	for _, call := range byBlock {
		with := func(block string) error {
			_, err := n.ask(call[0], strings.NewReplacer("ADDRESS", address, "BLOCK", block).Replace(call[1]))
			return err
		}
		for _, old := range []string{`"0x0"`, `"0x1"`, fmt.Sprintf(`"%#x"`, dumpedBlock), first.Get("parentHash").Raw} {
			if err := with(old); !isOfTheOldChain(err) {
				t.Errorf("%v of block %s gave %v", call, old, err)
			}
		}
		for _, own := range []string{`"earliest"`, first.Get("number").Raw} {
			if err := with(own); err != nil {
				t.Errorf("%v of block %s gave %v", call, own, err)
			}
		}
	}
	if got := must(n.ask("eth_feeHistory", `"0x10","earliest"`)).Get("oldestBlock"); got.Str != first.Get("number").Str {
		t.Errorf("the history of fees begins at %s", got)
	}
	if got := must(n.ask("eth_getStorageAt", address+`,"0x0",{"position":0}`)); got.Str != word(100).Hex() {
		t.Errorf("the imported slot was %s", got)
	}

	// A list never says that it is whole, and its next page is an error.
	own, ots := must(n.ask("weft_getTransactionsByAddress", address)), must(n.ask("ots_searchTransactionsBefore", address+",0,25"))
	if own.Get("txs.#").Int() < 2 || ots.Get("txs.#").Int() != own.Get("txs.#").Int() || ots.Get("lastPage").Bool() {
		t.Errorf("the lists are %s and %s", own, ots)
	}
	if got := must(n.ask("ots_searchTransactionsAfter", fmt.Sprint(address, ",", dumpedBlock, ",25"))); got.Get("txs").Raw != ots.Get("txs").Raw {
		t.Errorf("after the dumped block come %s", got)
	}
	for _, call := range [][2]string{
		{"weft_getTransactionsByAddress", address + "," + own.Get("next").Raw},
		{"weft_getTokenTransfers", address + "," + must(n.ask("weft_getTokenTransfers", address)).Get("next").Raw},
		{"ots_searchTransactionsBefore", address + "," + ots.Get("txs.@reverse.0.blockNumber").Raw + ",25"},
		{"ots_searchTransactionsAfter", address + ",0,25"},
		{"trace_filter", `{"toAddress":[` + address + `]}`},
		{"eth_getFilterLogs", must(n.ask("eth_newFilter", `{"fromBlock":"0x0"}`)).Raw},
	} {
		if _, err := n.ask(call[0], call[1]); !isOfTheOldChain(err) {
			t.Errorf("%v gave %v", call, err)
		}
	}

	// go-ethereum's client subscribes from block 0, and wants only new logs.
	client, logs := ethclient.NewClient(must(clocktest.DialRPC(strings.Replace(n.File.URLs()[0], "http", "ws", 1)))), make(chan types.Log, 10)
	defer client.Close()
	if _, err := client.SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{ToBlock: big.NewInt(dumpedBlock)}, logs); !isOfTheOldChain(err) {
		t.Errorf("a subscription to old blocks gave %v", err)
	}
	defer must(client.SubscribeFilterLogs(t.Context(), ethereum.FilterQuery{Addresses: []common.Address{counter}}, logs)).Unsubscribe()
	n.round()
	n.until("the subscription has both logs", func() bool { return len(logs) == 2 })
}

func TestNoHashIsMadeUpForABlockOfTheOldChain(t *testing.T) {
	if clocktest.Run(t, TestNoHashIsMadeUpForABlockOfTheOldChain) {
		return
	}
	n := newNetwork(t, cluster.DefaultRetentionSeconds)
	n.round()
	first, zero := must(n.ask("eth_getBlockByNumber", `"earliest",false`)), common.Hash{}.Hex()
	if got := first.Get("parentHash").Str; got != zero {
		t.Errorf("the first block's parent is %s", got)
	}
	for block, want := range map[int]string{dumpedBlock - 1: zero, dumpedBlock: zero, dumpedBlock + 1: first.Get("hash").Str} {
		code := program.New().Push(block).Op(vm.BLOCKHASH).Push(0).Op(vm.MSTORE).Return(0, 32).Bytes()
		if got := must(n.ask("eth_call", fmt.Sprintf(`{"data":"%#x"},"latest"`, code))).Str; got != want {
			t.Errorf("BLOCKHASH of block %d is %s, and not %s", block, got, want)
		}
	}
}

func TestSystemContractsCountForTheRootAndKeepOnlyTheirBalances(t *testing.T) {
	whole, kept := sample(), sample()
	for address, code := range map[common.Address][]byte{
		params.HistoryStorageAddress: params.HistoryStorageCode, params.BeaconRootsAddress: params.BeaconRootsCode,
		params.WithdrawalQueueAddress: params.WithdrawalQueueCode, params.ConsolidationQueueAddress: params.ConsolidationQueueCode,
	} {
		whole[address] = types.Account{Balance: big.NewInt(5), Nonce: 1, Code: code, Storage: map[common.Hash]common.Hash{word(1): word(2)}}
		kept[address] = types.Account{Balance: big.NewInt(5)}
	}
	got, _, err := importText(t, lines(gethState(whole), state.DumpConfig{}))
	check(err)
	want, _, err := importText(t, lines(gethState(kept), state.DumpConfig{}))
	check(err)
	if got.Hash != want.Hash || got.Root != genesisOf(whole).ToBlock().Root() || len(want.LeftOut) > 0 ||
		!slices.Equal(got.LeftOut, []string{"EIP-2935", "EIP-4788", "EIP-7002", "EIP-7251"}) {
		t.Errorf("with the contracts it is %+v, and without %+v", got, want)
	}
}

// Bug 619. Before Osaka, 0x100 was an ordinary address.
func TestAContractAtAPrecompileIsNamedAndKeepsOnlyItsBalance(t *testing.T) {
	whole, kept := sample(), sample()
	hidden, funded := common.Address{18: 1}, common.Address{19: 4}
	whole[hidden] = types.Account{Balance: big.NewInt(5), Nonce: 1, Code: []byte{1}, Storage: map[common.Hash]common.Hash{word(1): word(2)}}
	whole[funded], kept[funded], kept[hidden] = types.Account{Balance: big.NewInt(1)}, types.Account{Balance: big.NewInt(1)}, types.Account{Balance: big.NewInt(5)}
	got, _, err := importText(t, lines(gethState(whole), state.DumpConfig{}))
	check(err)
	want, _, err := importText(t, lines(gethState(kept), state.DumpConfig{}))
	check(err)
	if got.Hash != want.Hash || got.Root != genesisOf(whole).ToBlock().Root() || len(want.Precompiled) > 0 || !slices.Equal(got.Precompiled, []common.Address{hidden}) {
		t.Errorf("with the contract it is %+v, and without %+v", got, want)
	}
}
