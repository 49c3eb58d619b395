package txpool

import (
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// Leases that transactions use together form a set, which one gateway has to hold. The sets are found anew in
// each period, so they split again when nothing joins them. A busy holder of several gives one to an idle gateway.
const (
	// A move costs a few voids, so it has to take leastGain thousandths of a core off this gateway.
	leastGain = 50
	giveEvery = time.Second
)

// useLeases notes which of this gateway's leases an attempt uses.
func (p *Pool) useLeases(a *attempt) {
	var set *cell
	use := func(c *cell, joins bool) {
		if !p.holds(c) {
			return
		}
		if c.leaseUses++; !joins {
			return
		}
		if root := c.root(); set == nil {
			set = root
		} else if root != set {
			root.set, set.setWork = set, set.setWork+root.setWork
		}
	}
	use(a.job.sender.cell, true)
	for i := range a.uses {
		u := &a.uses[i]
		use(u.cell, u.write || u.cell.busy)
	}
	var last *cell
	for i := range a.uses {
		if u := &a.uses[i]; u.write && u.cell.contract != last && p.holds(u.cell.contract) {
			last = u.cell.contract
			if last.leaseUses, last.writtenAt = last.leaseUses+1, p.now; set == nil {
				last.onlyUses++
			} else {
				last.set = set // so that it is given away with that set, but joins no other to it
			}
		}
	}
	if set != nil {
		set.setWork += a.job.cost + stepCost
		p.leases.work += a.job.cost + stepCost
	}
}

func (c *cell) root() *cell {
	root := c
	for root.set != nil {
		root = root.set
	}
	for c != root {
		c.set, c = root, c.set
	}
	return root
}

// shareLoad gives away the largest set that leaves the receiver with less to do than this gateway has now.
func (p *Pool) shareLoad(period time.Duration) {
	l := &p.leases
	var idlest *gateway
	for _, g := range l.live {
		if g != l.self && !p.isFailing(g) && (idlest == nil || g.load < idlest.load) {
			idlest = g
		}
	}
	if idlest == nil || p.now-l.givenAt < giveEvery {
		return
	}
	own, other := int(1000*l.work/period), int(idlest.load)
	var best *cell
	bestGain := max(leastGain, own/5)
	for _, c := range l.cells {
		if load := int(1000 * c.setWork / period); p.holds(c) && c.set == nil {
			if gain := own - max(own-load, other+load); gain > bestGain {
				best, bestGain = c, gain
			}
		}
	}
	if best == nil {
		return
	}
	l.givenAt = p.now
	for _, c := range l.cells {
		if p.holds(c) && c.root() == best {
			p.log.leases = append(p.log.leases, protocol.LeaseRequest{Key: c.key, Action: protocol.GiveLease, To: idlest.name})
		}
	}
}
