package protocol

import (
	"maps"

	"weft.dev/weft/internal/model/cluster"
)

//msgp:tuple GasDebt

// A GasDebt is the content of a team's leaky bucket: gas fills it, and it drains at the quota's rate.
// The sequencers keep it, and each gateway runs a copy forward between two readings.
type GasDebt struct {
	// ByIP is what clients without a key owe, by their IP address. Every value is positive.
	ByIP map[string]int64
	// Rest is what the team's own keys owe, and IP addresses that owe too little to be listed.
	Rest int64
}

// Clone returns a debt that shares no memory with d.
func (d *GasDebt) Clone() GasDebt { return GasDebt{ByIP: maps.Clone(d.ByIP), Rest: d.Rest} }

// Total returns all that is owed.
func (d *GasDebt) Total() int64 {
	total := d.Rest
	for _, owed := range d.ByIP {
		total += owed
	}
	return total
}

// Add charges gas to an IP address, or to Rest if ip is empty. A negative amount corrects an earlier charge.
func (d *GasDebt) Add(ip string, gas int64) {
	if ip != "" {
		gas += d.ByIP[ip]
		if gas > 0 {
			if d.ByIP == nil {
				d.ByIP = map[string]int64{}
			}
			d.ByIP[ip] = gas
			return
		}
		delete(d.ByIP, ip)
	}
	d.Rest = max(d.Rest+gas, 0)
}

// Drain pays off what the quota allows in some time. Rest comes first, and the listed
// IP addresses get equal parts of what is left. The result does not depend on the map's order.
func (d *GasDebt) Drain(q cluster.Quota, elapsedMs int64) {
	allowed := float64(q.GasPerSecond) * float64(max(elapsedMs, 0)) / 1000
	if q.GasPerSecond == cluster.Unlimited || allowed >= float64(d.Total()) {
		*d = GasDebt{}
		return
	}
	left := int64(allowed)
	paid := min(left, d.Rest)
	d.Rest -= paid
	left -= paid
	// What one address does not need of its part goes to the others in the next round.
	for len(d.ByIP) > 0 && left >= int64(len(d.ByIP)) {
		part := left / int64(len(d.ByIP))
		for ip, owed := range d.ByIP {
			left -= min(part, owed)
			if owed > part {
				d.ByIP[ip] = owed - part
			} else {
				delete(d.ByIP, ip)
			}
		}
	}
}

// Unlist moves the debts that are less than some gas to Rest.
func (d *GasDebt) Unlist(below int64) {
	for ip, owed := range d.ByIP {
		if owed < below {
			d.Rest += owed
			delete(d.ByIP, ip)
		}
	}
}

// OwedAt converts a debt that was run up under one quota of gas a second into one under another. Gas that was allowed
// takes no longer to pay off because the quota has been lowered since. No debt grows, and none is owed for an unlimited quota.
func OwedAt(perSecond, gas, earlierPerSecond int64) int64 {
	switch {
	case perSecond == cluster.Unlimited, earlierPerSecond == 0:
		return gas
	case earlierPerSecond == cluster.Unlimited:
		return 0
	case perSecond >= earlierPerSecond:
		return gas
	}
	return int64(float64(gas) * (float64(perSecond) / float64(earlierPerSecond)))
}

// Convert applies OwedAt to each debt.
func (d *GasDebt) Convert(perSecond, earlierPerSecond int64) {
	d.Rest = OwedAt(perSecond, d.Rest, earlierPerSecond)
	for ip, owed := range d.ByIP {
		if d.ByIP[ip] = OwedAt(perSecond, owed, earlierPerSecond); d.ByIP[ip] == 0 {
			delete(d.ByIP, ip)
		}
	}
}
