package history

import (
	"context"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A Rest is what the log has after the last sealed block. A backup saves it while sealing waits, since
// entries that have had their receipts may lie behind an entry that nobody has settled yet.
type Rest struct {
	unsealed
	after uint64        // the Seq of the sealed batch that it follows
	last  protocol.Head // as far as CheckNext needs it
	bytes int
}

// Save gives a store the batches after a sealed block, in the UnsealedDirectory: up to the log's end, or about a segment's worth.
// It fetches only the batches that the last call did not.
func (r *Rest) Save(ctx context.Context, network *peers.Network, store objects.Store, log uint64, sealed *segment.Block) error {
	if r.after != sealed.Seq {
		*r = Rest{after: sealed.Seq, last: protocol.Head{Seq: sealed.Seq, Hash: sealed.Hash}}
	}
	t := tailer{network: network}
	for more := true; more && r.bytes < segmentBytes; {
		reply, err := t.fetch(ctx, r.last.Seq)
		if err != nil {
			return err
		}
		if reply.Batches[0].Seq != r.last.Seq+1 { // relays prune only what is sealed
			break
		}
		for _, b := range reply.Batches {
			if err := r.last.CheckNext(b); err != nil {
				return err
			}
			r.add(b)
			r.last, r.bytes = protocol.Head{Seq: b.Seq, Hash: b.Hash, Rules: b.Rules}, r.bytes+b.Msgsize()
		}
		more = r.last.Seq < reply.End
	}
	return r.save(ctx, store, log)
}
