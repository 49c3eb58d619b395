package subscriptions

import (
	"context"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/platform/rpc"
)

// A headFollower fetches each block's header once it is sealed. The hub's lock guards its fields.
type headFollower struct {
	hub  *Hub
	stop context.CancelFunc
	// subscribers gives for each the last block that it is not to get.
	subscribers map[*Subscription]uint64
}

// Heads subscribes to the headers of the blocks that the head has not sealed.
func (h *Hub) Heads(client string, head chain.Head) (*Subscription, error) {
	s, err := h.newSubscription(client, 0)
	if err != nil {
		return nil, err
	}
	h = s.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heads == nil {
		ctx, stop := context.WithCancel(context.Background())
		h.heads = &headFollower{hub: h, stop: stop, subscribers: map[*Subscription]uint64{}}
		go h.heads.follow(ctx, head.LastSealed()+1)
	}
	f, active := h.heads, h.active.WithLabelValues("newHeads")
	f.subscribers[s] = head.LastSealed()
	active.Inc()
	s.leave = func() {
		active.Dec()
		delete(f.subscribers, s)
		if len(f.subscribers) == 0 {
			f.stop()
			h.heads = nil
		}
	}
	return s, nil
}

func (f *headFollower) follow(ctx context.Context, next uint64) {
	source := f.hub.config.Source
	moved := f.hub.watchdog(ctx, func() { f.endAll(ErrNoLog) })
	for awaitRound(ctx, roundInterval) {
		head, err := source.Head(ctx)
		if err == nil && next > head.Number() {
			moved()
		}
		for err == nil && next <= head.Number() {
			var block *chain.Span
			if block, err = source.Span(ctx, head, next); err == nil {
				f.publish(block)
				next++
				moved()
			}
		}
		if rpc.CodeOf(err) == rpc.Pruned { // any other failure may pass
			f.endAll(err)
		}
	}
}

func (f *headFollower) publish(block *chain.Span) {
	json := f.hub.config.EncodeHeader(block)
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	m := newMessage(json, max(len(f.subscribers), 1))
	for s, after := range f.subscribers {
		switch {
		case block.Number <= after:
		case s.reserve(m):
			s.publish(m)
		default:
			s.end(ErrBehind)
		}
	}
}

func (f *headFollower) endAll(why error) {
	f.hub.mu.Lock()
	defer f.hub.mu.Unlock()
	for s := range f.subscribers {
		s.end(why)
	}
}
