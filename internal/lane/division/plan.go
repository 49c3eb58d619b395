package division

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
)

const (
	planEvery = 250 * time.Millisecond
	// A seat is strained if it has mostly had a long queue, and a node is busy if it has had busyOffers between two plans.
	// Either must last for plansToMove in a row. Lane nodes are there to be used, so they share long before one is full.
	plansToMove = 3
	busyOffers  = 50
	// A clan moves only if that takes one part in leastGain off its seat or node.
	leastGain = 10
	// It then stays for plansToStay, and twice as long after each further move, up to mostDoublings times.
	plansToStay, mostDoublings = 8, 4
	// A move ends without its old seats' word if none of their attempts has ended for longestMove.
	longestMove = 200 * time.Millisecond
	// A node is given no further share if it has sent no census for silentAfter.
	silentAfter = 3 * planEvery
	// A machine may lose time only while it has work. So the loss for which a node is left counts for lossLasts.
	lossLasts = 30 * time.Second
	// One node takes all calls once forerunners have been away for gatherAfter, if any contract is loose.
	gatherAfter = 2 * planEvery
)

// A planner proposes divisions, during one term of the named lane. It takes each family's seat from the
// division in force, so a proposal that is lost or turned down costs nothing but time.
type planner struct {
	named     protocol.Lane
	restless  bool
	families  *families
	nodes     map[string]*node
	heard     []*protocol.Census // since the last step: all of each node's, joined
	plannedAt time.Duration
	move      move
	// forerunnersAt is when forerunners last kept up.
	forerunnersAt time.Duration
}

// A node is what a lane node's censuses have said.
type node struct {
	heardAt time.Duration
	loops   [protocol.MostLoops]loop
	count   int // of those
	offers  streak

	lost, leftFor detector.Loss // now, and when that was last far above another node's
	leftUntil     time.Duration
}

func (n *node) loss(now time.Duration) detector.Loss {
	if now < n.leftUntil {
		return max(n.lost, n.leftFor)
	}
	return n.lost
}

type loop struct {
	protocol.LoopReport
	strain streak
}

// A streak counts the plans in a row before which a sum was above a limit.
type streak struct{ sum, plans int }

func (s *streak) endPlan(limit int) {
	if s.plans++; s.sum <= limit {
		s.plans = 0
	}
	s.sum = 0
}

// A move is that of the families which the last proposal marked.
type move struct {
	from    []protocol.Seat
	since   uint64 // the first Version with those marks, or 0 before it has come
	leaving int32  // attempts in those seats
	movedAt time.Duration
}

func newPlanner(named protocol.Lane, restless bool, now time.Duration) *planner {
	return &planner{named: named, restless: restless, families: newFamilies(now), nodes: map[string]*node{}, plannedAt: now, forerunnersAt: now}
}

func (p *planner) hear(census *protocol.Census, now time.Duration) {
	n := p.nodes[census.Lane]
	if n == nil {
		n = new(node)
		p.nodes[census.Lane] = n
	}
	n.heardAt, n.count = now, min(len(census.Loops), protocol.MostLoops)
	n.lost = detector.Loss(census.Lost)
	n.offers.sum += len(census.Calls)
	for i, report := range census.Loops[:n.count] {
		n.loops[i].LoopReport = report
		n.loops[i].strain.sum += int(report.Strain)
	}
	if i := slices.IndexFunc(p.heard, func(c *protocol.Census) bool { return c.Lane == census.Lane }); i < 0 {
		p.heard = append(p.heard, new(*census))
	} else {
		c := p.heard[i]
		c.Calls, c.Keys, c.Loose = append(c.Calls, census.Calls...), append(c.Keys, census.Keys...), append(c.Loose, census.Loose...)
	}
}

func (p *planner) hasCalls() bool {
	return slices.ContainsFunc(p.heard, func(c *protocol.Census) bool { return len(c.Calls) > 0 })
}

