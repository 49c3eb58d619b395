package rpc

import (
	"context"
	"time"

	"weft.dev/weft/internal/platform/wait"
)

// pingBytes is more than the answers to pings come to in some seconds.
const pingBytes = 4 << 10

// WhileArriving returns a context that times out once no more than the answers to pings have come from the peer in one interval.
// A large reply thus gets as long as its line needs, and a silent peer does not.
func (p *Peer) WhileArriving(ctx context.Context, interval time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for before := p.ReceivedBytes(); wait.For(ctx, interval); before = p.ReceivedBytes() {
			if p.ReceivedBytes()-before < pingBytes {
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
