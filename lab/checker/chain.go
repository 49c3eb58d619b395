package checker

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/ops/verify"
)

// checkChain holds blocks, logs and the end of the log to the receipts, and replicas to one another.
func (c *checker) checkChain() error {
	served := map[hexutil.Uint64]*servedBlock{}
	for _, call := range c.Calls {
		var err error
		switch call.Method {
		case "weft_position":
			err = c.checkEnd(call, c.clock.floor(call.Start))
		case "eth_blockNumber":
			err = c.checkEnd(call, c.clock.block(call.Start))
		case "eth_getBlockByNumber":
			err = c.checkBlock(call, served)
		case "eth_getLogs":
			err = c.checkLogs(call)
		case "weft_digests":
			err = c.checkDigests(call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkEnd(call *Call, floor uint64) error {
	var got hexutil.Uint64
	err := decode(call, &got)
	if call.Found() {
		c.expectOf(call, P3, uint64(got) >= floor, "%d, though %d had been reached", got, floor)
	}
	return err
}

// inBlocks returns the transactions of a range of blocks.
func (c *checker) inBlocks(from, to hexutil.Uint64) []*tx {
	find := func(number hexutil.Uint64) int {
		return sort.Search(len(c.executed), func(i int) bool { return c.executed[i].receipt.BlockNumber >= number })
	}
	first := find(from)
	return c.executed[first:max(first, find(to+1))]
}

// foreign reports whether the record can say nothing about a transaction at a position.
func (c *checker) foreign(hash common.Hash, position hexutil.Uint64) bool {
	t := c.txs[hash]
	return t == nil || t.receipt == nil && uint64(position) > c.Through
}

type servedBlock struct {
	call *Call

	Hash, ParentHash, MixHash       common.Hash
	Number, Timestamp, LastPosition hexutil.Uint64
	Transactions                    []common.Hash
}

// checkLink holds a block to its parent, if both were served.
func (c *checker) checkLink(parent, child *servedBlock) {
	if parent == nil || child == nil {
		return
	}
	want := verify.HashOfHeader(parent.Hash, verify.Block{Number: uint64(child.Number), Time: uint64(child.Timestamp), Mix: child.MixHash})
	c.expectOf(child.call, P1, child.ParentHash == parent.Hash && child.Hash == want, "the block does not follow that of %v", parent.call)
	positions := int(child.LastPosition - parent.LastPosition)
	c.expectOf(child.call, P3, len(child.Transactions) == 1+positions, "%d transactions for %d positions", len(child.Transactions), positions)
}

// servedHash answers BLOCKHASH in the replay. checkBlock holds the hashes to their headers.
func (c *checker) servedHash(number uint64) (common.Hash, error) {
	if c.hashes == nil {
		c.hashes = map[uint64]common.Hash{}
		for _, call := range c.Calls {
			var block servedBlock
			if call.Method == "eth_getBlockByNumber" && call.Found() && decode(call, &block) == nil {
				c.hashes[uint64(block.Number)], c.hashes[uint64(block.Number)-1] = block.Hash, block.ParentHash
			}
		}
	}
	hash, ok := c.hashes[number]
	if !ok {
		return hash, fmt.Errorf("the record lacks block %d, whose hash a contract asked for", number)
	}
	return hash, nil
}

func (c *checker) checkBlock(call *Call, served map[hexutil.Uint64]*servedBlock) error {
	var tag string
	block := servedBlock{call: call}
	if err := decode(call, &block, &tag); err != nil || call.Error != "" {
		return err
	}
	reached := c.clock.block(call.Start)
	number, err := hexutil.DecodeUint64(tag)
	if err != nil { // "latest"
		number = max(uint64(block.Number), reached)
	}
	if !call.Found() {
		c.expectOf(call, P3, number > reached, "no block, though %d had been reached", reached)
		return nil
	}
	if first := served[block.Number]; first != nil {
		c.expectOf(call, P1, bytes.Equal(call.Result, first.call.Result), "the block differs from that of %v", first.call)
	} else {
		served[block.Number] = &block
		c.checkLink(served[block.Number-1], &block)
		c.checkLink(&block, served[block.Number+1])
	}
	_, err = verify.ParseHeader(call.Result)
	c.expectOf(call, P3, err == nil, "%v", err)
	var want []common.Hash
	fits := uint64(block.Number) == number
	for _, t := range c.inBlocks(block.Number, block.Number) {
		want = append(want, t.hash)
		fits = fits && t.receipt.BlockTimestamp == block.Timestamp && t.receipt.BlockHash == block.Hash
		after := hexutil.Uint64(len(block.Transactions)) - 1 - t.receipt.TransactionIndex
		fits = fits && int(t.receipt.TransactionIndex) < len(block.Transactions) && block.Transactions[t.receipt.TransactionIndex] == t.hash && t.receipt.Position+after == block.LastPosition
	}
	got := slices.DeleteFunc(slices.Clone(block.Transactions), func(hash common.Hash) bool { return c.foreign(hash, block.LastPosition) })
	c.expectOf(call, P3, fits && slices.Equal(got, want), "block %d, with %d transactions, does not fit the %d receipts of block %d", block.Number, len(got), len(want), number)
	for _, hash := range got {
		t := c.txs[hash]
		c.expect(P4, t.receipt != nil && t.receipt.BlockNumber == block.Number, "%v is in block %d, but has no receipt there", t, block.Number)
	}
	return nil
}

func (c *checker) checkLogs(call *Call) error {
	var filter struct {
		FromBlock, ToBlock hexutil.Uint64
		Address            []common.Address
	}
	var got, want []event
	if err := decode(call, &got, &filter); err != nil {
		return err
	}
	if len(filter.Address) > 0 {
		c.checkAnswered(call, c.groupsOf(filter.Address, 0, c.Through))
	}
	if !call.Found() {
		return nil
	}
	for _, t := range c.inBlocks(filter.FromBlock, filter.ToBlock) {
		for _, e := range t.receipt.Logs {
			if len(filter.Address) == 0 || slices.Contains(filter.Address, e.Address) {
				want = append(want, e)
			}
		}
	}
	got = slices.DeleteFunc(got, func(e event) bool { return c.foreign(e.TransactionHash, e.Position) })
	same := slices.EqualFunc(got, want, func(a, b event) bool { return reflect.DeepEqual(a, b) })
	c.expectOf(call, P3, same, "its %d logs are not the receipts' %d", len(got), len(want))
	return nil
}

// checkDigests demands that replicas agree.
func (c *checker) checkDigests(call *Call) error {
	var hosts []struct {
		Name, Digest string
		Group        int
	}
	err := decode(call, &hosts)
	first := map[int]int{}
	for i, h := range hosts {
		if _, known := first[h.Group]; !known && h.Digest != "" {
			first[h.Group] = i
		} else if other := hosts[first[h.Group]]; h.Digest != "" {
			c.expectOf(call, P1, h.Digest == other.Digest, "%s has digest %s, but %s has %s", h.Name, h.Digest, other.Name, other.Digest)
		}
	}
	return err
}