// next returns the division to propose, or nil.
func (p *planner) next(d *protocol.Division, hasForerunners bool, now time.Duration) *protocol.Division {
	if hasForerunners {
		p.forerunnersAt = now
	}
	p.families.hear(p.heard)
	p.heard = nil
	var shares []protocol.LaneShare
	switch {
	case d.IsMoving() && p.isMoveOver(d, now):
		shares = slices.Clone(d.Shares)
		for i := range shares {
			shares[i].IsMoving = false
		}
	case d.IsMoving() || now-p.plannedAt < planEvery:
		return nil
	default:
		p.plannedAt, p.move = now, move{}
		shares = p.plan(d, now)
	}
	if slices.Equal(shares, d.Shares) {
		return nil
	}
	return &protocol.Division{Version: d.Version, Shares: shares}
}

func (p *planner) isMoveOver(d *protocol.Division, now time.Duration) bool {
	m := &p.move
	if m.since == 0 {
		m.since, m.movedAt = d.Version, now
	}
	var leaving int32
	haveAllHeard := len(m.from) > 0 // or else this planner did not begin it
	for _, seat := range m.from {
		if n := p.nodes[seat.Node]; n != nil && slices.Contains(d.Lanes, seat.Node) {
			leaving += n.loops[seat.Loop].Leaving
			haveAllHeard = haveAllHeard && n.loops[seat.Loop].Division >= m.since
		}
	}
	if leaving != m.leaving {
		m.leaving, m.movedAt = leaving, now
	}
	return haveAllHeard && leaving == 0 || now-m.movedAt >= longestMove
}

// plan keeps linked families together, and then relieves the busy nodes, and within each node the strained loops.
func (p *planner) plan(d *protocol.Division, now time.Duration) []protocol.LaneShare {
	p.adopt(d)
	if p.families.ties.review(p.families, p.isStrained(), now) {
		for _, f := range p.families.byID {
			f.staysUntil = 0
		}
	}
	clans := p.families.clans()
	for _, c := range clans {
		c.seat(c.home())
	}
	var nodes []place
	for name, n := range p.nodes {
		if !slices.Contains(d.Lanes, name) || now-n.heardAt > silentAfter {
			delete(p.nodes, name)
		}
	}
	for _, name := range d.Lanes {
		if n := p.nodes[name]; n != nil {
			n.offers.endPlan(busyOffers)
			nodes = append(nodes, place{seat: protocol.Seat{Node: name}, isWholeNode: true, isPressed: n.offers.plans >= plansToMove})
		}
	}
	// Calls in different nodes still meet on loose keys. Without forerunners each such link waits for a settlement, and their chains never end.
	if len(p.families.loose) > 0 && now-p.forerunnersAt >= gatherAfter {
		p.gather(clans)
	} else {
		p.relieve(p.leaveLossy(nodes, clans, now), clans)
	}
	for _, whole := range nodes {
		n := p.nodes[whole.seat.Node]
		loops := make([]place, n.count)
		for i := range loops {
			strain := &n.loops[i].strain
			strain.endPlan(0)
			loops[i] = place{seat: protocol.Seat{Node: whole.seat.Node, Loop: uint8(i)}, isPressed: strain.plans >= plansToMove}
		}
		p.relieve(loops, clans)
	}
	shares := p.shares(d)
	p.families.fade()
	return shares
}

// isStrained reports whether any seat was, as of the last plan.
func (p *planner) isStrained() bool {
	for _, n := range p.nodes {
		if slices.ContainsFunc(n.loops[:n.count], func(l loop) bool { return l.strain.plans >= plansToMove }) {
			return true
		}
	}
	return p.restless
}

// adopt gives each family its share in a division. Those that an earlier planner listed are kept until they have faded.
func (p *planner) adopt(d *protocol.Division) {
	if p.families.plans == 0 {
		for _, share := range d.Shares {
			p.families.note(protocol.Call{Family: share.Family, IsLight: share.IsLight}, nil)
		}
	}
	for _, f := range p.families.byID {
		isLight := f.isLight()
		f.share = d.ShareOf(f.id, p.named)
		f.share.IsLight = isLight
	}
}

