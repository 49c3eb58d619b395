package quota

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/protocol"
)

// leaseWait is how long a request with a key waits for a gateway that has no lease: see lease.go.
const leaseWait = 5 * time.Second

type key struct {
	grant *identity.Grant
	end   context.CancelCauseFunc
}

func (m *Meter) newKey(digest common.Hash, t *team) key {
	valid, end := context.WithCancelCause(context.Background())
	return key{&identity.Grant{Team: t.Name, Key: protocol.APIKeyIDOf(digest), Calls: t.calls, Events: t.events, Valid: valid, Lapsed: m.lapsed}, end}
}

// Grant returns what an API key entitles its bearer to. A network that has no
// teams takes no notice of keys: it returns neither a grant nor an error.
func (m *Meter) Grant(ctx context.Context, apiKey string) (*identity.Grant, error) {
	digest := protocol.KeyDigest(apiKey)
	grant, renewed, err := m.lookUp(digest)
	if renewed != nil {
		ctx, cancel := context.WithTimeout(ctx, leaseWait)
		defer cancel()
		select {
		case <-renewed:
			grant, _, err = m.lookUp(digest)
		case <-ctx.Done():
		}
	}
	return grant, err
}

// KeysIgnored returns a context that ends when the meter hears of the network's first team.
func (m *Meter) KeysIgnored() context.Context { return m.keysIgnored }

// lookUp is Grant without the wait. If it fails for want of a lease, it returns the channel of checkLease.
func (m *Meter) lookUp(digest common.Hash) (_ *identity.Grant, renewed <-chan struct{}, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Loaded() && m.keysIgnored.Err() == nil {
		return nil, nil, nil
	}
	if renewed := m.checkLease(); renewed != nil {
		return nil, renewed, identity.ErrKeysUnconfirmed
	}
	if k, known := m.keys[digest]; known {
		return k.grant, nil, nil
	}
	return nil, nil, identity.ErrUnknownKey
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

// configure puts a team's settings in force, for connections that are open too.
func (m *Meter) configure(settings protocol.Team) *team {
	t := m.teams[settings.Name]
	if t == nil {
		t = &team{ceilings: map[string]int64{}, lingering: map[string]int64{}, calls: rate.NewLimiter(rate.Inf, 1<<30), events: rate.NewLimiter(rate.Inf, 1<<30), gas: bucket{drainedAt: m.now()}}
		if m.teams[settings.Name] = t; len(m.teams) > 1 {
			m.heedKeys()
		}
	}
	for _, digest := range t.Keys {
		if k, known := m.keys[digest]; known && !slices.Contains(settings.Keys, digest) {
			k.end(identity.ErrRevoked)
			delete(m.keys, digest)
		}
	}
	for _, limiter := range []*rate.Limiter{t.calls, t.events} {
		if calls := settings.CallsPerSecond; calls > 0 {
			limiter.SetBurst(protocol.BurstSeconds * int(min(calls, 1<<29)))
			limiter.SetLimit(rate.Limit(calls))
		} else {
			limiter.SetLimit(rate.Inf)
		}
	}
	m.setSponsored(t, settings.Sponsored, settings.Tentative)
	t.Team = settings
	for _, digest := range settings.Keys {
		if _, known := m.keys[digest]; !known {
			m.keys[digest] = m.newKey(digest, t)
		}
	}
	t.gas.reset(t.gas.debt, t.Quota, t.gas.drainedAt)
	return t
}
