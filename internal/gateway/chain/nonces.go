package chain

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// Sent counts an address's transactions and authorizations up to a position. tried is the first
// nonce that has no attempt at all or, if the position has been pruned, none that ran by then.
func (c *Chain) Sent(ctx context.Context, head Head, address common.Address, at entry.Position) (sent, tried uint64, err error) {
	request := &protocol.SenderRequest{Seq: head.Seq, Address: address, At: at}
	sender, err := c.countSent(ctx, request)
	if err != nil {
		return 0, 0, err
	}
	if _, err := c.fillVerdicts(ctx, sender.Unsettled); err != nil {
		return 0, 0, err
	}
	sent = sender.Nonce
	for _, s := range sender.Unsettled {
		if s.Verdict != entry.Void {
			sent = max(sent, s.Nonce+1)
		}
	}
	return sent, max(sent, sender.Pending), nil
}

// Pending returns the nonce for an address's next transaction, given what Sent has returned for the end of the log.
//
// A void attempt keeps its sender's nonce, but not those of its authorizations, and its retry may expire without using them.
// Relays count them all, for good. So only the sequencers can say whether a nonce from sent to tried is taken.
func (c *Chain) Pending(ctx context.Context, address common.Address, sent, tried uint64) (uint64, error) {
	if tried == sent {
		return sent, nil
	}
	free, err := c.firstFree(ctx, address)
	return max(sent, min(free, tried)), err
}

// IsUnused reports whether no saved attempt has been sent from an address, or may have created a contract there.
func (c *Chain) IsUnused(ctx context.Context, address common.Address) (bool, error) {
	free, err := c.firstFree(ctx, address)
	return err == nil && free == 0, err
}

// firstFree returns protocol.SenderNonces.Free.
func (c *Chain) firstFree(ctx context.Context, address common.Address) (uint64, error) {
	reply, err := inTurn(ctx, c.lookups, protocol.Nonces, func(ctx context.Context) (*protocol.NoncesReply, time.Duration, error) {
		reply, _, err := peers.AskLeader(ctx, c.network, protocol.Nonces, &protocol.NoncesRequest{Senders: []common.Address{address}})
		return reply, RequestCost, err
	})
	if err != nil {
		return 0, err
	}
	return reply.Nonces[0].Free, nil
}
