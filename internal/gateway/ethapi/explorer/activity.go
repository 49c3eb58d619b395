package explorer

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file has the methods that list an address's transactions. None lists a system transaction.

const (
	// activityPage is how many transactions Weft's own methods list at a time.
	activityPage = 25
	// activityTime is when those end a page that is still empty.
	activityTime = 2 * time.Second
	// bareTransactionBytes is about the JSON of a transaction without input.
	bareTransactionBytes = 700
)

// A timedReceipt has one more field, for Otterscan.
type timedReceipt struct{ receipt ethapi.Receipt }

// MarshalJSON implements json.Marshaler.
func (r timedReceipt) MarshalJSON() ([]byte, error) {
	b := r.receipt.AppendJSON(nil)
	return append(strconv.AppendUint(append(b[:len(b)-1], `,"timestamp":`...), r.receipt.Place.Time, 10), '}'), nil
}

// A transactionList has a receipt for each transaction.
type transactionList struct {
	Transactions []*ethapi.Transaction `json:"txs"`
	Receipts     []timedReceipt        `json:"receipts"`
}

func newTransactionList() transactionList {
	return transactionList{[]*ethapi.Transaction{}, []timedReceipt{}}
}

func (l *transactionList) add(ctx context.Context, b *ethapi.Backend, s *protocol.Summary, outcome *entry.Outcome) error {
	if err := share.Reserve(ctx, bareTransactionBytes+2*len(s.Raw)+ethapi.BareReceiptBytes+2*len(outcome.Output)+ethapi.LogsBytes(outcome.Logs)); err != nil {
		return err
	}
	described, err := ethapi.NewTransaction(s.Raw, s.Sender, &s.Place)
	if err != nil {
		return err
	}
	tx, err := ethapi.DecodeSaved(s.Raw, s.Sender, s.Hash)
	l.Transactions, l.Receipts = append(l.Transactions, described), append(l.Receipts, timedReceipt{b.NewReceipt(tx, &s.Place, outcome)})
	return err
}

// searchAll returns a search of the whole log, newest first.
func searchAll(head chain.Head, relation protocol.Relation, address common.Address, limit int) *protocol.FindActivityRequest {
	return &protocol.FindActivityRequest{
		Addresses: []common.Address{address}, Relation: relation, First: 1, Last: head.Position, LastBlock: head.Number(), NewestFirst: true, Limit: limit,
	}
}

// pageBefore returns the newest transactions before a position, and the position to give for the next page, or nil at the chain's beginning.
// If an old chain came before the log, the page before position 1 is an error.
func (b weft) pageBefore(ctx context.Context, relation protocol.Relation, address common.Address, before *ethapi.Position) (*protocol.FindActivityReply, *hexutil.Uint64, error) {
	head, err := b.Chain.Head(ctx)
	if err != nil {
		return nil, nil, err
	}
	search, page := searchAll(head, relation, address, activityPage), new(protocol.FindActivityReply)
	if before != nil {
		search.Last = min(search.Last, entry.Position(max(*before, 1)-1))
	}
	if before != nil && search.IsDone() {
		return page, nil, b.Chain.CheckOwn(0)
	}
	for began := time.Now(); !search.IsDone(); {
		if len(page.Transactions) > 0 || time.Since(began) > activityTime {
			return page, new(hexutil.Uint64(page.Through)), nil
		}
		if page, err = b.Chain.Activity(ctx, search); err != nil {
			return nil, nil, err
		}
	}
	if b.Chain.HasOldChain() {
		return page, new(hexutil.Uint64(1)), nil
	}
	return page, nil, nil
}

type transactionPage struct {
	transactionList
	Next *hexutil.Uint64 `json:"next"`
}

// GetTransactionsByAddress returns a page of those that touched an address, newest first. Unlike Otterscan's, it may end within a block.
func (w weft) GetTransactionsByAddress(ctx context.Context, address common.Address, before *ethapi.Position) (*transactionPage, error) {
	found, next, err := w.pageBefore(ctx, protocol.Touches, address, before)
	page := &transactionPage{newTransactionList(), next}
	for i := 0; err == nil && i < len(found.Transactions); i++ {
		err = page.add(ctx, w.Backend, &found.Transactions[i], found.Receipts[i])
	}
	return page, err
}

type transferPage struct {
	Logs ethapi.Events   `json:"logs"`
	Next *hexutil.Uint64 `json:"next"`
}

