package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// One replica of a group reports at this interval, if anything has been cleared. The others stand by.
	creditsEvery = 500 * time.Millisecond
	// creditsInReport keeps a report under about 100 KB.
	creditsInReport = 4096
	creditsTimeout  = 5 * time.Second
)

// reportCredits tells the sequencers whose state the group has cleared. A group that clears nothing sends nothing.
func (r *replica) reportCredits(ctx context.Context) error {
	var credited, due entry.Position                           // the accounts have the credits up to the first, and should have those up to the second
	for pause := rand.N(creditsEvery); wait.For(ctx, pause); { // hosts that start together would otherwise all report together
		last := r.store.LastCredit()
		if pause = protocol.StandbyCreditsEvery; r.reportsFirst() {
			pause, due = wait.UntilBeat(creditsEvery), last
		}
		// Only a host that follows the log knows that its store is of this log.
		if credited < due && r.engines.Running() != nil && !r.disputed.Load() {
			var err error
			if credited, err = r.sendCredits(ctx, due); err != nil && ctx.Err() == nil {
				r.env.Log.Warn("can't report the teams' credits", "error", err)
			}
		}
		due = last
	}
	return ctx.Err()
}

// reportsFirst is true for one replica of a group, whatever the zones.
func (r *replica) reportsFirst() bool {
	isBefore := func(m *peers.Member) bool { return !m.Archive && m.Name < r.env.Self.Name }
	return !r.env.Self.Archive && !slices.ContainsFunc(r.env.Network.Hosts(r.env.Self.Group), isBefore)
}

// sendCredits brings the accounts up to a position of the store at least, and returns how far they have got.
func (r *replica) sendCredits(ctx context.Context, due entry.Position) (credited entry.Position, _ error) {
	ctx, cancel := context.WithTimeout(ctx, creditsTimeout)
	defer cancel()
	_, sequencers := r.env.Network.RelaysByRole() // the leader comes last
	known, err := peers.Ask(ctx, sequencers, protocol.Credited, &protocol.CreditedRequest{Group: r.env.Self.Group}, creditsEvery)
	if err != nil {
		return 0, err
	}
	for credited = known.Through; credited < due; {
		report := r.store.Credits(credited, creditsInReport)
		if _, err := peers.Ask(ctx, sequencers, protocol.ReportCredits, report, creditsEvery); err != nil {
			return credited, err
		}
		credited = report.Through
	}
	return credited, nil
}
