package order

import (
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

// Teams answers protocol.Teams.
func (m *Machine) Teams(request *protocol.TeamsRequest) *protocol.TeamsReply {
	return m.teams.Read(request, m.clockMs)
}

// ExportTeams returns a function, safe to call from any goroutine, that encodes the teams as they are now.
func (m *Machine) ExportTeams() (encode func() *protocol.TeamsExport) {
	state, clockMs := m.teams.State(), m.clockMs
	return func() *protocol.TeamsExport {
		data, _ := state.MarshalMsg(nil) // nothing in it can fail to encode
		return &protocol.TeamsExport{Format: compat.SequencerSnapshot.Oldest, ClockMs: clockMs, State: data}
	}
}

// serveTeams returns nil unless the request is about teams.
func (m *Machine) serveTeams(request *protocol.SubmitRequest) *protocol.SubmitReply {
	switch {
	case request.Team != nil:
		return &protocol.SubmitReply{Team: m.teams.Change(request.Team, m.clockMs)}
	case request.Usage != nil:
		m.teams.Report(request.Usage, m.clockMs)
		return &protocol.SubmitReply{}
	}
	return nil
}
