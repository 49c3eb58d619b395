package order

import "weft.dev/weft/internal/model/protocol"

// Teams answers protocol.Teams.
func (m *Machine) Teams(request *protocol.TeamsRequest) *protocol.TeamsReply {
	return m.teams.Read(request, m.clockMs)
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
