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

// checkSetting keeps the cluster file from giving up blocks that the log does not have yet, as after a slip or a recovery by an earlier release.
func (h *historian) checkSetting(ctx context.Context) {
	set := h.env.Cluster.History.DroppedBeforeBlock
	if h.settingChecked = h.settingChecked || set <= h.catalog.End().LastBlock+1; h.settingChecked {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, h.round)
	defer cancel()
	head, err := h.env.Network.Latest(ctx) // the next round asks again
	if h.settingChecked = err == nil; h.settingChecked && set > head.Block+1 {
		h.catalog.KeepWhatIsLeft()
		h.env.Log.Error("history.droppedBeforeBlock is beyond the log's end, so this node keeps all that it has: lower the setting before it next starts",
			"is", set, "to", h.catalog.DroppedBefore())
	}
}
