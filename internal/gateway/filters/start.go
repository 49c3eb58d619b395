package filters

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// A gateway that has started again says so through the log, since it may not reach the other gateways.
// It keeps a cursor without a query, named startPrefix and its own name, whose Given is its first block.
// A lease in that name which was last renewed in an earlier block belongs to a process that has ended.
const startPrefix = "start of "

// announcePause is the time between two tries to tell the log.
const announcePause = time.Second

// firstBlock returns a block that had begun before this process asked for any lease.
func (r *Registry) firstBlock(ctx context.Context) (uint64, error) {
	if r.first.Load() == nil {
		cursor, err := r.read(ctx, startPrefix+r.self)
		if err != nil {
			return 0, err
		}
		r.first.CompareAndSwap(nil, &cursor.Now)
	}
	return *r.first.Load(), nil
}

// Announce tells the log that this gateway's earlier processes have ended. It tries until that is saved, or the context ends.
func (r *Registry) Announce(ctx context.Context) {
	for {
		block, err := r.firstBlock(ctx)
		if err == nil {
			_, err = r.change(ctx, protocol.CursorChange{ID: startPrefix + r.self, Open: true, Given: protocol.Watermark{Block: block}})
		}
		if err == nil || !wait.For(ctx, announcePause) {
			return
		}
	}
}

// hasRestarted reports whether the log knows that the process which took a lease has ended.
func (r *Registry) hasRestarted(ctx context.Context, held *protocol.FilterCursor) bool {
	start, err := r.read(ctx, startPrefix+held.Holder)
	return err == nil && held.LeasedAt < start.Given.Block
}
