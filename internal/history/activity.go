package history

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// addressIndexPostings are those of a few full segments.
const addressIndexPostings = 1 << 18

func (h *historian) serveActivity(large *semaphore.Weighted, receipts *receipts, sealSoon func(block uint64)) {
	handle(h, protocol.FindActivity, inTurn(large, func(ctx context.Context, request *protocol.FindActivityRequest) (*protocol.FindActivityReply, error) {
		page, err := h.catalog.Linked().Activity(ctx, request, receipts.of)
		if rpc.CodeOf(err) == rpc.NotReady && request.Last > h.catalog.End().Last {
			sealSoon(request.LastBlock)
		}
		if err != nil {
			return nil, err
		}
		for i := range page.Transactions {
			h.env.FollowRules(page.Transactions[i].Place.Rules)
		}
		// A wrong receipt may lack the transfer that would have listed its transaction, so all that was searched must have passed.
		searched := stretch{max(request.First, 1), page.Through}
		if request.NewestFirst {
			searched = stretch{page.Through, request.Last}
		}
		if err := cmp.Or(h.audit.await(ctx, searched), h.catalog.Undisputed(searched.First, searched.Last)); err != nil {
			return nil, err
		}
		return page, nil
	}))
}

// indexAddresses indexes earlier releases' blocks by address, on one core. Of the nodes that share a store, the writer does.
func (h *historian) indexAddresses(ctx context.Context) {
	for took := time.Duration(0); wait.For(ctx, h.round+100*took); { // to find that all is done takes a look at each of those segments' names
		for more := true; more && h.merges.Load(); {
			began := time.Now()
			worked, err := h.catalog.IndexAddresses(ctx, addressIndexPostings)
			if err != nil && ctx.Err() == nil {
				h.env.Log.Warn("can't index earlier releases' blocks by address", "error", err)
			}
			more, took = worked && err == nil, min(time.Since(began), time.Second)
		}
	}
}
