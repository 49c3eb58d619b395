package host

import (
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// A page of packedPageBytes keeps a peer busy for a few milliseconds.
	packedPageBytes = 1 << 20
	pageTimeout     = 5 * time.Second
)

<<<<<<< HEAD
// fetchResults yields, in order, the pages of a peer's results that follow a store's, until one has
// reached the peer's end. A failure goes to tasks, whose context ctx must be, and leaves no gap.
func fetchResults(ctx context.Context, tasks *errgroup.Group, p peer, after entry.Position, results uint64) iter.Seq[*protocol.OutcomesReply] {
	missing := max(p.Results-min(p.Results, results), 1)
	span := max((p.Stored-min(p.Stored, after))/entry.Position(missing), 1) * spanResults
	var end atomic.Uint64 // the peer's, as last heard
	end.Store(uint64(p.Stored))

	type work struct {
		protocol.OutcomesRequest
		pages chan *protocol.OutcomesReply // closed only once the span is whole
	}
	todo, inOrder := make(chan work), make(chan work, spansAtOnce)
	tasks.Go(func() error {
		defer close(todo)
		defer close(inOrder)
		for last := false; !last; after += span {
			w := work{protocol.OutcomesRequest{After: after, Limit: after + span}, make(chan *protocol.OutcomesReply)}
			if last = uint64(w.Limit) >= end.Load(); last {
				w.Limit = 0
			}
			if !send(ctx, inOrder, w) || !send(ctx, todo, w) {
				return ctx.Err()
			}
		}
		return nil
	})
	for range spansAtOnce {
		tasks.Go(func() error {
			link := p.Peer.Apart()
			defer link.Close()
			for w := range todo {
				if err := fetchSpan(ctx, link, w.OutcomesRequest, w.pages); err != nil {
					return err
				}
				close(w.pages)
			}
			return nil
		})
	}
	return func(yield func(*protocol.OutcomesReply) bool) {
		for w := range inOrder {
			for whole := false; !whole; {
				select {
				case page, open := <-w.pages:
					if whole = !open; open {
						if end.Store(uint64(page.Stored)); !yield(page) {
							return
						}
					}
				case <-ctx.Done():
					return
				}
			}
		}
	}
}

func fetchSpan(ctx context.Context, link *rpc.Peer, request protocol.OutcomesRequest, pages chan<- *protocol.OutcomesReply) error {
	for {
		call, cancel := link.WhileArriving(ctx, pageTimeout)
		page, err := protocol.Outcomes.Call(call, link, &request)
		cancel()
||||||| d9dab741
// fetchResults yields, in order, the pages of a peer's results that follow a store's, until one has
// reached the peer's end. A failure goes to tasks, whose context ctx must be, and leaves no gap.
func fetchResults(ctx context.Context, tasks *errgroup.Group, p peer, after entry.Position, results uint64) iter.Seq[*protocol.OutcomesReply] {
	missing := max(p.Results-min(p.Results, results), 1)
	span := max((p.Stored-min(p.Stored, after))/entry.Position(missing), 1) * spanResults
	var end atomic.Uint64 // the peer's, as last heard
	end.Store(uint64(p.Stored))

	type work struct {
		protocol.OutcomesRequest
		pages chan *protocol.OutcomesReply // closed only once the span is whole
	}
	todo, inOrder := make(chan work), make(chan work, spansAtOnce)
	tasks.Go(func() error {
		defer close(todo)
		defer close(inOrder)
		for last := false; !last; after += span {
			w := work{protocol.OutcomesRequest{After: after, Limit: after + span}, make(chan *protocol.OutcomesReply)}
			if last = uint64(w.Limit) >= end.Load(); last {
				w.Limit = 0
			}
			if !send(ctx, inOrder, w) || !send(ctx, todo, w) {
				return ctx.Err()
			}
		}
		return nil
	})
	for range spansAtOnce {
		tasks.Go(func() error {
			link := p.Peer.Apart()
			defer link.Close()
			for w := range todo {
				if err := fetchSpan(ctx, link, w.OutcomesRequest, w.pages); err != nil {
					return err
				}
				close(w.pages)
			}
			return nil
		})
	}
	return func(yield func(*protocol.OutcomesReply) bool) {
		for w := range inOrder {
			for whole := false; !whole; {
				select {
				case page, open := <-w.pages:
					if whole = !open; open {
						if end.Store(uint64(page.Stored)); !yield(page) {
							return
						}
					}
				case <-ctx.Done():
					return
				}
			}
		}
	}
}

func fetchSpan(ctx context.Context, link *rpc.Peer, request protocol.OutcomesRequest, pages chan<- *protocol.OutcomesReply) error {
	for {
		call, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := protocol.Outcomes.Call(call, link, &request)
		cancel()
=======
// fetchResults sends on, in order, the pages of a peer's results that follow a position, until one has reached the peer's end.
//
// One page is under way at a time, and the peer does not decode it. So a host that catches up takes little from a replica that has stayed.
func fetchResults(ctx context.Context, peer *rpc.Peer, after entry.Position, onlyChecked bool, pages chan<- *protocol.OutcomesReply) error {
	link := peer.Apart()
	defer link.Close()
	for codeThrough := entry.Position(0); ; { // up to there results may have code, which only a plain page brings
		request := &protocol.OutcomesRequest{After: after, OnlyChecked: onlyChecked, Packed: after >= codeThrough}
		call, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := protocol.Outcomes.Call(call, link, request)
		if cancel(); err == nil && len(page.Packed) > 0 {
			page.Results, err = store.Unpack(page.Packed)
		}
>>>>>>> faster
		if err != nil {
			return err
		}
		if len(page.Packed) > 0 && slices.ContainsFunc(page.Results, func(r protocol.Result) bool { return len(r.Outcome.Code) > 0 }) {
			codeThrough = page.Through
			continue
		}
		request.After = page.Through
		whole := page.Through == request.Limit || request.Limit == 0 && page.Through >= page.Stored
		if !send(ctx, pages, page) { // from here on the page is the receiver's, who may cut it short
			return ctx.Err()
		}
<<<<<<< HEAD
		if whole {
||||||| d9dab741
		if request.After = page.Through; page.Through == request.Limit || request.Limit == 0 && page.Through >= page.Stored {
=======
		if after = page.Through; after >= page.Stored {
>>>>>>> faster
			return nil
		}
	}
}

// send reports whether the value was taken before the context ended.
func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
