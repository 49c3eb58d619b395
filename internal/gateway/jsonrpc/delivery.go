package jsonrpc

import (
	"context"
	"time"

	"weft.dev/weft/internal/gateway/jsonrpc/tcpinfo"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// The kernel is asked this often, at least, whether a reply has been acknowledged.
	deliveryCheckEvery = 10 * time.Millisecond
	// Replies that are under way together on one connection share an acknowledgement, up to sharedDeliveryBytes. A round trip for each would make the last too late.
	sharedDeliveryBytes = 64 << 10
)

// mayFinish reports whether the last bytes of a reply with effects may be written, once all others have been.
func (e *exchange) mayFinish(ctx context.Context) bool {
	return e.awaitDelivery(ctx) && e.effects.hold() && ctx.Err() == nil
}

// awaitDelivery reports whether the far end has acknowledged all that was written. The kernel takes megabytes for a client that is cut off, or has gone.
// A client can't use a reply that lacks its last bytes, so giving up here never makes a result come twice.
func (e *exchange) awaitDelivery(ctx context.Context) bool {
	c := e.conn
	if c == nil {
		return true
	}
	out := tcpinfo.OutgoingOf(c.TCPConn)
	if heard := c.deliveredAt.Load(); heard != nil && heard.After(e.effects.arrived) && out.Bytes <= sharedDeliveryBytes {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(e.stall, cancel)
	defer stalled.Stop()
	var longestSilence time.Duration
	for pause, movedAt := deliveryCheckEvery/64, time.Now(); out.Bytes > 0; pause = min(2*pause, deliveryCheckEvery) {
		if tcpinfo.HasHungUp(c.TCPConn) || e.effects.isLate(e.effects.waited+longestSilence) || !wait.For(ctx, pause) {
			return false
		}
		before := out
		out, longestSilence = tcpinfo.OutgoingOf(c.TCPConn), max(longestSilence, time.Since(movedAt))
		if out.Bytes < before.Bytes {
			stalled.Reset(e.stall)
		}
		if out.Bytes < before.Bytes || !out.IsInFlight {
			movedAt = time.Now()
		}
	}
	e.effects.waited += longestSilence // a slow reader chooses to wait, and one that is cut off does not
	c.deliveredAt.Store(new(time.Now()))
	return true
}
