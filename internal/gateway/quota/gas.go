package quota

import (
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// drainEvery keeps the pass over a team's debtors off the path of most transactions.
	drainEvery = 20 * time.Millisecond
	// Against other clients, an IP address's debt counts for at most the burst divided by fillers.
	// Otherwise one transaction that is larger than the burst would shut everybody out until it was paid off.
	fillers = 32
)

// A bucket is a gateway's copy of a team's leaky bucket.
type bucket struct {
	debt      protocol.GasDebt
	drainedAt time.Time
	// level is the debt as others see it, in which no IP address counts for more than mostOfOne.
	level, mostOfOne int64
}

func burstOf(q cluster.Quota) int64 { return protocol.BurstSeconds * q.GasPerSecond }

// reset takes over a debt as of some time.
func (b *bucket) reset(debt protocol.GasDebt, q cluster.Quota, at time.Time) {
	*b = bucket{debt: debt, drainedAt: at, level: debt.Rest, mostOfOne: max(burstOf(q)/fillers, 1)}
	for _, owed := range debt.ByIP {
		b.level += min(owed, b.mostOfOne)
	}
}

func (b *bucket) drain(q cluster.Quota, now time.Time) {
	if elapsed := now.Sub(b.drainedAt).Truncate(time.Millisecond); elapsed >= drainEvery {
		b.debt.Drain(q, elapsed.Milliseconds())
		b.reset(b.debt, q, b.drainedAt.Add(elapsed))
	}
}

func (b *bucket) add(ip string, gas int64) {
	b.level -= b.debt.Rest + min(b.debt.ByIP[ip], b.mostOfOne)
	b.debt.Add(ip, gas)
	b.level += b.debt.Rest + min(b.debt.ByIP[ip], b.mostOfOne)
}

// A backlog may owe only the room that others leave, divided by backlogParts. Those of many addresses together get half of the bucket.
const backlogParts = 4

// HasSpareGas reports whether a client with a backlog may have more of it admitted. If that filled the bucket, other gateways would refuse the client's new transactions.
func (m *Meter) HasSpareGas(client string, tx *evm.Tx) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.likelyPayer(client, tx)
	if p.Quota.GasPerSecond == cluster.Unlimited || p.Quota.GasPerSecond == 0 {
		return true
	}
	p.gas.drain(p.Quota, m.now())
	owed, owedByOthers := p.gas.debt.Rest, p.gas.level-p.gas.debt.Rest
	if p.ip != "" {
		owed, owedByOthers = p.gas.debts(p.ip)
	}
	return owed <= (burstOf(p.Quota)-owedByOthers)/backlogParts && p.gas.level <= burstOf(p.Quota)/2
}

// debts returns what an IP address owes, and what others owe as it sees that.
func (b *bucket) debts(ip string) (own, others int64) {
	own = b.debt.ByIP[ip]
	return own, b.level - min(own, b.mostOfOne)
}

// checkGas lets any transaction go while there is some room, so one larger than the burst is not shut out for ever.
//
// An IP address must also owe less than the room that is left. The bucket drains equally for all that
// owe much. So one alone gets the whole rate, several greedy ones get equal parts, and there is room for a newcomer.
func (p payer) checkGas() (refusal *protocol.Refusal) {
	perSecond := p.Quota.GasPerSecond
	if perSecond == cluster.Unlimited {
		return nil
	}
	if perSecond == 0 {
		return p.refusal("has a quota of 0 gas a second")
	}
	owed, owedByOthers := p.gas.debts(p.ip)
	room := burstOf(p.Quota) - owedByOthers - owed
	switch {
	case owed < room:
		return nil
	case p.ip == "":
		refusal = p.refusal("is over its quota of %d gas a second: try again in %d s", perSecond, 1-room/perSecond)
	case owedByOthers < burstOf(p.Quota):
		refusal = p.overShare("the gas that clients without a key may use: try again later")
	default:
		refusal = p.refusal("is over its quota of gas: try again later")
	}
	refusal.Retry = true
	return refusal
}
