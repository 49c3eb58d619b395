package order

import (
	"maps"
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

// gatewayLifeMs is how long a gateway or lane counts as alive after its last request.
const gatewayLifeMs = 300

// A gateway is what the log knows of a node that submits attempts.
type gateway struct {
	HeardMs  int64
	LaneOnly bool
}

func (m *Machine) hear(request *protocol.SubmitRequest) {
	m.gateways[request.Gateway] = gateway{m.clockMs, request.LaneOnly}
}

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

// nameLane leaves the lane where it is, unless its node is silent, or is a gateway that stands in for a lane node which is alive.
func (m *Machine) nameLane() {
	alive := m.alive(m.lane.Node)
	if alive && m.gateways[m.lane.Node].LaneOnly {
		return
	}
	candidates := m.live(true)
	if len(candidates) == 0 && !alive {
		candidates = m.live(false)
	}
	if len(candidates) > 0 {
		m.lane = protocol.Lane{Node: candidates[0], Term: m.lane.Term + 1}
	}
}
