package relay

import (
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A host that has been silent for a few times this long, while others of its
	// group were heard, holds nothing back: it can copy from them.
	graceBlocks   = 5 * entry.BlocksPerSecond
	gatherTimeout = time.Second
)

// reports are what hosts say of their disks, by group.
type reports map[entry.Group]*report

// A report is the lowest Durable of two periods. They end only when a host is
// heard, so a group that stops is remembered as it was.
type report struct {
	current, previous entry.Position
	began, heard      uint64 // blocks, which no clock can stop
}

func (rs reports) note(g entry.Group, durable entry.Position, now uint64) {
	r := rs[g]
	switch {
	case r == nil || now > r.heard+graceBlocks: // what was heard long ago is no longer true
		rs[g] = &report{durable, durable, now, now}
	case now >= r.began+graceBlocks:
		*r = report{durable, r.current, now, now}
	default:
		r.current, r.heard = min(r.current, durable), now
	}
}

func (m *recent) restarts() (all []protocol.Restart) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for g, r := range m.reports {
		all = append(all, protocol.Restart{Group: g, Durable: min(r.current, r.previous), Block: r.heard})
	}
	return all
}

// durablePositions returns where each group would restart, by what all relays have heard.
// A group that none has heard may need everything.
func (r *Relay) durablePositions(ctx context.Context) []entry.Position {
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	all := r.recent.restarts()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, other := range r.env.Network.Others(r.env.Network.Relays()) {
		calls.Go(func() {
			if reply, err := protocol.Restarts.Call(ctx, other.Peer, &protocol.None{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				all = append(all, reply.Restarts...)
			}
		})
	}
	calls.Wait()
	groups := 0
	for _, g := range r.env.Network.Groups() {
		groups = int(g) + 1
	}
	durable := RestartPositions(all, groups)
	for g := range durable {
		if len(r.env.Network.Hosts(entry.Group(g))) == 0 { // it has been removed
			durable[g] = entry.Forever
		}
	}
	return durable
}

// RestartPositions returns each group's lowest position among those that were heard last.
func RestartPositions(all []protocol.Restart, groups int) []entry.Position {
	heard := map[entry.Group]uint64{}
	for _, r := range all {
		heard[r.Group] = max(heard[r.Group], r.Block)
	}
	durable, known := make([]entry.Position, groups), make([]bool, groups)
	for _, r := range all {
		if g := int(r.Group); g < groups && r.Block+graceBlocks >= heard[r.Group] && (!known[g] || r.Durable < durable[g]) {
			durable[g], known[g] = r.Durable, true
		}
	}
	return durable
}
