package order

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
)

// This file keeps the protocol.Division. Its Lanes are the lane nodes that are fit, and each share's node is one of those.
// The rules do not judge whether a division is a good one: the named lane does that.

// takeProposal takes the named lane's shares, if it has made them from the division in force and they are well formed.
func (m *Machine) takeProposal(from string, proposed *protocol.Division) {
	if from != m.lane.Node || proposed.Version != m.division.Version || len(proposed.Shares) > protocol.MostFamilies {
		return
	}
	for i, share := range proposed.Shares {
		isInOrder := i == 0 || proposed.Shares[i-1].Family < share.Family
		if !isInOrder || share.Seat.Loop >= protocol.MostLoops || !slices.Contains(m.division.Lanes, share.Seat.Node) {
			return
		}
	}
	m.setDivision(m.division.Lanes, slices.Clone(proposed.Shares))
}

// setDivision may give two divisions of one batch the same version. Only the last is ever sent.
func (m *Machine) setDivision(lanes []string, shares []protocol.LaneShare) {
	m.division = &protocol.Division{Version: m.head.Seq, Lanes: lanes, Shares: shares}
}

// reviseDivision follows nameLane. It lets in the lane nodes that have just spoken and are fit, and takes their shares from those that are not.
func (m *Machine) reviseDivision(requests []*protocol.SubmitRequest, isNewTerm bool) {
	old := m.division
	lanes := old.Lanes
	for _, name := range old.Lanes {
		if !m.keepsShare(name) {
			lanes = slices.DeleteFunc(slices.Clone(lanes), func(other string) bool { return other == name })
		}
	}
	for _, request := range requests {
		if request != nil && request.LaneOnly && !slices.Contains(lanes, request.Gateway) && m.deservesShare(request.Gateway) {
			lanes = slices.Sorted(slices.Values(append(slices.Clone(lanes), request.Gateway)))
		}
	}
	if !isNewTerm && slices.Equal(lanes, old.Lanes) {
		return
	}
	var shares []protocol.LaneShare
	for _, share := range old.Shares {
		if slices.Contains(lanes, share.Seat.Node) {
			share.IsMoving = share.IsMoving && !isNewTerm // only the lane that began a move can end it
			shares = append(shares, share)
		}
	}
	m.setDivision(lanes, shares)
}

// mayShare leaves out speed. While a gateway stands in, no lane node has a share.
func (m *Machine) mayShare(name string) bool {
	isUsable := m.alive(name) && !m.isShunned(name) || name == m.lane.Node
	return isUsable && m.gateways[name].LaneOnly && m.gateways[m.lane.Node].LaneOnly
}

// keepsShare is for a node that has a share. Like the named lane, it keeps that until it has been outpaced for gatewayLifeMs.
func (m *Machine) keepsShare(name string) bool {
	if !m.mayShare(name) {
		return false
	}
	if name == m.lane.Node {
		return true
	}
	g, since := m.gateways[name], int64(0)
	if detector.ShouldYield(g.waited(), m.gateways[m.lane.Node].waited()) {
		since = cmp.Or(g.OutpacedMs, m.clockMs)
	}
	isKept := since == 0 || m.clockMs-since < gatewayLifeMs
	if !isKept {
		since = 0
	}
	if g.OutpacedMs != since {
		m.setOutpaced(name, since)
	}
	return isKept
}

// deservesShare has a margin, so that a node which is nearly slow does not come and go.
func (m *Machine) deservesShare(name string) bool {
	return m.mayShare(name) && !detector.ShouldYield(2*m.gateways[name].waited(), m.gateways[m.lane.Node].waited())
}
