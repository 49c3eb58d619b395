package jsonrpc

import (
	"context"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

const (
	// The kernel is asked this often, at least, whether a reply has been acknowledged.
	deliveryCheckEvery = 10 * time.Millisecond
	// Replies that are under way together on one connection share an acknowledgement, up to sharedDeliveryBytes. A round trip for each would make the last too late.
	sharedDeliveryBytes = 64 << 10
)

// outgoing is what was written to a connection, and has not been acknowledged.
type outgoing struct {
	bytes int
	// isInFlight is false if none of it has been sent, because the client has no room for it.
	isInFlight bool
}

// mayFinish reports whether the last bytes of a reply with pledges may be written, once all others have been.
func (e *exchange) mayFinish(ctx context.Context) bool {
	return e.awaitDelivery(ctx) && e.pledges.hold() && ctx.Err() == nil
}

// awaitDelivery reports whether the far end has acknowledged all that was written. The kernel takes megabytes for a client that is cut off, or has gone.
// A client can't use a reply that lacks its last bytes, so giving up here never makes a result come twice.
func (e *exchange) awaitDelivery(ctx context.Context) bool {
	c := e.conn
	if c == nil {
		return true
	}
	out := outgoingOf(c.TCPConn)
	if heard := c.deliveredAt.Load(); heard != nil && heard.After(e.pledges.arrived) && out.bytes <= sharedDeliveryBytes {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(e.stall, cancel)
	defer stalled.Stop()
	var longestSilence time.Duration
	for pause, movedAt := deliveryCheckEvery/64, time.Now(); out.bytes > 0; pause = min(2*pause, deliveryCheckEvery) {
		if hasHungUp(c.TCPConn) || e.pledges.isLate(e.pledges.waited+longestSilence) || !wait.For(ctx, pause) {
			return false
		}
		before := out
		out, longestSilence = outgoingOf(c.TCPConn), max(longestSilence, time.Since(movedAt))
		if out.bytes < before.bytes {
			stalled.Reset(e.stall)
		}
		if out.bytes < before.bytes || !out.isInFlight {
			movedAt = time.Now()
		}
	}
	e.pledges.waited += longestSilence // a slow reader chooses to wait, and one that is cut off does not
	c.deliveredAt.Store(new(time.Now()))
	return true
}
