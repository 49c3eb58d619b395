package txpool

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Leases that transactions use together form a set, which one gateway has to hold. The sets are found anew
// now and then, so they split again when nothing joins them. A busy holder of several gives some to idle gateways.
const (
	// A move costs a few voids and round trips. So this gateway must carry shareAt thousandths of a core, and be rid of leastGain.
	shareAt   = 600
	leastGain = 50
	// A set must be whole, with the bots that send only now and then. What is left behind would draw it back.
	// So after each gift, sets are watched for longer, up to longestWatch.
	longestWatch = 32 * time.Second
	// A lease joins a set once it has been used this often in a leasePeriod. One that is used less follows its next attempt.
	usesToJoin = 16
)

// useLeases notes which of this gateway's leases an attempt uses.
func (p *Pool) useLeases(a *attempt) {
	var set *cell
	reasons := 0
	use := func(c *cell, counts bool) {
		if !p.holds(c) {
			return
		}
		if c.leaseUses++; counts {
			reasons++
		}
		if !counts || c.leaseUses < usesToJoin {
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
			if last.leaseUses, last.writtenAt = last.leaseUses+1, p.now; reasons == 0 {
				last.onlyUses++
			} else if set != nil {
				last.set = set // so that it is given away with that set, but joins no other to it
			}
		}
	}
	if set != nil {
		set.setWork += a.job.cost + stepCost
	}
	if reasons > 0 {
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

// shareLoad gives sets away, the largest first, while each leaves its receiver with less to do than this gateway had.
func (p *Pool) shareLoad(period time.Duration) {
	l := &p.leases
	if l.load < shareAt {
		l.watchFor = max(l.watchFor-period/4, 0)
		return
	}
	var receivers []*gateway
	for i, g := range l.live {
		if g != l.self && !p.isFailing(g) {
			// Busy gateways decide at the same time, and must not all pick the same one.
			g.load += uint32(entry.Mix(p.config.Seed+uint64(p.now), uint64(i)) % leastGain)
			receivers = append(receivers, g)
		}
	}
	var sets []*cell
	var own uint32
	loadOf := func(set *cell) uint32 { return uint32(1000 * set.setWork / period) }
	for _, c := range l.cells {
		if p.holds(c) && c.set == nil && c.setWork > 0 {
			sets, own = append(sets, c), own+loadOf(c)
		}
	}
	if len(sets) < 2 || len(receivers) == 0 {
		return
	}
	slices.SortStableFunc(sets, func(a, b *cell) int { return cmp.Compare(b.setWork, a.setWork) })
	given := map[*cell]*gateway{}
	for _, set := range sets[1:] { // the largest has most to lose by a move
		idlest := slices.MinFunc(receivers, func(a, b *gateway) int { return cmp.Compare(a.load, b.load) })
		if load := loadOf(set); load >= leastGain && idlest.load+load+leastGain <= own {
			given[set], own, idlest.load = idlest, own-load, idlest.load+load
			l.watchFor = min(4*period, longestWatch)
		}
	}
	for _, c := range l.cells {
		if to := given[c.root()]; to != nil && p.holds(c) {
			p.log.leases = append(p.log.leases, protocol.LeaseRequest{Key: c.key, Action: protocol.GiveLease, To: to.name})
		}
	}
}
