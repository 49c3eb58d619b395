package quota

import (
	"context"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
// context ends. While no sequencer leads, the meter goes by what it has. What a gateway
// that is killed has not reported, the sequencers charge by themselves.
func (m *Meter) Run(ctx context.Context, env *node.Env) {
	env.OnHealth(func(health *protocol.HealthReply) { health.TeamsVersion = m.knownVersion() })
	protocol.RevokeKeys.Handle(env.Server, func(_ context.Context, r *protocol.Revocation) (*protocol.None, error) {
		m.revokeAhead(r)
		return new(protocol.None), nil
	})
	r := reporter{meter: m, report: protocol.UsageReport{Gateway: env.Self.Name, Life: m.life}}
	r.deliver = func(ctx context.Context, report *protocol.UsageReport) error {
		_, _, err := peers.AskLeader(ctx, env.Network, protocol.ReportUsage, report)
		return err
	}
	for ticks := time.Tick(syncInterval); ctx.Err() == nil; {
		m.countGateways(len(env.Network.WithRole(cluster.Gateway)))
		m.listAdmitted()
		err := r.send(ctx)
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
	r.finish(last)
}

// A reporter numbers a meter's reports, so that the log applies each once.
type reporter struct {
	meter   *Meter
	deliver func(context.Context, *protocol.UsageReport) error
	report  protocol.UsageReport // has Teams until it is known to have arrived
}

// send makes one report, or repeats one that may not have arrived, under the same number.
func (r *reporter) send(ctx context.Context) error {
	if !r.hasMore() {
		return nil
	}
	err := r.deliver(ctx, new(r.report))
	if err == nil {
		r.report.Teams = nil
	}
	return err
}

func (r *reporter) hasMore() bool {
	if r.report.Teams == nil {
		r.report.Teams, r.report.Number = r.meter.takeUnsent(), r.report.Number+1
	}
	return r.report.Teams != nil
}

// finish reports until no charge is left. If that fails, the sequencers make up for it.
func (r *reporter) finish(ctx context.Context) {
	for r.hasMore() && r.send(ctx) == nil {
	}
}

// listAdmitted has the next report name each team that has a deposit here. The sequencers take back that of a team which seems to be idle.
func (m *Meter) listAdmitted() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t := range m.admitted {
		m.list(t)
	}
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
	maps.DeleteFunc(m.revokedAt, func(_ common.Hash, version uint64) bool { return version <= reply.Version })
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
