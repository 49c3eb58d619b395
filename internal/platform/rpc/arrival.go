package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// slowFrame is how long a frame may take to arrive before it counts as slow.
const slowFrame = 50 * time.Millisecond

// An arrival watches a caller's bytes come in, under TLS. A long frame on a slow link holds up all that
// follows it, pings too, so its bytes are the only sign that the caller lives.
type arrival struct {
	net.Conn
	began atomic.Int64 // when the frame did, on the clock of uptime; 0 between frames
	more  atomic.Bool  // bytes have come since Arriving last said so

	// These are the reader's.
	shown time.Duration
	show  func() // if set, tells the caller that its bytes are arriving
}

func (a *arrival) Read(b []byte) (int, error) {
	n, err := a.Conn.Read(b)
	if n == 0 {
		return n, err
	}
	if now := uptime(); a.began.CompareAndSwap(0, int64(now)) {
		a.shown = now
	} else if a.show != nil && now-a.shown > pingInterval {
		a.shown = now
		a.show()
	}
	a.more.Store(true)
	return n, err
}

// Arriving reports whether more of a slow frame has come, since it last asked, on the connection of a handler's context.
// A frame's first packet counts too, once the rest is late: the second may come only after an election has begun.
func Arriving(ctx context.Context) bool {
	in := callerOf(ctx).in
	if in == nil {
		return false
	}
	began := time.Duration(in.began.Load())
	return began != 0 && uptime()-began > slowFrame && in.more.Swap(false)
}
