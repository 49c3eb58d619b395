package history

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// dropWait is how long a request waits for a drop, which may have to write and read indexes for an hour.
const dropWait = time.Second

// drop answers protocol.DropHistory. The work goes on for as long as the node runs, and the caller's next request joins it.
func (h *historian) drop(running context.Context, request *protocol.DropRequest) (*protocol.DropReply, error) {
	if !h.standing.confirmed() || h.twoSides.Load() != nil {
		return nil, errUnconfirmed
	}
	outcome := make(chan error, 1)
	if earlier, joins := h.drops.LoadOrStore(request.BeforeBlock, outcome); joins {
		outcome = earlier.(chan error)
	} else {
		roster, _ := h.env.Roster()
		go func() { outcome <- h.catalog.Drop(running, max(request.BeforeBlock, 1), roster.Log) }()
	}
	select {
	case err := <-outcome:
		h.drops.Delete(request.BeforeBlock)
		return &protocol.DropReply{Done: true}, err
	case <-time.After(dropWait):
		return &protocol.DropReply{}, nil
	}
}
