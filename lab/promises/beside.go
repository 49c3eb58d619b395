package main

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// With -beside, others send more than a record can hold, but they touch none of this load's accounts.
// So a replay of this load's own transactions, in the order of their positions, gives those accounts' state at every position.

// readOwnPart fetches every header, and the receipt and body of all that this load has sent.
func (l *load) readOwnPart(lastBlock int, ask func(int, string, ...any) *Call) {
	sent := map[common.Hash]bool{}
	for _, c := range l.record.Calls {
		if isSend(c) {
			sent[sentHash(c)] = true
		}
	}
	hashes := slices.Collect(maps.Keys(sent))
	inParallel(32, lastBlock+1, func(n int) { ask(n, "eth_getHeaderByNumber", hexutil.Uint64(n)) })
	inParallel(256, len(hashes), func(i int) {
		if ask(i, "eth_getTransactionReceipt", hashes[i]).found() {
			ask(i, "eth_getTransactionByHash", hashes[i])
		}
	})
}

// readOwnPart is readBlocks for such a record. The others' transactions get places without a story, as void attempts do.
func (j *judge) readOwnPart() bool {
	answers, count := map[[2]string]*Call{}, uint64(1) // the last, by method and parameter
	for _, c := range j.Calls {
		if c.Client == historian && c.Result != nil {
			if answers[[2]string{c.Method, c.param(0).Str}] = c; c.Method == "eth_blockNumber" {
				count = number(c.answer()) + 1
			}
		}
	}
	for n := range count {
		header := answers[[2]string{"eth_getHeaderByNumber", hexutil.EncodeUint64(n)}]
		if !j.expect("H3", header != nil && header.found(), "header %d could not be read at the end, so nothing more is judged", n) {
			return false
		}
		for others := (&place{block: j.addHeader(n, header)}); j.end() < others.block.last; {
			j.log = append(j.log, others)
		}
	}
	for hash, s := range j.stories {
		receipt, body := answers[[2]string{"eth_getTransactionReceipt", hash.Hex()}], answers[[2]string{"eth_getTransactionByHash", hash.Hex()}]
		isKnown := receipt != nil && (body != nil || !receipt.found())
		if !j.expect("H3", isKnown, "%s could not be read at the end, so nothing more is judged", hash) || receipt.found() && !j.addOwn(s, body, receipt) {
			j.log = nil // a replay with holes would differ everywhere
			return false
		}
	}
	for _, p := range j.log {
		if p.story != nil {
			for _, log := range p.receipt.Get("logs").Array() {
				j.events = append(j.events, newEvent(p, log))
			}
		}
	}
	j.totals["blocks"], j.totals["positions of others, or void"] = len(j.blocks), len(j.log)-len(j.places)
	return true
}

func (j *judge) addOwn(s *story, body, receipt *Call) bool {
	position := number(receipt.answer().Get("position"))
	if !j.right("P1", receipt.Ended, 0 < position && position <= j.end() && j.log[position-1].story == nil, "its position is another's, or in no block, so nothing more is judged: %v", receipt) {
		return false
	}
	p := &place{j.log[position-1].block, position, body.answer(), receipt.answer(), s, nil}
	j.log[position-1], j.places[s.Hash()], s.place = p, p, p
	j.right("B2", receipt.Ended, p.isNamedByAll(position+1-p.block.first), "it, its body or a log names another place: %v", receipt)
	j.right("R3", body.Ended, describes(p.body, s), "it has other contents than were sent: %v", body)
	j.judgeTime(p)
	return true
}
