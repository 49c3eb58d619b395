package node

import (
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
)

// A reckoning keeps the log's time by the monotonic clock alone, so that sequencers which have all restarted can check their wall clocks.
type reckoning struct {
	offset atomic.Int64 // the most by which a leader's time has been ahead of the uptime, or 0
}

func (r *reckoning) hear(head *protocol.Head) {
	offset := int64(time.Duration(head.Time)*time.Second - uptime.Now())
	for old := r.offset.Load(); old < offset && !r.offset.CompareAndSwap(old, offset); {
		old = r.offset.Load()
	}
}

// now returns the time since 1970, or 0 until a leader has answered.
func (r *reckoning) now() time.Duration {
	if offset := r.offset.Load(); offset != 0 {
		return time.Duration(offset) + uptime.Now()
	}
	return 0
}
