package quota

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

const (
	syncInterval = 500 * time.Millisecond
	// lastReportWait bounds how long a gateway that is stopping tries to hand in its count of refusals.
	lastReportWait = 300 * time.Millisecond
)

// Run reports the meter's refusals to the log and reads the teams and their accounts, until the
// context ends. While no sequencer leads, the meter goes by what it has, but its keys lapse.
func (m *Meter) Run(ctx context.Context, env *node.Env) {
	env.OnHealth(func(health *protocol.HealthReply) { health.TeamsVersion = m.knownVersion() })
	go m.watchLease(ctx)
	m.mu.Lock()
	m.askOwners = func(keys []entry.Key) []uint16 { return ownersAtHosts(ctx, env.Network, keys) }
	m.mu.Unlock()
	r := reporter{meter: m, report: protocol.RefusalReport{Gateway: env.Self.Name, Life: m.life}}
	r.deliver = func(ctx context.Context, report *protocol.RefusalReport) error {
		_, _, err := peers.AskLeader(ctx, env.Network, protocol.ReportRefusals, report)
		return err
	}
	var reporting errgroup.Group
	reporting.SetLimit(1)
	for ticks := time.Tick(syncInterval); ctx.Err() == nil; {
		m.countGateways(len(env.Network.WithRole(cluster.Gateway)))
		// The accounts should include the report. But a log that saves nothing may still be read, and the keys must not lapse then.
		reported, done := context.WithTimeout(ctx, syncInterval)
		reporting.TryGo(func() error {
			defer done()
			if err := r.send(ctx); err != nil && ctx.Err() == nil {
				env.Log.Warn("can't report refusals", "err", err)
			}
			return nil
		})
		<-reported.Done()
		askedAt := m.uptime()
		if reply, _, err := peers.AskLeader(ctx, env.Network, protocol.Teams, &protocol.TeamsRequest{After: m.knownVersion(), Vouchers: true}); err == nil {
			m.Full.Set(reply.FullGroups)
			m.update(reply)
			m.renew(askedAt)
		} else if ctx.Err() == nil {
			env.Log.Warn("can't bring the teams' accounts up to date", "err", err)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
	_ = reporting.Wait() // it has logged its errors
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastReportWait)
	defer cancel()
	r.finish(last)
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

// update takes in the sequencers' reply.
func (m *Meter) update(reply *protocol.TeamsReply) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, settings := range reply.Teams {
		t := m.configure(settings)
		t.number = entry.OwnerAt(reply.Numbers, i)
		m.numbered[t.number] = t
	}
	m.adoptVouchers(reply)
	m.adoptAccounts(reply)
	if m.version == 0 {
		close(m.loaded)
	}
	m.version = reply.Version
}
