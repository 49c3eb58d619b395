//go:build slow

package upgrade

import (
	"github.com/tidwall/gjson"

	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/proofs"
)

// expectProofs checks those of the release's first block, and of each block up to one that has an entry.
func (n *resumed) expectProofs(lastBlock uint64) {
	n.T.Helper()
	var newest proofs.Checkpoint
	n.Until("history signs the newest block", func() bool { return n.client.Get(&newest, "weft_getCheckpoint", "latest") == nil })
	numbers := map[uint64]bool{1: true}
	for _, a := range n.stored.Answers {
		if block := gjson.ParseBytes(a.Result); a.Block <= lastBlock && block.Get("transactions.#").Int() > 1 {
			numbers[testnet.Quantity(block.Get("number"))] = true
		}
	}
	if len(numbers) == 1 {
		n.T.Fatal("the stored network has no block with an entry")
	}
	for number := range numbers {
		n.Must(testnet.CheckProofs(n.client.Get, proofs.Verifier{ChainID: n.File.ChainID, Signer: newest.Signer}, number))
	}
}

// expectAnExplorer looks for a contract that emits no log, and so is in none of the release's own indexes.
func (n *resumed) expectAnExplorer() {
	n.T.Helper()
	var creation gjson.Result
	n.Until("history has indexed the release's blocks by address", func() bool {
		creation, _ = n.client.Try("ots_getContractCreator", n.stored.Counter) // an error has no result
		return creation.Exists()
	})
	oldest := n.client.Call("ots_searchTransactionsAfter", n.stored.Counter, 0, 2).Get("txs.@reverse.#.hash").Array()
	if len(oldest) < 2 || oldest[0].Str != creation.Get("hash").Str {
		n.T.Errorf("the counter was created by %s, and its oldest transactions are %v", creation.Raw, oldest)
	}
}
