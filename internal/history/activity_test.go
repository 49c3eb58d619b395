package history_test

import (
	"math/big"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/testnet"
)

// Package e2e compares these methods with anvil's. This test has what anvil can't show: crowded blocks, pruning, and bad input.
func TestAnExplorerListsEachTransactionOnce(t *testing.T) {
	if clocktest.Run(t, TestAnExplorerListsEachTransactionOnce) {
		return
	}
	n := start(t, 2, cluster.HistorySettings{})
	deployed := n.send(newSender()(nil, token.Deploy(common.Address{}, [3]common.Address{})))
	address, payee := common.HexToAddress(deployed.Get("contractAddress").Str), common.Address{7}
	receipts := make([]gjson.Result, 60)
	var senders sync.WaitGroup
	for i := range receipts {
		senders.Go(func() {
			receipts[i] = n.remember("eth_sendRawTransactionSync", newSender()(&address, token.Call("transfer", payee, big.NewInt(1))))
		})
	}
	senders.Wait()
	slices.SortFunc(receipts, func(a, b gjson.Result) int { return int(positionOf(b)) - int(positionOf(a)) })
	n.awaitProof(receipts[0]) // so history has them all, however slow the machine is
	var transfers []string
	for _, r := range receipts {
		transfers = append(transfers, r.Get("transactionHash").Str)
	}
	touches := append(slices.Clone(transfers), deployed.Get("transactionHash").Str)

	var got []string
	note := func(hashes gjson.Result) {
		for _, hash := range hashes.Array() {
			got = append(got, hash.Str)
		}
	}
	expect := func(what string, want []string) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("%s lists\n%v, want\n%v", what, got, want)
		}
		got = nil
	}
	end, lastBlock := uint64(positionOf(receipts[0])+1), testnet.Quantity(receipts[0].Get("blockNumber"))
	for next := end; next != 0; {
		page := n.remember("weft_getTransactionsByAddress", address, next)
		note(page.Get("txs.#.hash"))
		next = testnet.Quantity(page.Get("next"))
	}
	expect("weft_getTransactionsByAddress", touches)
	for next := end; next != 0; {
		page := n.remember("weft_getTokenTransfers", payee, next)
		note(page.Get("logs.#.transactionHash"))
		next = testnet.Quantity(page.Get("next"))
	}
	expect("weft_getTokenTransfers", transfers)
	for page, before := (gjson.Result{}), lastBlock+1; !page.Get("lastPage").Bool(); before = testnet.Quantity(page.Get("txs.@reverse.0.blockNumber")) {
		page = n.remember("ots_searchTransactionsBefore", address, before, 1)
		note(page.Get("receipts.#.transactionHash"))
	}
	expect("ots_searchTransactionsBefore", touches)
	note(n.remember("trace_filter", object{"toBlock": lastBlock, "toAddress": []any{address}}).Get("@reverse.#.transactionHash"))
	expect("trace_filter", touches)

	note(n.remember("eth_getBlockByHash", receipts[0].Get("blockHash").Str, false).Get("transactions.@reverse"))
	inBlock := got
	got = nil
	for page := range len(inBlock)/3 + 2 {
		note(n.remember("ots_getBlockTransactions", lastBlock, page, 3).Get("fullblock.transactions.@reverse.#.hash"))
	}
	expect("ots_getBlockTransactions", inBlock)
	note(n.remember("trace_block", lastBlock).Get("@reverse.#.transactionHash"))
	expect("trace_block", inBlock)
	note(n.remember("trace_filter", object{"fromBlock": lastBlock, "toBlock": lastBlock, "toAddress": []any{entry.Emitter}}).Get("#.transactionHash"))
	expect("a filter of the emitter's traces", inBlock[len(inBlock)-1:])
	for _, r := range receipts {
		note(n.remember("ots_getTransactionBySenderAndNonce", r.Get("from").Str, 0))
	}
	note(n.remember("ots_getContractCreator", address).Get("hash"))
	expect("senders and the creator", touches)

	for method, absent := range map[string]any{
		"trace_transaction": common.Hash{9}, "trace_block": 1 << 40, "ots_getBlockDetails": 1 << 40, "ots_getBlockDetailsByHash": common.Hash{9},
		"erigon_getHeaderByNumber": 1 << 40, "ots_getContractCreator": entry.Emitter,
	} {
		if result := n.remember(method, absent); result.Raw != "null" {
			t.Errorf("%s gave %s for what does not exist", method, result.Raw)
		}
	}
	n.awaitError("from 1 to 255", "ots_searchTransactionsBefore", address, 0, 0)
	n.awaitError("from 1 to 255", "ots_getBlockTransactions", 1, 0, 256)
	n.awaitError("invalid argument 1", "ots_searchTransactionsAfter", address, -1, 25)
	n.awaitError("transaction not found", "ots_traceTransaction", common.Hash{9})
	n.awaitError("at most 64 addresses", "trace_filter", object{"toAddress": make([]common.Address, 65)})
	n.awaitError("invalid block range", "trace_filter", object{"fromBlock": 2, "toBlock": 1})
	n.awaitError("beyond current head", "trace_filter", object{"toBlock": 1 << 40})
	n.awaitError("the mode is", "trace_filter", object{"mode": "both"})
	n.awaitError("not positions", "trace_filter", object{"toBlock": object{"position": 1}})
	note(n.remember("ots_getBlockTransactions", lastBlock, uint64(1<<64-1), 255).Get("receipts"))
	note(n.remember("ots_searchTransactionsAfter", address, uint64(1<<64-1), 255).Get("txs"))
	note(n.remember("weft_getTokenTransfers", payee, 0).Get("logs"))
	expect("a page beyond the end", nil)

	n.awaitPruning(receipts[0])
	n.askAgain()
}
