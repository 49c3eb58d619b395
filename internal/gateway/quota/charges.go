package quota

import (
	"maps"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A charge is what a gateway adds to its copy of an account for one of its own transactions, until the sequencers' account
// has that transaction. It is the prediction until the transaction ends, and then what really ran. It never leaves the gateway.
type charge struct {
	team         *team
	ip           string // see payer.sharingIP
	gasPerSecond int64  // the quota under which it was admitted

	usage protocol.Usage
	owed  int64     // how much of that gas the team's bucket has been given
	at    time.Time // of its admission, or its end

	voucher *voucher // of its team and sender, if any
	vouched int64    // its part of that one's pending gas

	cleared []entry.Key // see takeRoom

	lingers  bool // its state is in team.lingering
	hasEnded bool
	position entry.Position // once it has ended; 0 if that is not known
	index    int            // in Meter.charges
}

// addCharge begins a charge. Like the functions below, it needs the meter's lock.
func (m *Meter) addCharge(p payer, usage protocol.Usage, now time.Time) *charge {
	c := &charge{team: p.team, ip: p.sharingIP(), gasPerSecond: p.Quota.GasPerSecond, at: now, index: len(m.charges)}
	m.charges = append(m.charges, c)
	c.set(usage)
	p.predictedBytes += usage.StateBytes
	return c
}

// set replaces the charge's amounts, in the copy of the account too.
func (c *charge) set(usage protocol.Usage) {
	t, owed := c.team, protocol.OwedAt(c.team.Quota.GasPerSecond, usage.Gas, c.gasPerSecond)
	t.total.Add(protocol.Usage{Transactions: usage.Transactions - c.usage.Transactions, Gas: usage.Gas - c.usage.Gas, StateBytes: usage.StateBytes - c.usage.StateBytes})
	t.addStateOf(c.ip, usage.StateBytes-c.usage.StateBytes)
	t.gas.add(c.ip, owed-c.owed)
	c.usage, c.owed = usage, owed
	c.setVouched(usage.Gas)
}

func (c *charge) setVouched(gas int64) {
	if c.voucher != nil {
		c.voucher.pending, c.vouched = c.voucher.pending+gas-c.vouched, gas
	}
}

// endCharge takes the outcome that Admit's caller has given.
func (m *Meter) endCharge(c *charge, o *entry.Outcome) {
	c.team.predictedBytes -= c.usage.StateBytes
	c.setLingers(false)
	if o == nil || o.Verdict == entry.Void {
		c.set(protocol.Usage{})
		m.removeCharge(c)
		return
	}
	if c.hasEnded, c.position, c.at = true, o.Position, m.now(); o.Verdict != 0 {
		expected := c.usage.StateBytes
		c.set(protocol.Usage{Transactions: int64(min(o.GasUsed, 1)), Gas: int64(o.GasUsed), StateBytes: o.Growth.Added()})
		if c.usage.StateBytes > expected {
			payer{c.team, c.ip}.noteExcess(c.usage.StateBytes - expected)
		}
	}
}

func (c *charge) setLingers(lingers bool) {
	if c.lingers == lingers {
		return
	}
	bytes, all := c.usage.StateBytes, c.team.lingering
	if c.lingers = lingers; !lingers {
		bytes = -bytes
	}
	if all[c.ip] += bytes; all[c.ip] == 0 {
		delete(all, c.ip)
	}
}

func (m *Meter) removeCharge(c *charge) {
	c.setLingers(false)
	c.setVouched(0)
	c.returnRoom()
	last := len(m.charges) - 1
	m.charges[c.index] = m.charges[last]
	m.charges[c.index].index = c.index
	m.charges[last], m.charges = nil, m.charges[:last]
}

// adoptAccounts takes the sequencers' accounts, forgets the charges that they include, and adds the others to them again.
func (m *Meter) adoptAccounts(reply *protocol.TeamsReply) {
	now, changed := m.now(), map[*team]bool{}
	m.credits.forget(now)
	m.forgetInquiries(now)
	for _, account := range reply.Accounts {
		t := m.teams[account.Team]
		t.account, t.accountAt, changed[t] = account, now, true
	}
	unsettled := make(map[entry.Position]bool, len(reply.Unsettled))
	for _, position := range reply.Unsettled {
		unsettled[position] = true
	}
	for i := len(m.charges) - 1; i >= 0; i-- {
		if c := m.charges[i]; c.hasEnded && c.position <= reply.Position && !unsettled[c.position] {
			changed[c.team] = true // even if another team has paid for it
			m.removeCharge(c)
		}
	}
	for t := range changed {
		debt := t.account.GasDebt.Clone()
		debt.Drain(t.Quota, now.Sub(t.accountAt).Milliseconds())
		t.gas.reset(debt, t.Quota, now)
		t.total, t.stateByIP = t.account.Total, maps.Clone(t.account.StateByIP)
		t.total.Refused += m.refusals[t]
	}
	for _, c := range m.charges {
		c.setLingers(now.Sub(c.at) >= stakeAge)
		if !changed[c.team] {
			continue
		}
		usage := c.usage
		c.usage, c.owed = protocol.Usage{}, 0
		// Gas that lingers, as behind a group that is down, would fill the bucket anew at each reading. The stakes bound it, and it is owed when it has run.
		if c.set(usage); c.lingers {
			c.team.gas.add(c.ip, -c.owed)
			c.owed = 0
		}
	}
	for t := range changed {
		t.liftCeilings()
	}
}
