package order

import (
	"cmp"
	"fmt"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/teams"
)

// Resume returns a machine that continues a log from its ledger, with the teams of an earlier machine.
// Its first proposal begins a new block. It is ready for a Snapshot.
func Resume(file *cluster.File, l *ledger.Ledger, exported *protocol.TeamsExport) (*Machine, error) {
	if err := cmp.Or(compat.Rules.Check(l.Head.Rules), compat.SequencerSnapshot.Check(exported.Format)); err != nil {
		return nil, err
	}
	var state teams.State
	if _, err := state.UnmarshalMsg(exported.State); err != nil {
		return nil, fmt.Errorf("order: malformed teams: %w", err)
	}
	state.Books = nil // the ledger does not know who pays for what is unfinished
	m := New(file)
	m.head, m.clockMs, m.teams = l.Head, exported.ClockMs, teams.Restore(state)
	// It knows no writers, so it must take no witness from before the head.
	m.writers.floor, m.writers.turn, m.writers.fresh = l.Head.Position, l.Head.Position, true
	for address, nonce := range l.Nonces {
		m.senders.nonces.set(address, nonce)
	}
	for _, unfinished := range l.Unfinished { // gateways will adopt them
		for _, e := range unfinished {
			m.senders.add(&attempt{Entry: e, Verdict: entry.Void, PlacedMs: m.clockMs, SavedMs: m.clockMs})
		}
	}
	for hash := range l.Code {
		m.code.add(hash)
	}
	m.placement = m.placement.With(l.Placements...)
	for _, move := range l.Moves { // to copy or drop a page again does no harm
		startPhase(&move, move.Phase, move.Groups)
		m.moves = append(m.moves, move)
	}
	return m, nil
}
