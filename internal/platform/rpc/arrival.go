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
	slow atomic.Bool // more of a slow frame has come since Arriving last asked

	// These are the reader's.
	began, shown time.Duration // on the clock of uptime; 0 between frames
	show         func()        // if set, tells the caller that its bytes are arriving
}

func (a *arrival) Read(b []byte) (int, error) {
	n, err := a.Conn.Read(b)
	switch now := uptime(); {
	case n == 0:
	case a.began == 0:
		a.began, a.shown = now, now
	case now-a.began > slowFrame:
		a.slow.Store(true)
		if a.show != nil && now-a.shown > pingInterval {
			a.shown = now
			a.show()
		}
	}
	return n, err
}

// Arriving reports whether more of a slow frame has come, since it last asked, on the connection of a handler's context.
func Arriving(ctx context.Context) bool {
	in := callerOf(ctx).in
	return in != nil && in.slow.Swap(false)
}
