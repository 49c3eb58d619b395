package filters

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// A gateway that has started again says so through the log, since it may not reach the other gateways.
// It keeps a cursor without a query, named startPrefix and its own name, whose Given counts its processes.
// Each lease has the number of the process that took it. A lease with a lower number than that count belongs to a process that has ended.
const startPrefix = "start of "

// announcePause is the time between two tries to tell the log.
const announcePause = time.Second

// startNumber returns this process's number, once the log has saved it. Only then may the process ask for a lease,
// so the next process reads that count, and gets a higher number than any lease has.
func (r *Registry) startNumber(ctx context.Context) (uint64, error) {
	if r.isStartSaved.Load() {
		return r.start.Load(), nil
	}
	count, err := r.read(ctx, startPrefix+r.self)
	if err != nil {
		return 0, err
	}
	r.start.CompareAndSwap(0, count.Given.Event+1)
	if _, err := r.change(ctx, protocol.CursorChange{ID: startPrefix + r.self, Open: true, Given: protocol.Watermark{Event: r.start.Load()}}); err != nil {
		return 0, err
	}
	r.isStartSaved.Store(true)
	return r.start.Load(), nil
}

// Announce tells the log that this gateway's earlier processes have ended. It tries until that is saved, or the context ends.
func (r *Registry) Announce(ctx context.Context) {
	for {
		if _, err := r.startNumber(ctx); err == nil || !wait.For(ctx, announcePause) {
			return
		}
	}
}

// hasRestarted reports whether the log knows that the process which took a lease has ended.
func (r *Registry) hasRestarted(ctx context.Context, held *protocol.FilterCursor) bool {
	count, err := r.read(ctx, startPrefix+held.Holder)
	return err == nil && held.HolderStart < count.Given.Event
}
