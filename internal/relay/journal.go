package relay

import (
	"context"
	"errors"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay/logstore"
)

// keepJournal puts each batch on the disk as it arrives, for a recovery from this relay's folder alone.
// Nothing waits for that. A sequencer has its Raft log instead.
func (r *Relay) keepJournal(ctx context.Context) error {
	journal := &logstore.Journal{FS: r.env.FS, Dir: r.path("")}
	defer journal.Close()
	last := r.opened.Seq
	for batches, err := range journal.After(r.opened) {
		if err != nil {
			r.env.Log.Warn("the relay can't read its journal", "error", err)
		}
		r.recent.extend(ctx, batches)
		last += uint64(len(batches))
	}
	var trimmed uint64
	for ctx.Err() == nil {
		var err error
		if flushed := r.Durable(); flushed > trimmed {
			err = journal.Trim(flushed, last)
			trimmed, last = flushed, max(last, flushed)
		}
		waiting, cancel := context.WithTimeout(ctx, pruneInterval)
		grown := r.recent.reach(waiting, func(h *protocol.Head) bool { return h.Seq > last }, false) == nil
		cancel()
		if batches := r.batchesAfter(last); len(batches) > 0 {
			if err = errors.Join(err, journal.Append(batches)); err == nil {
				last += uint64(len(batches))
			}
		} else if grown {
			err = errors.New("its archive does not give them")
		}
		if err != nil {
			r.env.Log.Warn("the relay's journal lacks the newest batches", "error", err)
			wait.For(ctx, flushInterval)
		}
	}
	return nil
}
