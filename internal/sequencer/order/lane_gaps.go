package order

import (
	"slices"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

// This file names the lane under rules 2 and 3, for sequencers that apply an earlier release's records again.

const (
	// A node that runs sends a request every 100 ms at least. One that keeps stopping for less than gatewayLifeMs stays alive, but
	// as the lane it would cost a transaction that long at each step. So each gap of over longGapMs counts against it, and each other for it.
	// It is fitful from when the first are ahead by fitfulMs until the others have caught up, which takes twice that at most.
	// Shorter stops show only to the node itself. Each time that it tells of them counts as a long gap.
	longGapMs = 150
	fitfulMs  = 1000
)

func (m *Machine) hearGaps(request *protocol.SubmitRequest) {
	g, known := m.gateways[request.Gateway]
	gap := m.clockMs - g.HeardMs
	if m.head.Rules.Has(compat.ReportedStops) && slices.Contains(request.Delayed, protocol.AllDelayed) {
		gap = gatewayLifeMs
	}
	if known && gap > longGapMs {
		g.AwayMs = min(g.AwayMs+min(gap, gatewayLifeMs), 2*fitfulMs) // one long stop is no habit
	} else {
		g.AwayMs = max(g.AwayMs-gap, 0)
	}
	g.HeardMs, g.LaneOnly, g.Fitful = m.clockMs, request.LaneOnly, g.AwayMs >= fitfulMs || g.Fitful && g.AwayMs > 0
	m.gateways[request.Gateway] = g
}

// nameLaneByGaps leaves the lane where it is, unless there is a better node for it. Any that is alive is better than
// a silent one, a steady one is better than a fitful one, and among those that are alike a lane node is better than a gateway.
func (m *Machine) nameLaneByGaps() {
	const best = 4
	rank := func(name string) (rank int) {
		if !m.alive(name) {
			return 0
		}
		g := m.gateways[name]
		// If all keep stopping, the lane must not pass to each in turn for being a little behind in that.
		if rank = best; g.Fitful || name != m.lane.Node && g.AwayMs > gatewayLifeMs {
			rank -= 2
		}
		if !g.LaneOnly {
			rank--
		}
		return rank
	}
	named, toBeat := m.lane.Node, rank(m.lane.Node)
	if toBeat == best {
		return
	}
	for name := range m.gateways {
		if r := rank(name); r > toBeat || r == toBeat && named != m.lane.Node && name < named {
			named, toBeat = name, r
		}
	}
	if named != m.lane.Node {
		m.lane = protocol.Lane{Node: named, Term: m.lane.Term + 1}
	}
}
