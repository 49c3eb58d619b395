package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/proofs"
)

// startBrowser leaves odd seeds out. To explore has history seal every few seconds, and faults must meet long unsealed stretches too.
func (l *load) startBrowser() {
	if c := l.client("browser", true); l.record.Seed%2 == 0 {
		l.every(&l.reading, l.stopped, 1, func(r *rand.Rand) { l.explore(c, r) })
	}
}

// explore asks about a transaction of any age, and for the page of an address's list that ends with it.
func (l *load) explore(c *client, r *rand.Rand) {
	tx, g := l.earlier(r), pick(r, l.gateways)
	c.call(g, Needs{}, "weft_getReceiptProof", tx.hash)
	c.call(g, Needs{}, "weft_getTransactionsByAddress", pick(r, []common.Address{tx.from, l.pool, pick(r, l.cells[:])}), hexutil.Uint64(tx.position+1))
	var body types.Transaction
	must(0, body.UnmarshalBinary(tx.raw))
	c.call(g, Needs{}, "ots_getTransactionBySenderAndNonce", tx.from, body.Nonce())
	if to := body.To(); to != nil && (*to == l.pool || slices.Contains(l.knots[:], *to)) { // these make only plain calls, which all formats show alike
		c.call(g, Needs{Any: true}, pick(r, []string{"ots_traceTransaction", "trace_transaction"}), tx.hash)
	}
}

func isTrace(c *Call) bool {
	return strings.HasPrefix(c.Method, "debug_") || c.Method == "ots_traceTransaction" || c.Method == "trace_transaction"
}

// needsHistory reports whether only history can answer a call, however new its subject is.
func needsHistory(c *Call) bool {
	return c.Method == "weft_getReceiptProof" || c.Method == "weft_getTransactionsByAddress"
}

func (f *Fault) strikesHistory() bool {
	return slices.ContainsFunc(f.Nodes, func(name string) bool { return strings.HasPrefix(name, string(cluster.History)) })
}

func (j *judge) judgeFlatTrace(c *Call, frames []*frame) {
	j.right("R4", c.Ended, slices.EqualFunc(c.answer().Array(), frames, func(given gjson.Result, f *frame) bool {
		if c.Method == "trace_transaction" {
			given = given.Get("action")
		}
		return addressIn(given.Get("from")) == f.from && addressIn(given.Get("to")) == f.to && sameBytes(given.Get("input"), f.input)
	}), "the replay makes other calls: %v", c)
}

// judgeProof takes the word of each log's first proof for who signs.
func (j *judge) judgeProof(c *Call) {
	var proof proofs.ReceiptProof
	p := j.places[hashIn(c.param(0))]
	if !j.right("H10", c.Ended, p != nil && c.found() && json.Unmarshal(c.Result, &proof) == nil, "no proof of a transaction that has run: %v", c) {
		return
	}
	log := j.recoveriesBefore(c)
	j.signers[log] = cmp.Or(j.signers[log], proof.Checkpoint.Signer)
	tx, receipt, err := proofs.Verifier{ChainID: j.ChainID, Signer: j.signers[log]}.Receipt(&proof)
	sameLog := func(proved *types.Log, given gjson.Result) bool {
		return proved.Address == addressIn(given.Get("address")) && bytes.Equal(proved.Data, common.FromHex(given.Get("data").Str)) &&
			slices.EqualFunc(proved.Topics, given.Get("topics").Array(), func(a common.Hash, b gjson.Result) bool { return a == hashIn(b) })
	}
	holds := err == nil && tx.Hash() == hashIn(c.param(0)) && receipt.BlockHash == hashIn(p.receipt.Get("blockHash")) &&
		receipt.Status == number(p.receipt.Get("status")) && receipt.GasUsed == number(p.receipt.Get("gasUsed")) &&
		slices.EqualFunc(receipt.Logs, p.receipt.Get("logs").Array(), sameLog)
	j.right("H10", c.Ended, holds, "it does not prove the receipt of position %d (%v): %v", p.position, err, c)
}

// judgeList demands all that the address sent or was sent. A page may have more, since it also has what was only predicted to touch the address.
func (j *judge) judgeList(c *Call) {
	address, before, page := addressIn(c.param(0)), number(c.param(1)), c.answer()
	listed, previous := map[uint64]bool{}, before
	for _, tx := range page.Get("txs").Array() {
		p := j.places[hashIn(tx.Get("hash"))]
		if !j.right("H11", c.Ended, p != nil && p.position < previous && sameJSON(tx.Raw, p.body.Raw), "%s is out of order, or in no block: %v", tx.Get("hash"), c) {
			return
		}
		listed[p.position], previous = true, p.position
	}
	for position := max(number(page.Get("next")), 1); position < min(before, j.end()+1); position++ {
		if s := j.log[position-1].story; s != nil && (s.from == address || s.To() != nil && *s.To() == address) {
			j.right("H11", c.Ended, listed[position], "it lacks position %d: %v", position, c)
		}
	}
}
