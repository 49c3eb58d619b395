package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// A key is leased after a void, or when the sequencer sees gateways race for it.
	// Its holder keeps it while it is used usesToKeep times in a period, and has been written within idleFor.
	leasePeriod = 250 * time.Millisecond
	idleFor     = 10 * time.Second
	usesToKeep  = 3
	fewUses     = 100     // in a period: too few to be a burden
	maxLeased   = 1 << 15 // cells with a lease, whoever holds it
	// A holder that can't be reached is probably dead, and its leases about to end. After outsideAfter they are ignored.
	outsideAfter = 600 * time.Millisecond
	// stepCost is the pool's own work for an attempt.
	stepCost = 25 * time.Microsecond
)

type leases struct {
	self       *gateway
	gateways   map[string]*gateway
	live       []*gateway
	cells      []*cell
	reviewedAt time.Duration
	work       time.Duration // on leased keys, in this period
	load       uint32        // as in protocol.SubmitRequest
	setsSince  time.Duration
	watchFor   time.Duration
}

type gateway struct {
	name string
	live bool // the sequencer hears it
	load uint32
	// Calls to it have been failing from failingSince to failedAt.
	failingSince, failedAt time.Duration
}

type leaseState struct {
	holder     *gateway
	busy       bool
	version    uint64        // of the news of its holder: see learnLease
	tracked    bool          // it is in leases.cells
	leaseUntil time.Duration // if the holder is this gateway
	takenAt    time.Duration // when it was last asked for
	leaseUses  int32         // in this period
	// A contract's lease ends, and rests, if most of those uses had no other reason to be here.
	onlyUses  int32
	restUntil time.Duration

	set     *cell // another of the keys that recent attempts have used together with it
	setWork time.Duration
}

func (p *Pool) gateway(name string) *gateway {
	g := p.leases.gateways[name]
	if g == nil {
		g = &gateway{name: name, live: true, failedAt: -time.Hour}
		p.leases.gateways[name] = g
	}
	return g
}

func (p *Pool) hearGateways(names []string, loads []uint32) {
	l := &p.leases
	if !slices.EqualFunc(l.live, names, func(g *gateway, name string) bool { return g.name == name }) {
		old := l.live
		l.live = nil
		for _, name := range names {
			l.live = append(l.live, p.gateway(name))
		}
		for _, g := range old {
			if g.live = slices.Contains(l.live, g); !g.live {
				p.recall(g)
			}
		}
	}
	for i, g := range l.live {
		g.live, g.load = true, loads[i]
	}
}

func (c *cell) isContract() bool { return protocol.IsContractKey(c.key) }

func (p *Pool) holds(c *cell) bool { return c.holder == p.leases.self }

func (p *Pool) leasedElsewhere(c *cell) bool { return c.holder != nil && !p.holds(c) }

func (p *Pool) takeLease(c *cell) {
	if !p.holds(c) && len(p.leases.cells) < maxLeased {
		p.askLease(c, protocol.TakeLease)
	}
}

func (p *Pool) askLease(c *cell, action protocol.LeaseAction) {
	if c.takenAt == 0 || p.now-c.takenAt > 2*p.log.roundTrip+soonestProbe {
		c.takenAt = p.now
		p.log.leases = append(p.log.leases, protocol.LeaseRequest{Key: c.key, Action: action})
	}
}

// learnLease takes news from the batch with a sequence number, unless it has later news. Updates tell of a batch's end.
func (p *Pool) learnLease(l *protocol.Lease, seq uint64, atEnd bool) {
	c, version := p.cellOf(l.Key), 2*seq
	if atEnd {
		version++
	}
	if version < c.version {
		return
	}
	if c.version = version; l.Holder == "" {
		p.setHolder(c, nil, false)
		return
	}
	g := p.gateway(l.Holder)
	if g.live = true; g == p.leases.self && !p.holds(c) {
		p.Counts.Leases++
		if c.leaseUntil, c.writtenAt = p.now+protocol.LeaseTerm, p.now; c.last == nil && l.Writer != c.writer {
			c.foreign = max(c.foreign, l.Writer)
		}
	}
	changed := c.holder != g
	if p.setHolder(c, g, l.Busy); changed && c.sender != nil && p.leasedElsewhere(c) {
		for _, j := range c.sender.jobs {
			if j.state == awaitingNonce || j.state == awaitingGroup {
				p.wake(j)
			}
		}
	}
}

func (p *Pool) setHolder(c *cell, g *gateway, busy bool) {
	if c.holder, c.busy = g, busy; g != nil && !c.tracked {
		c.tracked, p.leases.cells = true, append(p.leases.cells, c)
	}
}

// reviewLeases renews those of this gateway's that are still of use, and asks after the others' that it relies on.
func (p *Pool) reviewLeases() {
	l := &p.leases
	period := p.now - l.reviewedAt
	if period < leasePeriod {
		return
	}
	l.load = (l.load + uint32(1000*l.work/period)) / 2
	setsEnd := p.now-l.setsSince >= max(l.watchFor, 2*leasePeriod) || l.load < leastGain
	if setsEnd {
		p.shareLoad(p.now - l.setsSince)
		l.setsSince = p.now
	}
	l.reviewedAt, l.work = p.now, 0
	l.cells = slices.DeleteFunc(l.cells, func(c *cell) bool {
		ask := func(action protocol.LeaseAction) {
			p.log.leases = append(p.log.leases, protocol.LeaseRequest{Key: c.key, Action: action})
		}
		waitedFor := c.locked() || c.sender != nil && len(c.sender.jobs) > 0
		useful := waitedFor || c.leaseUses >= usesToKeep && (c.sender != nil || p.now-c.writtenAt < idleFor)
		switch {
		case c.holder == nil:
		case !p.holds(c) && c.leaseUses > 0:
			ask(protocol.AskLease)
		case !p.holds(c) && p.now-c.usedAt > cellLife/2, p.holds(c) && p.now >= c.leaseUntil:
			p.setHolder(c, nil, false)
		case p.holds(c) && c.onlyUses > max(c.leaseUses/2, fewUses):
			c.restUntil = p.now + idleFor
			ask(protocol.GiveLease)
		case p.holds(c) && useful && c.leaseUntil-p.now < protocol.LeaseTerm/2:
			c.leaseUntil = p.now + protocol.LeaseTerm
			ask(protocol.RenewLease)
		case p.holds(c) && c.leaseUses > 0 && !c.busy && !c.isContract():
			ask(protocol.AskLease) // it may have become busy
		}
		if c.leaseUses, c.onlyUses, c.tracked = 0, 0, c.holder != nil; setsEnd || !c.tracked {
			c.set, c.setWork = nil, 0
		}
		return !c.tracked
	})
}