func (c *clan) home() protocol.Seat { return c.families[0].share.Seat }

func (c *clan) seat(to protocol.Seat) {
	for _, f := range c.families {
		f.share.Seat = to
	}
}

// gather brings all clans to the named node. They may leave again as soon as it ends.
func (p *planner) gather(clans []*clan) {
	for _, c := range clans {
		if c.families[0].staysUntil = 0; c.home().Node != p.named.Node {
			c.seat(protocol.Seat{Node: p.named.Node})
		}
	}
}

// leaveLossy takes all clans from the nodes that lose far more of their time than another, and returns the rest.
func (p *planner) leaveLossy(nodes []place, clans []*clan, now time.Duration) (well []place) {
	least := detector.Loss(100)
	for _, n := range p.nodes {
		least = min(least, n.loss(now))
	}
	var lossy []string
	for _, whole := range nodes {
		n := p.nodes[whole.seat.Node]
		if n.lost.FarAbove(least) {
			n.leftFor, n.leftUntil = n.loss(now), now+lossLasts
		}
		if n.loss(now).FarAbove(least) {
			lossy = append(lossy, whole.seat.Node)
		} else {
			well = append(well, whole)
		}
	}
	for _, c := range clans {
		if slices.Contains(lossy, c.home().Node) {
			c.seat(idlest(weigh(well, clans)).seat)
		}
	}
	return well
}

// A place is a seat, or a whole node. Clans that come to a node begin in its first loop.
type place struct {
	seat                   protocol.Seat
	isWholeNode, isPressed bool
	load                   float64
}

func (at *place) has(c *clan) bool {
	return c.home() == at.seat || at.isWholeNode && c.home().Node == at.seat.Node
}

// weigh brings the places' loads up to date, and returns them.
func weigh(places []place, clans []*clan) []place {
	for i := range places {
		places[i].load = 0
		for _, c := range clans {
			if places[i].has(c) {
				places[i].load += c.load
			}
		}
	}
	return places
}

// relieve moves clans from the places that are pressed to whichever has least to do.
func (p *planner) relieve(places []place, clans []*clan) {
	for i := range weigh(places, clans) {
		from := &places[i]
		for _, c := range clans {
			to := idlest(places)
			gain := min(c.load, from.load-to.load-c.load)
			isFree := from.isPressed && p.families.plans >= c.families[0].staysUntil
			if (isFree || p.restless) && from.has(c) && gain > from.load/leastGain {
				c.seat(to.seat)
				from.load, to.load = from.load-c.load, to.load+c.load
			}
		}
	}
}

func idlest(places []place) *place {
	best := &places[0]
	for i := range places {
		if places[i].load < best.load {
			best = &places[i]
		}
	}
	return best
}

// shares lists the plan at hand, and begins its move. A family that has faded has no attempts, and just drops out.
func (p *planner) shares(d *protocol.Division) (shares []protocol.LaneShare) {
	isDivided := false
	for _, f := range p.families.byNumber {
		if f == nil {
			continue
		}
		if from := d.ShareOf(f.id, p.named).Seat; from != f.share.Seat {
			f.staysUntil, f.moves = p.families.plans+plansToStay<<min(f.moves, mostDoublings), f.moves+1
			if f.share.IsMoving = true; !slices.Contains(p.move.from, from) {
				p.move.from = append(p.move.from, from)
			}
		}
		isAway := f.share.IsMoving || f.share.Seat != protocol.Seat{Node: p.named.Node}
		if isAway || f.share.IsLight {
			shares, isDivided = append(shares, f.share), isDivided || isAway
		}
	}
	if !isDivided {
		return nil
	}
	slices.SortFunc(shares, func(a, b protocol.LaneShare) int { return cmp.Compare(a.Family, b.Family) })
	return shares
}
