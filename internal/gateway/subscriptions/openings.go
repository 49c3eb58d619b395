package subscriptions

import (
	"context"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/model/protocol"
)

// openings are the logs of the opening transactions of one round's blocks. No group has them, so the round itself fetches them.
type openings struct {
	fetched bool // false if no subscription wanted them
	events  []protocol.Event
}

// fetchOpenings returns those of the blocks that no round has planned, up to the head's latest block.
func (f *logFollower) fetchOpenings(ctx context.Context, head chain.Head) (o openings, err error) {
	f.hub.mu.Lock()
	first := f.plannedBlock + 1
	o.fetched = f.wantingOpenings > 0
	f.hub.mu.Unlock()
	if o.fetched && first <= head.Number() {
		o.events, err = f.hub.config.Source.Openings(ctx, head, protocol.Filter{}, first, head.Number())
	}
	return o, err
}

// holdOpenings must precede the round's move of planned, so that no later event is released before them.
func (f *logFollower) holdOpenings(events []protocol.Event) {
	given := map[string]int{}
	for i := range events {
		f.hold(&events[i], given)
	}
	if len(events) > 0 {
		f.askForRelease()
	}
}
