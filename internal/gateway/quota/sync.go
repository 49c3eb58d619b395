package quota

import (
	"context"
	"math/rand/v2"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

const (
	syncInterval = 500 * time.Millisecond
	// lastReportWait bounds how long a gateway that is stopping tries to hand in its charges.
	lastReportWait = 300 * time.Millisecond
)

// Run reports the meter's charges to the log and reads everybody's back, until the
// context ends. While no sequencer leads, the meter goes by what it has. A gateway
// that is killed takes the charges since its last report with it.
func (m *Meter) Run(ctx context.Context, env *node.Env) {
	env.OnHealth(func(health *protocol.HealthReply) { health.TeamsVersion = m.knownVersion() })
	report := &protocol.UsageReport{Gateway: env.Self.Name, Life: rand.Uint64()}
	// send repeats a report that may not have arrived, under the same number.
	send := func(ctx context.Context) error {
		if report.Teams == nil {
			report.Teams, report.Number = m.takeUnsent(), report.Number+1
		}
		if report.Teams == nil {
			return nil
		}
		_, _, err := peers.AskLeader(ctx, env.Network, protocol.ReportUsage, report)
		if err == nil {
			report.Teams = nil
		}
		return err
	}
	for ticks := time.Tick(syncInterval); ctx.Err() == nil; {
		m.countGateways(len(env.Network.WithRole(cluster.Gateway)))
		err := send(ctx)
		if err == nil {
			var reply *protocol.TeamsReply
			if reply, _, err = peers.AskLeader(ctx, env.Network, protocol.Teams, &protocol.TeamsRequest{After: m.knownVersion()}); err == nil {
				m.update(reply)
			}
		}
		if err != nil && ctx.Err() == nil {
			env.Log.Warn("can't bring the teams' accounts up to date", "err", err)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastReportWait)
	defer cancel()
	_ = send(last) // the teams get the rest for free
}

func (m *Meter) countGateways(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gateways = int64(max(n, 1))
}

func (m *Meter) knownVersion() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.version
}

// update takes in a reply that covers all that takeUnsent has returned.
func (m *Meter) update(reply *protocol.TeamsReply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, settings := range reply.Teams {
		m.configure(settings)
	}
	now := m.now()
	for i := range reply.Accounts {
		account := &reply.Accounts[i]
		m.teams[account.Team].adopt(account, now)
	}
	if m.version == 0 {
		close(m.loaded)
	}
	m.version = reply.Version
}
