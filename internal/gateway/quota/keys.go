package quota

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/protocol"
)

// loadWait is how long a request with a key waits for a gateway that has just started.
const loadWait = 5 * time.Second

// Grant returns what an API key entitles its bearer to. A network that has no
// teams takes no notice of keys: it returns neither a grant nor an error.
func (m *Meter) Grant(ctx context.Context, apiKey string) (*identity.Grant, error) {
	if !m.Loaded() {
		ctx, cancel := context.WithTimeout(ctx, loadWait)
		defer cancel()
		select {
		case <-m.loaded:
		case <-ctx.Done():
			return nil, identity.ErrKeysNotLoaded
		}
	}
	digest := protocol.KeyDigest(apiKey)
	m.mu.Lock()
	defer m.mu.Unlock()
	k, known := m.keys[digest]
	if !known && len(m.teams) > 1 {
		return nil, identity.ErrUnknownKey
	}
	return k.grant, nil
}

// Loaded reports whether the meter has heard from the log.
func (m *Meter) Loaded() bool {
	select {
	case <-m.loaded:
		return true
	default:
		return false
	}
}

// revokeAhead answers protocol.RevokeKeys. A gateway that is cut off from the log may still hear the operator.
func (m *Meter) revokeAhead(r *protocol.Revocation) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.Version <= m.version {
		return
	}
	for _, digest := range r.Keys {
		m.revokedAt[digest] = max(m.revokedAt[digest], r.Version)
		if k, known := m.keys[digest]; known {
			k.revoke()
			delete(m.keys, digest)
		}
	}
}

// configure puts a team's settings in force, for connections that are open too.
func (m *Meter) configure(settings protocol.Team) *team {
	t := m.teams[settings.Name]
	if t == nil {
		t = &team{calls: rate.NewLimiter(rate.Inf, 1<<30), gas: bucket{drainedAt: m.now()}}
		m.teams[settings.Name] = t
	}
	for _, digest := range t.Keys {
		if k, known := m.keys[digest]; known && !slices.Contains(settings.Keys, digest) {
			k.revoke()
			delete(m.keys, digest)
		}
	}
	for _, digest := range settings.Keys {
		if _, known := m.keys[digest]; !known && m.revokedAt[digest] == 0 {
			valid, revoke := context.WithCancel(context.Background())
			m.keys[digest] = key{&identity.Grant{Team: settings.Name, Calls: t.calls, Valid: valid}, revoke}
		}
	}
	if calls := settings.CallsPerSecond; calls > 0 {
		t.calls.SetBurst(protocol.BurstSeconds * int(min(calls, 1<<29)))
		t.calls.SetLimit(rate.Limit(calls))
	} else {
		t.calls.SetLimit(rate.Inf)
	}
	m.setSponsored(t, settings.Sponsored, settings.Tentative)
	t.Team = settings
	t.gas.reset(t.gas.debt, t.Quota, t.gas.drainedAt)
	return t
}
