package history

import (
	"context"
	"errors"
	"fmt"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

// A recovery holds all unsealed batches in memory.
const mostRestBytes = 2 << 30

// ErrRestPruned means that history has sealed more than the caller knows of.
var ErrRestPruned = errors.New("the relays have pruned the batches that follow")

// A Rest is what the log has after the last sealed block. A backup saves it, since its entries have had their receipts.
type Rest struct {
	unsealed
	after uint64        // the Seq of the sealed batch that it follows
	last  protocol.Head // as far as CheckNext needs it
	bytes int           // fetched since after last changed
}

// Save gives a store the batches after a sealed block, in the UnsealedDirectory. If it succeeds, the store has them
// up to a relay's end, and at least up to through. It fetches only the batches that earlier calls did not, unless it finds those damaged.
func (r *Rest) Save(ctx context.Context, network *peers.Network, store objects.Store, log uint64, sealed *segment.Block, through uint64) error {
	whole, err := r.scrub(ctx, store)
	if err != nil {
		return err
	}
	if !whole || sealed.Seq < r.after || sealed.Seq > r.last.Seq {
		*r = Rest{last: protocol.Head{Seq: sealed.Seq, Hash: sealed.Hash}}
	}
	if r.after != sealed.Seq {
		if err := r.dropSealed(ctx, store, log, sealed.Seq); err != nil {
			return err
		}
		r.after, r.bytes = sealed.Seq, 0
	}
	t := tailer{network: network}
	for savedBytes, aimed := r.bytes, false; !aimed || r.last.Seq < through; aimed = true {
		end, err := r.fetch(ctx, &t)
		if err == nil && r.bytes-savedBytes >= segmentBytes {
			savedBytes, err = r.bytes, r.save(ctx, store, log)
		}
		if err != nil {
			return errors.Join(err, r.save(ctx, store, log))
		}
		if !aimed {
			through = max(through, end)
		}
	}
	return r.save(ctx, store, log)
}

// scrub reads about a segment's worth of the saved objects, each in its turn. It deletes one that is damaged.
func (r *Rest) scrub(ctx context.Context, store objects.Store) (whole bool, _ error) {
	var read int64
	for left := len(r.saved); left > 0 && read < segmentBytes; left-- {
		object := r.saved[0]
		if _, err := readChecked(ctx, store, object.Object); isLost(err) {
			return false, store.Delete(ctx, object.Name)
		} else if err != nil {
			return false, err
		}
		r.saved, read = append(r.saved[1:], object), read+object.Bytes
	}
	return true, nil
}

// fetch adds the next batches, and returns the last that their relay has.
func (r *Rest) fetch(ctx context.Context, t *tailer) (end uint64, _ error) {
	if r.bytes >= mostRestBytes {
		return 0, fmt.Errorf("over %d MiB of the log are not sealed, so it is saved only up to batch %d", mostRestBytes>>20, r.last.Seq)
	}
	reply, err := t.fetch(ctx, r.last.Seq)
	if err != nil {
		return 0, err
	}
	if reply.Batches[0].Seq != r.last.Seq+1 {
		return 0, fmt.Errorf("%w batch %d", ErrRestPruned, r.last.Seq)
	}
	for _, b := range reply.Batches {
		if err := r.last.CheckNext(b); err != nil {
			return 0, err
		}
		r.add(b)
		r.last, r.bytes = headAt(b), r.bytes+b.Msgsize()
	}
	return reply.End, nil
}
