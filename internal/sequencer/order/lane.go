package order

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
)

// gatewayLifeMs is how long a gateway or lane counts as alive after its last request. A node that runs sends one every 100 ms at least.
const gatewayLifeMs = 300

// A lane that two gateways have passed within shunnedForMs is shunned for as long, so that all use one other in its place, and not
// each its own. One gateway is not enough: if the fault were its own, it would condemn every lane in turn.
const shunnedForMs = 8000

// A gateway is what the log knows of a node that submits attempts.
type gateway struct {
	HeardMs  int64
	LaneOnly bool
	WaitedMs uint32
	// OutpacedMs is since when another node has been far quicker. It is 0 unless this node is the lane, or may have shares.
	OutpacedMs int64
	// The last gateway that has passed its lane, and when.
	PassedBy       string
	PassedMs       int64
	ShunnedUntilMs int64

	// These count only before compat.LaneByWait: see lane_gaps.go.
	AwayMs int64 // by how much its long gaps are ahead
	Fitful bool
}

func (g gateway) waited() time.Duration { return time.Duration(g.WaitedMs) * time.Millisecond }

func (m *Machine) hear(request *protocol.SubmitRequest) {
	if !m.head.Rules.Has(compat.LaneByWait) {
		m.hearGaps(request)
		return
	}
	if request.Gateway == "" { // the empty name stands for no node, as the lane and as its heir
		return
	}
	g := m.gateways[request.Gateway]
	g.HeardMs, g.LaneOnly, g.WaitedMs = m.clockMs, request.LaneOnly, request.WaitedMs
	m.gateways[request.Gateway] = g
	for _, name := range request.Passed {
		m.notePassed(name, request.Gateway)
	}
	if request.Proposed != nil {
		m.takeProposal(request.Gateway, request.Proposed)
	}
}

func (m *Machine) notePassed(name, by string) {
	g, known := m.gateways[name]
	if !known {
		return
	}
	if g.PassedBy != "" && g.PassedBy != by && m.clockMs-g.PassedMs < shunnedForMs {
		g.ShunnedUntilMs = m.clockMs + shunnedForMs
	}
	g.PassedBy, g.PassedMs = by, m.clockMs
	m.gateways[name] = g
}

func (m *Machine) isShunned(name string) bool { return m.clockMs < m.gateways[name].ShunnedUntilMs }

func (m *Machine) alive(name string) bool {
	g, known := m.gateways[name]
	return known && m.clockMs-g.HeardMs <= gatewayLifeMs
}

// live lists, in order, either the lane nodes or the gateways that are alive.
func (m *Machine) live(laneOnly bool) (names []string) {
	for name, g := range m.gateways {
		if g.LaneOnly == laneOnly && m.alive(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (m *Machine) forgetGateways() {
	maps.DeleteFunc(m.gateways, func(name string, _ gateway) bool { return !m.alive(name) })
}

// nameLanes follows each record.
func (m *Machine) nameLanes(requests []*protocol.SubmitRequest) {
	if !m.head.Rules.Has(compat.LaneByWait) {
		m.nameLaneByGaps()
		return
	}
	term := m.lane.Term
	m.nameLane()
	m.reviseDivision(requests, m.lane.Term != term)
}

// nameLane leaves the lane where it is, unless a node deserves it more.
func (m *Machine) nameLane() {
	named := m.gateways[m.lane.Node]
	if named.LaneOnly && named.OutpacedMs == 0 && !detector.IsSlow(named.waited()) && m.alive(m.lane.Node) && !m.isShunned(m.lane.Node) {
		return // as after nearly every record
	}
	var heir string
	for name := range m.gateways {
		if m.deservesLane(name) && (heir == "" || m.isBetterHeir(name, heir)) {
			heir = name
		}
	}
	isOutpaced := heir != "" && m.alive(m.lane.Node) && detector.ShouldYield(named.waited(), m.gateways[heir].waited())
	if isOutpaced {
		// If all have become slow or quick together, the others have said so too within gatewayLifeMs.
		if since := cmp.Or(named.OutpacedMs, m.clockMs); m.clockMs-since < gatewayLifeMs {
			m.setOutpaced(m.lane.Node, since)
			return
		}
	}
	if named.OutpacedMs != 0 {
		m.setOutpaced(m.lane.Node, 0)
	}
	if heir != "" {
		m.lane = protocol.Lane{Node: heir, Term: m.lane.Term + 1}
	}
}

func (m *Machine) setOutpaced(name string, sinceMs int64) {
	g := m.gateways[name]
	g.OutpacedMs = sinceMs
	m.gateways[name] = g
}

// deservesLane reports whether a node should take over from the one that is named. It never holds both ways, so the lane can't swing.
func (m *Machine) deservesLane(name string) bool {
	switch named, other := m.gateways[m.lane.Node], m.gateways[name]; {
	case name == m.lane.Node || !m.alive(name):
		return false
	case !m.alive(m.lane.Node):
		return true
	case m.isShunned(name) || m.isShunned(m.lane.Node):
		return !m.isShunned(name)
	case detector.ShouldYield(named.waited(), other.waited()):
		return true
	default: // A gateway only stands in. The margin keeps a lane node that is nearly slow from coming and going.
		return other.LaneOnly && !named.LaneOnly && !detector.ShouldYield(2*other.waited(), named.waited())
	}
}

// isBetterHeir is a total order: a node that is not shunned comes first, then one that is not slow, then a lane node, and then the first by name.
func (m *Machine) isBetterHeir(name, than string) bool {
	a, b := m.gateways[name], m.gateways[than]
	switch isSlow := detector.IsSlow(a.waited()); {
	case m.isShunned(name) != m.isShunned(than):
		return !m.isShunned(name)
	case isSlow != detector.IsSlow(b.waited()):
		return !isSlow
	case a.LaneOnly != b.LaneOnly:
		return a.LaneOnly
	}
	return name < than
}
