package order

import (
	"cmp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// Resume returns a machine that continues a log from its ledger, with the teams of an earlier machine.
// Its first proposal begins a new block. It is ready for a Snapshot.
func Resume(file *cluster.File, l *ledger.Ledger, exported *protocol.TeamsExport) (*Machine, error) {
	if err := compat.Rules.Check(l.Head.Rules); err != nil {
		return nil, err
	}
	registry, err := importTeams(exported)
	if err != nil {
		return nil, err
	}
	registry.RewindCredits(l.Head.Position)
	m := New(file)
	m.head, m.clockMs, m.teams = l.Head, exported.ClockMs, registry
	// It knows no writers, so it must take no witness from before the head.
	m.writers.floor, m.writers.turn, m.writers.fresh = l.Head.Position, l.Head.Position, true
	for address, nonce := range l.Nonces {
		m.senders.nonces.setMarked(address, nonce, l.Delegated[address])
	}
	for _, unfinished := range l.Unfinished { // gateways will adopt these
		for _, e := range unfinished {
			payer := protocol.Payer{Team: m.teams.NameOf(e.Payer), HasKey: e.HasKey}
			retries := cmp.Or(l.Voids[e.Hash], maxVoids) - 1
			m.senders.add((&attempt{Verdict: entry.Void, PlacedMs: m.clockMs, SavedMs: m.clockMs, Retries: retries, Payer: payer}).keep(*e))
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
