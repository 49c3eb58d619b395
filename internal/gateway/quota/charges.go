package quota

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// reportItems bounds the teams, contracts and IP addresses of one report, which keeps it near limits.PieceBytes.
const reportItems = 16_000

// charges are what a team has used at this gateway and has yet to be reported. See protocol.TeamUsage.
type charges struct {
	rest      protocol.Usage
	clearable map[common.Address]int64
	byIP      map[string]protocol.IPUsage
	created   []common.Address
	indirect  []common.Address

	gasPerSecond int64
}

// noteQuota is told the quota of gas under which some is taken.
func (c *charges) noteQuota(perSecond int64) {
	if c.gasPerSecond != cluster.Unlimited && (perSecond == cluster.Unlimited || perSecond > c.gasPerSecond) {
		c.gasPerSecond = perSecond
	}
}

func (c *charges) add(ip string, u use) {
	c.rest.StateBytes += u.growth.Permanent
	for _, change := range u.growth.Clearable {
		if c.clearable == nil {
			c.clearable = map[common.Address]int64{}
		}
		c.clearable[change.Contract] += change.Bytes
	}
	if ip == "" {
		c.rest.Gas += u.gas
		return
	}
	if c.byIP == nil {
		c.byIP = map[string]protocol.IPUsage{}
	}
	used := c.byIP[ip]
	used.IP = ip
	used.Gas += u.gas
	used.StateBytes += u.growth.Bytes()
	used.ClearedBytes += u.clearedBytes
	c.byIP[ip] = used
}

// take removes charges for a report that has room for so many more items, and returns the room that is left.
// If there is some, no charge is left.
func (c *charges) take(room int) (used protocol.TeamUsage, left int) {
	used.Usage, used.GasPerSecond, c.rest = c.rest, c.gasPerSecond, protocol.Usage{}
	for ip, usage := range c.byIP {
		if room == 0 {
			break
		}
		used.ByIP = append(used.ByIP, usage)
		delete(c.byIP, ip)
		room--
	}
	for contract, bytes := range c.clearable {
		if room == 0 {
			break
		}
		used.Clearable = append(used.Clearable, entry.ContractBytes{Contract: contract, Bytes: bytes})
		delete(c.clearable, contract)
		room--
	}
	n := min(room, len(c.created))
	used.Created, c.created = c.created[:n:n], c.created[n:]
	k := min(room-n, len(c.indirect))
	used.Indirect, c.indirect = c.indirect[:k:k], c.indirect[k:]
	return used, room - n - k
}

// takeUnsent returns the charges for one report. Any that do not fit wait for the next, behind those of other teams.
func (m *Meter) takeUnsent() (report []protocol.TeamUsage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for room := reportItems; room > 0 && len(m.unsent) > 0; {
		t := m.unsent[0]
		m.unsent = m.unsent[1:]
		for _, r := range t.open {
			if room == 0 {
				break
			}
			var used protocol.TeamUsage
			used, room = r.unsent.take(room - 1)
			used.Team, used.Round = t.Name, r.number
			if report = append(report, used); room > 0 {
				r.unsent = charges{}
			}
		}
		if room > 0 {
			t.listed = false
			t.turn()
		} else {
			m.unsent = append(m.unsent, t)
		}
	}
	return report
}

// adopt replaces the copy of a team's account by the sequencers', and adds the charges that they have yet to get.
func (t *team) adopt(account *protocol.Account, now time.Time) {
	t.total, t.stateByIP = account.Total, account.StateByIP
	t.gas.reset(account.GasDebt, t.Quota, now)
	for _, r := range t.open {
		t.addUnsent(&r.unsent)
	}
}

func (t *team) addUnsent(unsent *charges) {
	t.total.Add(unsent.rest)
	owed := func(gas int64) int64 { return protocol.OwedAt(t.Quota.GasPerSecond, gas, unsent.gasPerSecond) }
	t.gas.add("", owed(unsent.rest.Gas))
	for _, bytes := range unsent.clearable {
		t.total.StateBytes += bytes
	}
	for ip, used := range unsent.byIP {
		t.total.Gas += used.Gas
		t.gas.add(ip, owed(used.Gas))
		t.addStateOf(ip, used.StateBytes)
	}
}
