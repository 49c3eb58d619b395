package host

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A page of packedPageBytes keeps a peer busy for a few milliseconds.
	packedPageBytes = 1 << 20
	pageTimeout     = 5 * time.Second
)

// fetchResults sends on, in order, the pages of a peer's results that follow a position, until one has reached the peer's end.
//
// One page is under way at a time, and the peer does not decode it. So a host that catches up takes little from a replica that has stayed.
func fetchResults(ctx context.Context, peer *rpc.Peer, after entry.Position, pages chan<- *protocol.OutcomesReply) error {
	link := peer.Apart()
	defer link.Close()
	for codeThrough := entry.Position(0); ; { // up to there results may have code, which only a plain page brings
		request := &protocol.OutcomesRequest{After: after, Packed: after >= codeThrough}
		call, cancel := link.WhileArriving(ctx, pageTimeout)
		page, err := protocol.Outcomes.Call(call, link, request)
		if cancel(); err == nil && len(page.Packed) > 0 {
			page.Results, err = store.Unpack(page.Packed)
		}
		if err != nil {
			return err
		}
		if len(page.Packed) > 0 && slices.ContainsFunc(page.Results, func(r protocol.Result) bool { return len(r.Outcome.Code) > 0 }) {
			codeThrough = page.Through
			continue
		}
		end := page.Stored
		after = page.Through
		if !wait.Send(ctx, pages, page) {
			return ctx.Err()
		}
		if after >= end {
			return nil
		}
	}
}
