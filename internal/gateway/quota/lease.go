package quota

import (
	"context"
	"time"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// A gateway that hears nothing can't know whether a key has been revoked. So it honours keys only
// under a lease, which each reading of the teams renews, and the operator can wait that out.

// renew follows update. askedAt is the uptime before that reply was asked for: the leader answers only once a
// quorum has confirmed it, so the reply has every revocation that was saved by then.
func (m *Meter) renew(askedAt time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.leaseEnd.Store(int64(askedAt + protocol.Lease))
	if m.renewed != nil && !m.lapsed() {
		close(m.renewed)
		m.renewed = nil
	}
}

func (m *Meter) lapsed() bool { return m.uptime() >= time.Duration(m.leaseEnd.Load()) }

// checkLease returns nil while the lease holds, and otherwise a channel that is closed once it holds again.
// It ends the grants of a lease that has run out, and so their connections. The caller holds the lock.
func (m *Meter) checkLease() <-chan struct{} {
	if m.renewed == nil && m.lapsed() {
		m.renewed = make(chan struct{})
		for digest, k := range m.keys {
			k.end(identity.ErrKeysUnconfirmed)
			m.keys[digest] = m.newKey(digest, m.teams[k.grant.Team])
		}
	}
	return m.renewed
}

// watchLease ends the lease on time for connections that ask nothing. It polls, because timers stop while a machine is suspended.
func (m *Meter) watchLease(ctx context.Context) {
	for wait.For(ctx, protocol.LeaseMargin/2) {
		m.mu.Lock()
		m.checkLease()
		m.mu.Unlock()
	}
}
