package node

import (
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
)

// A logTimeEstimate keeps the log's time by the monotonic clock alone, so that sequencers which have all restarted can check their wall clocks.
type logTimeEstimate struct {
	seq    atomic.Uint64 // of the last head heard, plus 1
	wasNew atomic.Bool   // that head
	offset atomic.Int64  // by how much the leader's time was last ahead of the uptime, or 0
}

// hear takes a head that has just been the leader's. Only one that is new says anything: a leader whose disk hangs keeps giving the same.
// The estimate must fall if the log's time was ahead, and has stood still since. But a head is as old as its sync was slow,
// so it falls only at the second new head in a row.
func (r *logTimeEstimate) hear(head *protocol.Head) {
	before := r.seq.Swap(head.Seq + 1)
	isNew := before != 0 && head.Seq >= before && head.Time != 0
	offset := int64(time.Duration(head.Time)*time.Second - uptime.Now())
	if isPrompt := r.wasNew.Swap(isNew); isNew && (isPrompt || offset > r.offset.Load()) {
		r.offset.Store(offset)
	}
}

func (r *logTimeEstimate) hasHeardLeader() bool { return r.seq.Load() != 0 }

// now returns the time since 1970, or 0 until the log has been seen to grow.
func (r *logTimeEstimate) now() time.Duration { return timeBy(r.offset.Load()) }

func timeBy(offset int64) time.Duration {
	if offset == 0 {
		return 0
	}
	return time.Duration(offset) + uptime.Now()
}
