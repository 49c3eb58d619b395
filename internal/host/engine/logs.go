package engine

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/workers"
)

// logs takes the newest events from memory. Gateways that follow events ask for
// those many times a second, and to store them first would cost a write each time.
func (e *Engine) logs(ctx context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	unstored, err := e.unstoredResults(ctx, request)
	if err != nil {
		return nil, err
	}
	// This is read second, so whatever had left memory is within it.
	storedThrough, _ := e.store.Position()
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
func (e *Engine) search(request *protocol.LogsRequest, storedThrough entry.Position, unstored []*protocol.Result) (*protocol.LogsReply, error) {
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

// unstoredResults returns the results that the store may lack, and that may have events for a request. It waits for no other entry.
func (e *Engine) unstoredResults(ctx context.Context, request *protocol.LogsRequest) (results []*protocol.Result, _ error) {
	mayEmit, next := emittersFor(&request.Filter), request.First // results has all before next
	err := e.until(ctx, func() (missing entry.Position) {
		if request.Last > e.graph.Watermark() {
			return request.Last
		}
		for _, t := range e.graph.Unstored(next, request.Last) {
			switch {
			case t.Outcome == nil && slices.ContainsFunc(t.Entry.Claims, mayEmit):
				e.graph.Urge(t)
				missing = t.Position // the last is likely to end last
			case missing == 0:
				if next = t.Position + 1; t.Outcome != nil && len(t.Outcome.Logs) > 0 {
					results = append(results, t.Result)
				}
			}
		}
		return missing
	})
	if err != nil {
		return nil, err
	}
	e.mu.Unlock()
	return results, nil
}

// emittersFor returns a test of whether a claim lets its entry emit an event from one of a filter's addresses.
func emittersFor(filter *protocol.Filter) func(entry.Claim) bool {
	asked := make(map[common.Address]bool, len(filter.Addresses))
	for _, address := range filter.Addresses {
		asked[address] = true
	}
	return func(c entry.Claim) bool { return c.AllowsLogs() && (len(asked) == 0 || asked[c.Address]) }
}
