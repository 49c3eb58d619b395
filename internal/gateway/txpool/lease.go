package txpool

import (
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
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

	evidence

	set     *cell // another of the keys that recent attempts have used together with it
	setWork time.Duration
}

// route is what decides where a job is predicted.
type route struct {
	cameFor *cell // the leased key for which it is here
	defers  bool  // the sequencer has said that another gateway must submit it
	outside bool
	to      *gateway // while it is forwarded
	bounces int
}

// A Redirect tells the gateway that forwarded a transaction to send it elsewhere.
type Redirect struct{ protocol.ForwardReply }

func (r *Redirect) Error() string { return "the transaction belongs at " + r.Holder }

// ForwardReply puts the answer to another gateway's Request in the form that it travels in.
func ForwardReply(result Result, err error) *protocol.ForwardReply {
	if redirect, ok := errors.AsType[*Redirect](err); ok {
		return &redirect.ForwardReply
	}
	reply := &protocol.ForwardReply{Place: result.Place}
	if reply.Refusal, _ = errors.AsType[*protocol.Refusal](err); result.Outcome != nil {
		receipt := *result.Outcome
		receipt.Changes, receipt.Code, receipt.Inputs, receipt.Outputs = nil, nil, nil, nil
		reply.Outcome = &receipt
	}
	return reply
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

// Unreachable tells the pool that a gateway does not answer.
func (p *Pool) Unreachable(name string) {
	g := p.gateway(name)
	p.noteFailure(g)
	p.recall(g)
}

func (p *Pool) noteFailure(g *gateway) {
	if !p.isFailing(g) {
		g.failingSince = p.now
	}
	g.failedAt = p.now
}

func (p *Pool) isFailing(g *gateway) bool { return p.now-g.failedAt < outsideAfter/2 }

// recall takes back the jobs that were forwarded to a gateway. It may still submit them.
func (p *Pool) recall(g *gateway) {
	for j := p.jobs.first; j != nil && p.inState[forwarded] > 0; j = j.newer {
		if j.state == forwarded && j.to == g {
			j.exposure = max(j.exposure, ambiguous)
			p.setState(j, resting)
			p.refresh(j)
		}
	}
}

func (c *cell) isContract() bool { return protocol.IsContractKey(c.key) }

func (p *Pool) holds(c *cell) bool { return c.holder == p.leases.self }

func (p *Pool) leasedElsewhere(c *cell) bool { return c.holder != nil && !p.holds(c) }

// mayDefer reports whether a job's run is to stop at another gateway's key. One that
// may need this gateway's keys too goes on to the sequencer, which then merges the leases.
func (p *Pool) mayDefer(j *job) bool {
	ownKeys := j.cameFor != nil && !p.leasedElsewhere(j.cameFor) || j.sender != nil && p.holds(j.sender.cell) || j.holding
	return !j.outside && (j.defers || !ownKeys)
}

var noRun run

// leaseOver returns the key whose holder, another gateway, has to predict the job.
func (p *Pool) leaseOver(j *job) (other *cell) {
	var own *cell
	meet := func(c *cell) {
		if p.holds(c) {
			own = c
		} else if other == nil && c.holder != nil {
			other = c
		}
	}
	meet(j.sender.cell)
	r := j.run
	if r == nil { // then it goes by the key that it came for
		if r = &noRun; j.cameFor != nil {
			meet(j.cameFor)
		}
	}
	for i, c := range r.cells {
		if c != nil && c.holder != nil && (c.busy || j.exact || j.defers && j.replaces != 0 || isWrite(&r.result.Accesses[i])) {
			meet(c)
		}
	}
	if r.leased != nil {
		meet(r.leased)
	}
	for i, c := range r.cells {
		if c != nil && c.contract.holder != nil && c.key.Kind == entry.Storage && (isWrite(&r.result.Accesses[i]) || j.tx.To != nil && c.key.Address == *j.tx.To) {
			meet(c.contract)
		}
	}
	if own != nil && !j.defers {
		j.cameFor = own
		return nil
	}
	return other
}

// forwardIfLeased reports whether it has dealt with the job.
func (p *Pool) forwardIfLeased(j *job) bool {
	if len(p.leases.cells) == 0 {
		return false
	}
	c := p.leaseOver(j)
	if c == nil {
		return false
	}
	c.leaseUses++
	g := c.holder
	switch j.outside = g.live && p.isFailing(g) && p.now-g.failingSince > outsideAfter; {
	case j.outside:
		return false
	case !g.live || p.isFailing(g):
		p.takeLease(c)
		p.rest(j, retryAfter/2)
	default:
		p.forward(j, c)
	}
	return true
}

func (p *Pool) forward(j *job, c *cell) {
	g := c.holder
	// A job is only ever one hop from the gateway that answers for it, so forwards can't go round in a circle.
	if p.redirect(j, g, c.key); !j.own {
		p.end(j, nil)
		return
	}
	if j.charge != nil && j.exposure == unsent {
		j.charge(nil)
		j.charge = nil
	}
	p.wait(j, forwarded)
	j.to, j.run, j.cameFor, j.defers = g, nil, nil, false
	p.Counts.Forwards++
	p.Counts.RoundTrips++
	ref := j.ref()
	request := &protocol.ForwardRequest{
		Hash: j.tx.Hash, Sender: j.tx.From, Raw: j.tx.Raw, Client: j.client.name, Key: c.key, Replaces: j.replaces, Backlog: j.backlog,
	}
	p.world.Forward(g.name, request, func(reply *protocol.ForwardReply, err error) {
		if err != nil {
			p.noteFailure(g)
			reply = &protocol.ForwardReply{}
		}
		if ref.job() != nil {
			p.takeForwardReply(j, reply)
		}
	})
}

func (p *Pool) redirect(j *job, to *gateway, key entry.Key) {
	if slices.ContainsFunc(j.requests, func(r *Request) bool { return r.Forward != nil }) {
		reply := protocol.ForwardReply{Holder: to.name, Key: key, Replaces: j.replaces, Ambiguous: j.exposure != unsent}
		p.answerSome(j, func(r *Request) bool { return r.Forward != nil }, &Redirect{reply})
	}
}

var errLostTrack = errors.New("the gateway that had the transaction lost track of it")

func (p *Pool) takeForwardReply(j *job, reply *protocol.ForwardReply) {
	switch {
	case reply.Outcome != nil:
		p.finish(j, &reply.Place, reply.Outcome)
	case reply.Refusal != nil && reply.Refusal.Used:
		p.end(j, reply.Refusal)
	case reply.Refusal != nil: // a request may have joined here since the holder asked the log
		p.refuse(j, reply.Refusal)
	case reply.Holder == "":
		if j.exposure = max(j.exposure, ambiguous); j.backlog && j.exposure != saved && j.bounces > maxAsides {
			p.end(j, errLostTrack)
			return
		}
		j.bounces++
		p.rest(j, retryAfter)
	default:
		if reply.Ambiguous {
			j.exposure = max(j.exposure, ambiguous)
		}
		j.noteVoid(reply.Replaces)
		c := p.cellOf(reply.Key)
		if j.cameFor = c; reply.Holder != p.config.Name && !p.holds(c) {
			p.setHolder(c, p.gateway(reply.Holder), c.busy)
		}
		p.askLease(c, protocol.AskLease)
		// Until the sequencer has settled whose hearsay is right, it might only bounce again.
		j.bounces++
		p.rest(j, min(time.Duration(j.bounces-1)*soonestProbe, retryAfter))
	}
}

func (j *job) noteVoid(position entry.Position) {
	if position != 0 {
		j.exposure, j.replaces = saved, max(j.replaces, position)
	}
}

func (p *Pool) receiveForward(j *job, request *protocol.ForwardRequest, isNew bool) {
	if j.state == forwarded {
		p.redirect(j, j.to, request.Key)
		return
	}
	if j.noteVoid(request.Replaces); !isNew {
		return
	}
	j.cameFor, j.timeline.Forwarded = p.cellOf(request.Key), true
	if request.Backlog {
		p.toBacklog(j)
	}
	if !p.holds(j.cameFor) { // it may have been given to this gateway
		p.askLease(j.cameFor, protocol.RenewLease)
	}
}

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
	if c.version, c.looseUntil = version, 0; l.Holder == "" {
		if l.Loose {
			c.looseUntil = p.now + looseFor
		}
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
	c.shard.Lock()
	c.elsewhere = busy && p.leasedElsewhere(c)
	c.shard.Unlock()
}

// reviewLeases renews those of this gateway's that are still of use, and asks after the others' that it relies on.
func (p *Pool) reviewLeases() {
	l := &p.leases
	period := p.now - l.reviewedAt
	if period < leasePeriod {
		return
	}
	l.load = (l.load + uint32(1000*l.work/period)) / 2
	setsEnd := p.now-l.setsSince >= l.watchFor || l.load < leastGain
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
