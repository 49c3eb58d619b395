package order

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	teams1 "weft.dev/weft/internal/model/version1/teams"
	"weft.dev/weft/internal/sequencer/teams"
)

// Teams answers protocol.Teams.
func (m *Machine) Teams(request *protocol.TeamsRequest) *protocol.TeamsReply {
	reply := m.teams.Read(request, m.clockMs)
	if request.Top == 0 {
		reply.Position = m.head.Position
		reply.Unsettled = m.senders.unsettled.list()
	}
	return reply
}

// Credited answers protocol.Credited.
func (m *Machine) Credited(request *protocol.CreditedRequest) *protocol.CreditedReply {
	return &protocol.CreditedReply{Through: m.teams.Credited(request.Group)}
}

// ExportTeams returns a function, safe to call from any goroutine, that encodes the teams as they are now.
func (m *Machine) ExportTeams() (encode func() *protocol.TeamsExport) {
	state, clockMs, position, unsettled := m.teams.State(), m.clockMs, m.head.Position, m.senders.unsettled.list()
	return func() *protocol.TeamsExport {
		slices.Sort(unsettled)
		return exportOf(state, clockMs, position, unsettled)
	}
}

func exportOf(state teams.State, clockMs int64, position entry.Position, unsettled []entry.Position) *protocol.TeamsExport {
	data, _ := state.MarshalMsg(nil) // nothing in it can fail to encode
	return &protocol.TeamsExport{Format: compat.Written, ClockMs: clockMs, State: data, Position: position, Unsettled: unsettled}
}

func importTeams(exported *protocol.TeamsExport) (*teams.Registry, error) {
	if err := compat.SequencerSnapshot.Check(exported.Format); err != nil {
		return nil, err
	}
	var state teams.State
	var err error
	if exported.Format == compat.Version1 {
		err = stored.From1(exported.State, &state, func(old *teams1.State) teams.State { return teams.StateFrom1(old, exported.ClockMs) })
	} else {
		err = stored.Whole(state.UnmarshalMsg(exported.State))
	}
	if err != nil {
		return nil, fmt.Errorf("the teams: %w", err)
	}
	return teams.Restore(state), nil
}

// UpdateTeams returns an export with the settings that later batches hold, and the names of the teams that it had to leave out.
// See teams.Registry.Update.
func UpdateTeams(exported *protocol.TeamsExport, later []entry.TeamSettings) (_ *protocol.TeamsExport, leftOut []string, _ error) {
	registry, err := importTeams(exported)
	if err != nil {
		return nil, nil, err
	}
	leftOut = registry.Update(later, exported.ClockMs)
	return exportOf(registry.State(), exported.ClockMs, exported.Position, exported.Unsettled), leftOut, nil
}

// A Recount brings exported accounts up to the end of a recovered log.
type Recount struct {
	teams   *teams.Registry
	clockMs int64
}

// NewRecount takes the teams' settings from one export, and their accounts from the same or an earlier one.
// The caller then charges, in order, each entry whose end that one does not know.
func NewRecount(settings, accounts *protocol.TeamsExport) (*Recount, error) {
	newest, err := importTeams(settings)
	if err != nil {
		return nil, err
	}
	base, err := importTeams(accounts)
	if err != nil {
		return nil, err
	}
	if err := newest.TakeAccounts(base); err != nil {
		return nil, err
	}
	return &Recount{newest, settings.ClockMs}, nil
}

// Charge takes an entry with its outcome.
func (r *Recount) Charge(e *entry.Entry, verdict entry.Verdict, gas uint64, growth *entry.Growth) {
	if verdict != entry.Void {
		r.teams.Count(e, gas, growth)
	}
}

// Export returns the teams as of the log's end.
func (r *Recount) Export(end entry.Position) *protocol.TeamsExport {
	return exportOf(r.teams.State(), r.clockMs, end, nil)
}

// serveTeams returns nil unless the request is about teams.
func (m *Machine) serveTeams(request *protocol.SubmitRequest, batch *entry.Batch) *protocol.SubmitReply {
	switch {
	case request.Team != nil:
		changed := m.teams.Change(request.Team, m.clockMs)
		if changed.Refusal == "" {
			batch.Teams = entry.MergeTeams(batch.Teams, m.teams.SettingsAfter(request.Team))
		}
		return &protocol.SubmitReply{Team: changed}
	case request.Refusals != nil:
		m.teams.CountRefusals(request.Refusals, m.clockMs)
		return &protocol.SubmitReply{}
	case request.Credits != nil:
		if request.Credits.Through <= m.head.Position { // or else the host has run another log
			m.teams.Credit(request.Credits)
		}
		return &protocol.SubmitReply{}
	}
	return nil
}
