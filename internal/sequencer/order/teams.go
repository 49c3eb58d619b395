package order

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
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

// Opening returns the request that a leader must put first in its first record, or nil.
//
// A new machine takes the anonymous quota from its own cluster file, which may be edited, or differ from the others'. The request
// replaces that by the leader's. Earlier releases made no such record, so until rules 3 their sequencers may differ unseen.
func (m *Machine) Opening() *protocol.SubmitRequest {
	if m.head.Rules.Has(compat.LoggedAnonymousQuota) {
		return nil
	}
	quota := m.AnonymousQuota()
	return &protocol.SubmitRequest{Team: &protocol.TeamChange{Name: cluster.Anonymous, GasPerSecond: &quota.GasPerSecond, StateBytes: &quota.StateBytes, Deploy: &quota.Deploy}}
}

// AnonymousQuota is the one in force.
func (m *Machine) AnonymousQuota() cluster.Quota { return m.teams.AnonymousQuota() }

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

// ReserveTeams returns an export in which all numbers up to one are taken. See teams.Registry.Reserve.
func ReserveTeams(exported *protocol.TeamsExport, last uint16) (*protocol.TeamsExport, error) {
	registry, err := importTeams(exported)
	if err != nil {
		return nil, err
	}
	registry.Reserve(last, exported.ClockMs)
	return exportOf(registry.State(), exported.ClockMs, exported.Position, exported.Unsettled), nil
}

// A Recount brings exported accounts up to the end of a recovered log.
type Recount struct {
	teams   *teams.Registry
	clockMs int64
	since   uint64 // the version of the teams from which it counts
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
	since := base.State().Version
	if err := newest.TakeAccounts(base); err != nil {
		return nil, err
	}
	return &Recount{newest, settings.ClockMs, since}, nil
}

// Charge takes an entry with its outcome.
func (r *Recount) Charge(e *entry.Entry, verdict entry.Verdict, gas uint64, growth *entry.Growth) {
	if verdict != entry.Void {
		r.teams.Count(e, gas, growth)
	}
}

// Remember takes the contracts that an entry has created. isDirect is as in protocol.Payer.
//
// An entry from before compat.LoggedKeys does not say whether the client had a key. A team pays without one only for calls of contracts
// that it sponsors. What such a call has created may be a stranger's, so it is left to the operator.
func (r *Recount) Remember(e *entry.Entry, contracts []common.Address, to *common.Address, isDirect bool) {
	mayBeKeyless := r.teams.NameOf(e.Payer) == cluster.Anonymous || to != nil && r.teams.MayHaveSponsored(e.Payer, *to, r.since)
	if e.HasKey || !e.Rules.Has(compat.LoggedKeys) && !mayBeKeyless {
		r.teams.Remember(e, contracts, isDirect)
	}
}

// Export returns the teams as of the log's end.
func (r *Recount) Export(end entry.Position) *protocol.TeamsExport {
	return exportOf(r.teams.State(), r.clockMs, end, nil)
}

// serveTeams returns nil unless the request is about teams.
func (m *Machine) serveTeams(request *protocol.SubmitRequest, batch *entry.Batch) *protocol.SubmitReply {
	switch {
	case request.Team != nil && m.head.Rules.Has(compat.KeyedTeamChanges) && m.teams.Revoked(&protocol.Payer{Team: request.Team.Name, Key: request.Team.ByKey}):
		return &protocol.SubmitReply{Team: &protocol.TeamChanged{Refusal: "the API key has been revoked"}}
	case request.Team != nil && request.Team.Voucher != nil:
		return &protocol.SubmitReply{Team: m.teams.Vouch(request.Team.Name, request.Team.Voucher, int64(m.head.Time))}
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
			if unclaimed := m.teams.Credit(request.Credits); m.head.Rules.Has(compat.UnclaimedCredits) {
				m.teams.KeepUnclaimed(unclaimed)
			}
		}
		return &protocol.SubmitReply{}
	}
	return nil
}
