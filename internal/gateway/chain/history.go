package chain

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/peers"
)

// sealedClaimBytes is about what a sealed state keeps of a claim.
const sealedClaimBytes = 256

// SealedState returns the state that a sealed entry ran on: the keys that it claimed, and their code.
// Code is shared through a cache, since a block's transactions mostly run the same.
func (c *Chain) SealedState(ctx context.Context, p entry.Position, cached *codecache.Cache) (evm.State, error) {
	reply, err := peers.AskHistory(ctx, c.network, protocol.Inputs, &protocol.AwaitRequest{Position: p})
	if err != nil {
		return nil, err
	}
	if err := share.Reserve(ctx, sealedClaimBytes*len(reply.Inputs)); err != nil {
		return nil, err
	}
	work, code := &entry.Work{Entry: reply.Entry, Inputs: reply.Inputs}, map[common.Hash][]byte{}
	for i, hash := range reply.Inputs {
		if reply.Entry.Claims[i].Kind != entry.Code || !entry.IsCodeHash(hash) || code[hash] != nil {
			continue
		}
		if code[hash], _ = cached.Get(hash); code[hash] != nil {
			continue
		}
		found, err := peers.AskHistory(ctx, c.network, protocol.Code, &protocol.CodeRequest{Hash: hash})
		if err != nil { // it may have come in a block that has been dropped
			found = new(protocol.CodeReply)
			found.Code, err = c.network.OldCode(ctx, work, hash)
		}
		if err != nil {
			return nil, err
		}
		if err := share.Reserve(ctx, len(found.Code)); err != nil {
			return nil, err
		}
		code[hash] = found.Code
		cached.Add(hash, found.Code)
	}
	return execute.StateOf(work, func(hash common.Hash) ([]byte, bool) {
		return code[hash], code[hash] != nil
	}), nil
}
