package engine

import (
	"cmp"
	"context"
	"slices"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A busy group's pages pass three stages at once: a relay cuts one, any cores decode those before it, and the graph takes the oldest.

const (
	pagesAtOnce  = 32
	pagesDecoded = 3 // at once, and ahead of the graph
)

// A page is a relay's reply. It may be used once done is closed.
type page struct {
	sent  time.Time
	after entry.Position // the graph may take it only once its watermark is there
	done  chan struct{}
	reply *protocol.FollowReply
	tasks []*schedule.Task // one for each entry
	err   error
}

func (e *Engine) newPage(sent time.Time, reply *protocol.FollowReply) *page {
	p := &page{sent: sent}
	e.fill(p, reply)
	return p
}

// fill does all for a page that needs no graph.
func (e *Engine) fill(p *page, reply *protocol.FollowReply) {
	slices.SortFunc(reply.Settled, func(a, b entry.Settlement) int { return cmp.Compare(a.Position, b.Position) })
	p.reply, p.tasks = reply, make([]*schedule.Task, len(reply.Entries))
	for i, en := range reply.Entries {
		p.tasks[i] = schedule.NewTask(en, e.env.Self.Group, message(en))
		p.tasks[i].RecordSum = reply.Records[i]
	}
}

// fetchPages sends the page that a request asks for and then, while pages are full, up to so many in all. It closes the channel.
func (e *Engine) fetchPages(ctx context.Context, request *protocol.FollowRequest, patience time.Duration, left int, pages chan<- *page) {
	p := &page{sent: time.Now(), after: request.After, done: make(chan struct{})}
	peers.Go(ctx, e.relays(), protocol.FollowPacked, request, patience, func(packed *protocol.FollowFields, err error) {
		go func() {
			hasMore := err == nil && len(packed.Part) > 0 && packed.Watermark < packed.Last
			select {
			case pages <- p:
			case <-ctx.Done():
				return
			}
			if hasMore && left > 1 && e.hasRoom() {
				next := e.followRequest()
				next.After = max(next.After, packed.Watermark)
				e.fetchPages(ctx, next, patience, left-1, pages)
			} else {
				close(pages)
			}
			if p.err = err; err == nil {
				p.err = e.decode(ctx, p, request, packed)
			}
			close(p.done)
		}()
	})
}

// decode asks again if the page is malformed, in the way that passes over the relay which gives such. That page may end sooner.
func (e *Engine) decode(ctx context.Context, p *page, request *protocol.FollowRequest, packed *protocol.FollowFields) (err error) {
	reply := (*protocol.FollowReply)(packed)
	if reply.Unpack() != nil {
		if reply, err = peers.Ask(ctx, e.relays(), protocol.Follow, request, idlePatience); err != nil {
			return err
		}
	}
	e.fill(p, reply)
	return nil
}

// takeEntries waits for a relay's next pages, and returns how many entries were new.
func (e *Engine) takeEntries(current, busy bool) (got int, _ error) {
	request, patience := e.followRequest(), idlePatience
	if busy {
		patience = BusyPatience
	}
	if !current {
		request.Need, patience = request.After, 4*BusyPatience // answered at once
	}
	ctx, cancel := context.WithCancel(e.ctx)
	defer cancel()
	pages := make(chan *page, pagesDecoded)
	e.fetchPages(ctx, request, patience, pagesAtOnce, pages)
	for {
		select {
		case p, hasMore := <-pages:
			if !hasMore {
				return got, nil
			}
			if <-p.done; p.err != nil || p.after > e.watermark() {
				return got, p.err
			}
			got += e.receive(p)
		case <-e.follower.overtaken:
			return got, nil
		case <-e.ctx.Done():
			return got, e.ctx.Err()
		}
	}
}
