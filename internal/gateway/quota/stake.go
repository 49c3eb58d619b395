package quota

import (
	"math"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
)

// A saved transaction must run, and if its attempt is void, nothing but the gas that it was signed with bounds what the next one does.
// So that gas is at stake from its admission to its outcome, and a client may have only so much at stake at a gateway. Further
// transactions wait. However a contract misleads the predictions, a client gets ahead of its quota by no more than its stakes.
const (
	// A stake's limit is stakeSeconds of the quota of gas, or what can fill 1/stakeShare of the room for state, through all gateways together.
	stakeSeconds = 15
	stakeShare   = 8
	// What has lingered for stakeAge, as behind a group that is down, must not hold up the client's other
	// transactions. So the limit is on what is younger, and all together may come to stakesInAll times as much.
	stakeAge    = time.Second
	stakesInAll = 3
)

// A stake is the signed gas of one payer's unfinished transactions. It exists while there are some.
type stake struct {
	gas, youngGas int64
	youngSince    time.Time
}

// A wager is one transaction's part of a stake.
type wager struct {
	gas        int64
	youngSince time.Time
}

// putAtStake reports false if the payer has too much at stake already. Like checkGas, it lets any
// transaction go while there is some room, so that small ones can't keep a large one waiting for ever.
func (p payer) putAtStake(gas, gateways int64, now time.Time) (wager, bool) {
	if gas == 0 || !p.hasStakes() {
		return wager{}, true
	}
	s := p.stakes[p.ip]
	if s == nil {
		if p.stakes == nil {
			p.stakes = map[string]*stake{}
		}
		s = &stake{youngSince: now}
		p.stakes[p.ip] = s
	} else {
		s.age(now)
		if limit := p.stakeLimit(gateways); s.youngGas >= limit || s.gas >= stakesInAll*limit {
			return wager{}, false
		}
	}
	s.gas, s.youngGas = s.gas+gas, s.youngGas+gas
	return wager{gas, s.youngSince}, true
}

// MayLead reports whether a transaction may ask for admission while so many of its sender's nonces have yet to reach the log.
// It would keep its stake until they have. So it gets only half of the limit, and the rest is left for those whose turn it is.
func (m *Meter) MayLead(client string, tx *evm.Tx, nonces uint64) bool {
	if client == "" {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.likelyPayer(client, tx)
	if !p.hasStakes() {
		return true
	}
	half, gas := p.stakeLimit(m.gateways)/2, int64(max(tx.Gas, 1))
	if s := p.stakes[p.ip]; s != nil {
		if s.age(m.now()); max(s.youngGas, s.gas/stakesInAll)+gas > half {
			return false
		}
	}
	return nonces < uint64(half/gas) // or else its run would be wasted, once those before it have been admitted
}

// Payer names the team that would pay for a transaction. A client has a stake with each.
func (m *Meter) Payer(client string, tx *evm.Tx) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.likelyPayer(client, tx).Name
}

func (p payer) hasStakes() bool {
	return p.Quota.GasPerSecond != cluster.Unlimited || p.Quota.StateBytes != cluster.Unlimited
}

func (s *stake) age(now time.Time) {
	if now.Sub(s.youngSince) >= stakeAge {
		s.youngGas, s.youngSince = 0, now
	}
}

// stakeLimit is never so low that one transaction which lingers could hold up all others.
func (p payer) stakeLimit(gateways int64) int64 {
	const huge = math.MaxInt64 >> 10
	limit := int64(huge)
	if perSecond := p.Quota.GasPerSecond; perSecond != cluster.Unlimited {
		limit = min(perSecond, huge) * stakeSeconds
	}
	if quota := min(p.Quota.StateBytes, huge); quota != cluster.Unlimited {
		room := quota - max(p.total.StateBytes, 0)
		if p.ip == "" { // it can shut out only itself
			room += toleranceOf(quota)
		}
		limit = min(limit, room/(stakeShare*gateways)*evm.LeastGasPerByte)
	}
	return max(limit, limits.TxGas/2)
}

func (p payer) release(w wager) {
	if w.gas == 0 {
		return
	}
	s := p.stakes[p.ip]
	if s.youngSince.Equal(w.youngSince) {
		s.youngGas -= w.gas
	}
	if s.gas -= w.gas; s.gas == 0 {
		delete(p.stakes, p.ip)
	}
}

// bytesAtStake returns the most state that the payer's unfinished transactions can add.
func (p payer) bytesAtStake() int64 {
	if s := p.stakes[p.ip]; s != nil {
		return s.gas / evm.LeastGasPerByte
	}
	return limits.TxGas / evm.LeastGasPerByte
}
