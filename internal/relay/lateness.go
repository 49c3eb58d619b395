package relay

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A sweep counts as at most so late, so that one pause is soon forgotten.
const latestSweep = 200 * time.Millisecond

// lateness is how long a batch lately takes from being saved to being handed out, apart from the links. Followers choose their relay by it.
// Each part has one writer.
type lateness struct {
	tailing    atomic.Int64 // until the relay has the batch. It is 0 in a sequencer, which has a detector.Meter instead
	delivering atomic.Int64 // from then until the polls that it concerns are answered
}

// noteSweep takes the time from when a sweep was due to its end. The mean is of about a second.
func (l *lateness) noteSweep(took time.Duration) {
	l.delivering.Add((int64(min(took, latestSweep)) - l.delivering.Load()) / 8)
}

// timeArrival waits, at most for headInterval, until the relay has a head that the leader has just given.
func (r *Relay) timeArrival(ctx context.Context, head *protocol.Head) {
	ctx, cancel := context.WithTimeout(ctx, headInterval)
	defer cancel()
	began := time.Now()
	_ = r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Seq >= head.Seq }, false) // the blocks tell the rest
	took := time.Since(began) + time.Duration(head.Block-min(r.recent.end().Block, head.Block))*entry.BlockInterval
	tailing := &r.recent.late.tailing
	tailing.Store((tailing.Load() + int64(took)) / 2)
}

func (r *Relay) lateness() time.Duration {
	return time.Duration(r.recent.late.tailing.Load()+r.recent.late.delivering.Load()) + r.env.Network.OwnWait()
}