// GetTokenTransfers returns a page of the logs that say that tokens have gone from an address or to it, newest first.
func (w weft) GetTokenTransfers(ctx context.Context, address common.Address, before *ethapi.Position) (*transferPage, error) {
	found, next, err := w.pageBefore(ctx, protocol.MovesTokens, address, before)
	if err != nil {
		return nil, err
	}
	page, bytes := &transferPage{Next: next}, 0
	for i, s := range found.Transactions {
		record := protocol.RecordOf(&s.Place, s.Hash)
		for k, log := range slices.Backward(found.Receipts[i].Logs) {
			if protocol.IsTransferOf(address, &log) {
				page.Logs, bytes = append(page.Logs, protocol.Event{Record: record, Index: uint32(k), Log: log}), bytes+2*log.Size()
			}
		}
	}
	return page, share.Reserve(ctx, bytes)
}

// An otsPage is newest first, whichever way it was searched. The first page has the newest transaction of all.
type otsPage struct {
	transactionList
	FirstPage bool `json:"firstPage"`
	LastPage  bool `json:"lastPage"`
}

// SearchTransactionsBefore returns the newest that touched an address before a block. Block 0 means the end of the log.
func (o ots) SearchTransactionsBefore(ctx context.Context, address common.Address, block ethapi.Count, size pageSize) (*otsPage, error) {
	head, err := o.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	last := head.Number()
	if block != 0 {
		last = min(last, uint64(block)-1)
	}
	search, err := o.searchThrough(ctx, head, last, address, size)
	if err != nil {
		return nil, err
	}
	list, isAll, err := o.wholeBlocks(ctx, search, int(size))
	if isAll && len(list.Transactions) == 0 {
		err = o.Chain.CheckOwn(0)
	}
	return &otsPage{list, block == 0, isAll && !o.Chain.HasOldChain()}, err
}

// SearchTransactionsAfter returns the oldest that touched an address after a block.
func (o ots) SearchTransactionsAfter(ctx context.Context, address common.Address, block ethapi.Count, size pageSize) (*otsPage, error) {
	head, err := o.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	first := entry.Position(1)
	if uint64(block) != o.Chain.GenesisBlock {
		span, err := o.SpanOf(ctx, head, min(uint64(block), head.Number()))
		if err != nil {
			return nil, err
		}
		first = span.Last + 1
	}
	search, err := o.searchThrough(ctx, head, head.Number(), address, size)
	if err != nil {
		return nil, err
	}
	search.First, search.NewestFirst = first, false
	list, isAll, err := o.wholeBlocks(ctx, search, int(size))
	slices.Reverse(list.Transactions)
	slices.Reverse(list.Receipts)
	return &otsPage{list, isAll, block == 0}, err
}

// searchThrough returns a search up to the end of a block, newest first. It waits for that end, since Otterscan goes on from the next block.
func (o ots) searchThrough(ctx context.Context, head chain.Head, block uint64, address common.Address, size pageSize) (*protocol.FindActivityRequest, error) {
	span, err := o.SpanOf(ctx, head, block)
	if err != nil {
		return nil, err
	}
	search := searchAll(head, protocol.Touches, address, int(size)+1)
	search.Last, search.LastBlock = span.Last, span.Number
	return search, nil
}

// wholeBlocks lists so many of a search's transactions, and then the rest of the last one's block, since Otterscan goes on from the next block.
// The list is shorter if history lacks what follows.
func (o ots) wholeBlocks(ctx context.Context, search *protocol.FindActivityRequest, size int) (_ transactionList, isAll bool, _ error) {
	list := newTransactionList()
	var last *entry.Place
	for !search.IsDone() {
		page, err := o.Chain.Activity(ctx, search)
		if err != nil {
			hasWholeBlock := last != nil && search.NewestFirst && search.Last <= last.Position-entry.Position(last.Index)
			if hasWholeBlock && ctx.Err() == nil { // the next page has the error
				err = nil
			}
			return list, false, err
		}
		for i := range page.Transactions {
			s := &page.Transactions[i]
			if len(list.Transactions) >= size && s.Place.Block != last.Block {
				return list, false, nil
			}
			if err := list.add(ctx, o.Backend, s, page.Receipts[i]); err != nil {
				return list, false, err
			}
			last = &s.Place
		}
		search.Limit = max(search.Limit, len(list.Transactions)) // a busy block may have thousands more
	}
	return list, true, nil
}
