package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
)

// Replicas that differ without a majority stop, each at a position of its own. Each is judged by its state there.

// errHalted ends the replay before an entry whose hosts have all stopped.
var errHalted = errors.New("the entry's hosts have stopped")

// findHalted notes where each host has stopped for a dispute.
func (a *auditor) findHalted() {
	a.halted = map[string]entry.Position{}
	for name, stock := range health.AskAll(a.net.WithRole(cluster.Host), protocol.Stock, &protocol.StockRequest{At: entry.Forever}) {
		if stock.Disputed {
			a.halted[name] = stock.Stored
			a.Unchecked = append(a.Unchecked, fmt.Sprintf("%s: it has stopped at position %d, because it differs from a replica, and is checked only up to there", name, stock.Stored))
		}
	}
}

// compareHalted compares the state of the hosts that have stopped at a position. The replay must have come to just after it.
func (a *auditor) compareHalted(ctx context.Context, at entry.Position) {
	for name, end := range a.halted {
		if end != at {
			continue
		}
		host := a.net.Member(name)
		differs := func(format string, args ...any) { a.Mismatches.Addf(name+" "+format, args...) }
		if _, err := a.compareHost(ctx, host, at, a.facts(at)(host.Group), differs); err != nil {
			a.Unchecked = append(a.Unchecked, fmt.Sprintf("%s: %v", name, err))
		}
	}
}

// isHalted reports whether a host that takes part in an entry has stopped before it.
func (a *auditor) isHalted(e *entry.Entry) bool {
	for name, end := range a.halted {
		if end < e.Position && slices.Contains(e.Groups, a.net.Member(name).Group) {
			return true
		}
	}
	return false
}
