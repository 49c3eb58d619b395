package host

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/workers"
)

// logs takes the newest events from memory. Gateways that follow events ask for
// those many times a second, and to store them first would cost a write each time.
func (e *engine) logs(ctx context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	unstored, executed := e.unstoredResults(request.First, request.Last)
	// This is read second, so whatever had left memory is within it.
	storedThrough, started := e.store.Position()
	if !executed || !started {
		if err := e.stored(ctx, request.Last); err != nil {
			return nil, err
		}
		storedThrough = request.Last
	}
	// However many clients search, they leave the host's other cores to transactions.
	e.searching.Lock()
	defer e.searching.Unlock()
	began := time.Now()
	page, err := e.search(request, storedThrough, unstored)
	if err != nil {
		return nil, err
	}
	page.WorkMicros = time.Since(began).Microseconds()
	return page, nil
}

// search makes a page of the events that are stored up to a position, and then of those that are not stored yet.
func (e *engine) search(request *protocol.LogsRequest, storedThrough entry.Position, unstored []*protocol.Result) (*protocol.LogsReply, error) {
	page := new(protocol.LogsReply)
	if request.First <= storedThrough {
		workers.Spare()
		defer workers.EndSpare()
		var err error
		page, err = e.store.Logs(&protocol.LogsRequest{First: request.First, Last: min(request.Last, storedThrough), Filter: request.Filter}, limits.SearchTime)
		if err != nil || page.Next != 0 {
			return page, err
		}
	}
	bytes, counted := 0, 0
	for i := range unstored {
		position := unstored[i].Record.Position
		if position <= storedThrough {
			continue
		}
		for ; counted < len(page.Events); counted++ {
			bytes += page.Events[counted].Log.Size()
		}
		if bytes >= limits.PageBytes {
			page.Next = position
			break
		}
		page.Events = e.store.AppendEvents(page.Events, unstored[i], &request.Filter)
	}
	return page, nil
}

// unstoredResults returns the results with events, from first to last, that the store may lack.
// If some entry up to last has yet to run, executed is false.
func (e *engine) unstoredResults(first, last entry.Position) (results []*protocol.Result, executed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	tasks, through := e.graph.Prefix()
	if through < last {
		return nil, false
	}
	for _, t := range tasks {
		if first <= t.Position && t.Position <= last && len(t.Outcome.Logs) > 0 {
			results = append(results, t.Result)
		}
	}
	return results, true
}
