package importer_test

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/proofs"
)

// listAll follows the pages of the counter's transactions, and returns the error with which they end.
func (n *network) listAll() (hashes []string, _ error) {
	for before := "null"; ; {
		page, err := n.ask("weft_getTransactionsByAddress", fmt.Sprintf("%q,%s", counter, before))
		if err != nil {
			return hashes, err
		}
		for _, hash := range page.Get("txs.#.hash").Array() {
			hashes = append(hashes, hash.Raw)
		}
		if before = page.Get("next").Raw; before == "null" {
			return hashes, nil
		}
	}
}

func TestProofsAndListsAfterADropWithAnImportAndARemovedGroup(t *testing.T) {
	if clocktest.Run(t, TestProofsAndListsAfterADropWithAnImportAndARemovedGroup) {
		return
	}
	n := newNetwork(t, 2)
	operator := n.Dial(certs.Operator)
	n.move(counter, 0)
	n.round() // to be dropped
	time.Sleep(time.Minute)
	before := must(operator.Latest(t.Context())).Block
	time.Sleep(time.Minute)
	n.round() // kept, and run by the group that goes
	editor := must(membership.OpenOver(t.Context(), n.Sockets, n.Path, t.Output()))
	check(editor.RemoveGroups(t.Context(), []entry.Group{0}, new(entry.Group(2)), false))
	editor.Close()
	n.Stop("host-0-0")
	n.Stop("host-0-1")
	n.round()
	time.Sleep(time.Minute)
	n.awaitPruned()
	all, _ := n.listAll()
	var receipts []gjson.Result
	for _, hash := range all {
		receipts = append(receipts, must(n.ask("eth_getTransactionReceipt", hash)))
	}
	if len(all) != 12 { // each call of the delegated account looks at the counter's code
		t.Fatalf("the counter has %d transactions", len(all))
	}
	kept, dropped := all[:8], all[8:]
	if first := must(historyadmin.Drop(t.Context(), operator, before, nil, io.Discard)); first != before {
		t.Fatalf("a drop before block %d keeps those from %d on", before, first)
	}

	isGone := func(err error) bool {
		return strings.Contains(fmt.Sprint(err), "pruned history unavailable") && !isOfTheOldChain(err)
	}
	for _, restarted := range []string{"gateway-0", "history-0"} { // each remembers something
		n.Stop(restarted)
		n.start(must(n.File.Node(restarted)))
		for i, hash := range kept {
			var proof proofs.ReceiptProof
			check(json.Unmarshal([]byte(must(n.ask("weft_getReceiptProof", hash)).Raw), &proof))
			_, proved, err := proofs.Verifier{ChainID: n.File.ChainID, Signer: proof.Checkpoint.Signer}.Receipt(&proof)
			if err != nil || proved.BlockHash.Hex() != receipts[i].Get("blockHash").Str || proved.TxHash.Hex() != receipts[i].Get("transactionHash").Str {
				t.Errorf("the proof of %s gives %+v, %v", hash, proved, err)
			}
			if got := must(n.ask("eth_getTransactionReceipt", hash)); got.Raw != receipts[i].Raw {
				t.Errorf("the receipt was %s, and is %s", receipts[i], got)
			}
			must(n.ask("trace_transaction", hash))
		}
		for i, hash := range dropped {
			block := receipts[len(kept)+i].Get("blockNumber").Raw
			for _, call := range [][2]string{
				{"weft_getReceiptProof", hash}, {"eth_getTransactionReceipt", hash}, {"trace_transaction", hash}, {"ots_getBlockTransactions", block + ",0,5"},
				{"eth_getLogs", `{"fromBlock":"earliest"}`}, {"trace_filter", fmt.Sprintf(`{"fromBlock":%s,"toAddress":[%q]}`, block, counter)},
				{"ots_searchTransactionsAfter", fmt.Sprintf("%q,%d,25", counter, dumpedBlock)},
			} {
				if got, err := n.ask(call[0], call[1]); !isGone(err) {
					t.Errorf("%v gave %.100s, %v", call, got, err)
				}
			}
		}
		if got, err := n.listAll(); !isGone(err) || fmt.Sprint(got) != fmt.Sprint(kept) {
			t.Errorf("the list has %d of the %d that are kept, and ends with %v", len(got), len(kept), err)
		}
		page := must(n.ask("ots_searchTransactionsBefore", fmt.Sprintf("%q,0,25", counter)))
		if page.Get("txs.#.hash").Raw != "["+strings.Join(kept, ",")+"]" || page.Get("lastPage").Bool() {
			t.Errorf("Otterscan's page is %s", page.Get("[txs.#.hash,lastPage]"))
		}
		from := hexutil.EncodeUint64(before)
		logs := must(n.ask("eth_getLogs", fmt.Sprintf(`{"fromBlock":%q,"address":%q}`, from, counter)))
		traces := must(n.ask("trace_filter", fmt.Sprintf(`{"fromBlock":%q,"toAddress":[%q]}`, from, counter)))
		if len(logs.Array()) != 4 || len(traces.Array()) != 4 {
			t.Errorf("the kept blocks have %d logs and %d traces of the counter", len(logs.Array()), len(traces.Array()))
		}
		must(n.ask("weft_getCheckpoint", fmt.Sprintf("%q", from)))
		if _, err := n.ask("weft_getCheckpoint", `"0x1"`); !isOfTheOldChain(err) {
			t.Errorf("a checkpoint of the old chain gave %v", err)
		}
	}
}
