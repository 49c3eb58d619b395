package protocol

import (
	"cmp"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// BlockBeforeLog describes a block up to the genesis's. That block and block 0 are both empty, and end at position 0. Those in between were another chain's.
func BlockBeforeLog(number, genesis uint64) (*BlockReply, error) {
	if number != 0 && number != genesis {
		return nil, rpc.Errorf(rpc.Pruned, "pruned history unavailable: block %d is of the chain that this network took over from, after block %d", number, genesis)
	}
	return &BlockReply{Number: number, Ancestry: entry.GenesisAncestry(number), First: 1}, nil
}

// Extend answers the Through of a request. r must describe the request's first block, and describe gives any later block.
// The reply ends early at a block that the node can't describe: the caller asks for that block next, and then learns why.
func (r *BlockReply) Extend(through uint64, describe func(number uint64) (*BlockReply, error)) *BlockReply {
	firsts := []entry.Position{r.First}
	for r.Number < through && len(firsts) < entry.AncestryDepth {
		next, err := describe(r.Number + 1)
		if err != nil {
			break
		}
		r, firsts = next, append(firsts, next.First)
	}
	r.Firsts = firsts
	return r
}

// IsOpening reports whether the event is that of a block's opening transaction. Its Position is then the last before the block.
func (e *Event) IsOpening() bool { return e.Log.Address == entry.Emitter }

// CompareEvents orders events as the chain has them.
func CompareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.Record.Position, b.Record.Position), cmp.Compare(a.Record.Block, b.Record.Block), cmp.Compare(a.Index, b.Index))
}
