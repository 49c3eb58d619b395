package node

import (
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
)

// A reckoning keeps the log's time by the monotonic clock alone, so that sequencers which have all restarted can check their wall clocks.
type reckoning struct {
	seq    atomic.Uint64 // of the last head heard, plus 1
	offset atomic.Int64  // by how much the leader's time was last ahead of the uptime, or 0
}

// hear takes a head that has just been the leader's. An earlier one's time may have been ahead, and have stood still since.
// Only a head that is new says what time it is: a leader whose disk hangs keeps giving the same one.
func (r *reckoning) hear(head *protocol.Head) {
	if before := r.seq.Swap(head.Seq + 1); before != 0 && head.Seq >= before && head.Time != 0 {
		r.offset.Store(int64(time.Duration(head.Time)*time.Second - uptime.Now()))
	}
}

func (r *reckoning) hasHeardLeader() bool { return r.seq.Load() != 0 }

// now returns the time since 1970, or 0 until the log has been seen to grow.
func (r *reckoning) now() time.Duration {
	if offset := r.offset.Load(); offset != 0 {
		return time.Duration(offset) + uptime.Now()
	}
	return 0
}
