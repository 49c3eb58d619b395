package checkpoint

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// Others is what a prover needs of the network.
type Others struct {
	// Vows is Keeper.Exchange.
	Vows func(context.Context, *protocol.VowsRequest) ([]protocol.Vow, error)
	// CheckEnd fails if the running log is known not to go on from history's last block. It keeps a key from being vowed to a side that the log has left.
	CheckEnd func(context.Context) error
}

// maySign fails unless the signer is vowed to a side of the log that has the block.
func (p *Prover) maySign(ctx context.Context, signer common.Address, block *segment.Block) error {
	covers := func(vow *protocol.Vow) bool {
		return vow != nil && vow.Signer == signer && vow.Block >= block.Number
	}
	vowed := p.vowed.Load()
	if !covers(vowed) {
		if err := p.vowing.Acquire(ctx, 1); err != nil {
			return err
		}
		defer p.vowing.Release(1)
		if vowed = p.vowed.Load(); !covers(vowed) {
			var err error
			if vowed, err = p.vow(ctx, signer, max(block.Number, p.history.End().LastBlock)); err != nil {
				return err
			}
			p.vowed.Store(vowed)
		}
	}
	// An operator may have replaced the segments since the vow, or since the block was read.
	return p.agrees(ctx, protocol.Vow{Signer: signer, Block: block.Number, Hash: block.Hash}, []protocol.Vow{*vowed})
}

// vow binds a signer to this history's side of the log, up to a block.
//
// It gives its vow to a quorum of the keepers, and each of those then lists all its vows. Two quorums share a keeper.
// So of two nodes that have different sides, at least one sees the other's vow, and fails.
func (p *Prover) vow(ctx context.Context, signer common.Address, number uint64) (*protocol.Vow, error) {
	block, err := p.history.Block(ctx, number)
	if err == nil {
		err = p.others.CheckEnd(ctx)
	}
	if err != nil {
		return nil, err
	}
	own := protocol.Vow{Signer: signer, Block: number, Hash: block.Hash}
	exchange := func(request *protocol.VowsRequest) ([]protocol.Vow, error) {
		listed, err := p.others.Vows(ctx, request)
		if err != nil {
			return nil, err
		}
		listed = slices.DeleteFunc(listed, func(other protocol.Vow) bool { return other.Signer != signer })
		return listed, p.agrees(ctx, own, listed)
	}
	// It looks first, since a vow of the wrong side would stop the right side too.
	earlier, err := exchange(&protocol.VowsRequest{})
	if err != nil {
		return nil, err
	}
	implied := slices.DeleteFunc(earlier, func(other protocol.Vow) bool { return other.Block >= number })
	_, err = exchange(&protocol.VowsRequest{Add: []protocol.Vow{own}, Drop: implied})
	return &own, err
}

// agrees fails unless history has, at one moment, the blocks of all these vows.
func (p *Prover) agrees(ctx context.Context, own protocol.Vow, others []protocol.Vow) error {
	ends := []catalog.BlockEnd{{Number: own.Block, Hash: own.Hash}}
	for _, other := range others {
		ends = append(ends, catalog.BlockEnd{Number: other.Block, Hash: other.Hash})
	}
	sides, err := p.history.SidesOf(ctx, ends)
	if err != nil {
		return err
	}
	for i, side := range sides {
		switch number := ends[i].Number; {
		case side == segment.OtherSide:
			return rpc.Errorf(rpc.Pruned, "%v: %s may have signed checkpoints of a history with another block %d, and signs none of this one. "+
				"The operator must put that history back, or make a new key", entry.ErrFork, own.Signer, number)
		case side == segment.SameSide:
		case number > p.history.End().LastBlock || i == 0:
			return rpc.Errorf(rpc.NotReady, "this history node does not have block %d yet", number)
		case p.history.Has(number) || !p.history.IsVouchedFor(number):
			return rpc.Errorf(rpc.Pruned, "pruned history unavailable: nothing shows that block %d is the one up to which %s has signed checkpoints", number, own.Signer)
		}
	}
	return nil
}
