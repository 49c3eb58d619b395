package relay

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// End returns how far the log has arrived.
func (r *Relay) End() protocol.Head { return r.recent.end() }

// WhyFull is Full without the wait for the next look at history.
func (r *Relay) WhyFull() string { return r.whyFull() }

// StalledSealing is the health's UnsealedMs without that wait.
func (r *Relay) StalledSealing() time.Duration { return r.stalledSealing() }

// TakeAllTurns stands for as many nodes that catch up as may read at once.
func (r *Relay) TakeAllTurns() (end func()) {
	for range r.turns.atOnce {
		r.turns.take(context.Background(), 0)
	}
	return func() {
		for range r.turns.atOnce {
			r.turns.end()
		}
	}
}

// WaitingForTurns counts the readers that wait.
func (r *Relay) WaitingForTurns() int {
	r.turns.mu.Lock()
	defer r.turns.mu.Unlock()
	return len(r.turns.waiting)
}
