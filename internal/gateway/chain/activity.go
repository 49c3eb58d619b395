package chain

import (
	"context"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// Activity asks history for the next page of a search that is not done, at the client's turn, and moves the search on.
func (c *Chain) Activity(ctx context.Context, search *protocol.FindActivityRequest) (*protocol.FindActivityReply, error) {
	page, err := askHistoryInTurn(ctx, c, protocol.FindActivity, new(*search), func(page *protocol.FindActivityReply) time.Duration {
		return time.Duration(page.WorkMicros)*time.Microsecond + time.Duration(page.Msgsize())*byteCost
	})
	if err == nil {
		search.Pass(page.Through)
	}
	return page, err
}

// SentWith returns the entry in which an account's transaction with a nonce has run, or nil. It bisects the log, so it makes up to 40 lookups.
func (c *Chain) SentWith(ctx context.Context, head Head, sender common.Address, nonce uint64) (*entry.Entry, error) {
	if sent, _, err := c.Sent(ctx, head, sender, head.Position); err != nil || sent <= nonce || head.Position == 0 {
		return nil, err
	}
	var failure, dropped error
	before := sort.Search(int(head.Position)-1, func(i int) bool {
		if failure != nil {
			return true
		}
		sent, _, err := c.Sent(ctx, head, sender, entry.Position(i+1))
		if rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err) { // the transaction may be later
			dropped, err = err, nil
		}
		failure = err
		return sent > nonce
	})
	if failure != nil {
		return nil, failure
	}
	request := &protocol.EntriesRequest{Positions: []entry.Position{entry.Position(before + 1)}}
	found, _, err := askLogInTurn(ctx, c, c.lookups, protocol.Entries, protocol.Entries, request, peers.Patience, func(found *protocol.EntriesReply) time.Duration {
		return time.Duration(found.Msgsize()) * byteCost
	})
	if err != nil {
		return nil, err
	}
	e := found.Entries[0]
	if e.Sender != sender || e.Nonce != nonce { // the genesis or an authorization has used that nonce, unless history lacks the transaction
		return nil, dropped
	}
	return e, nil
}
