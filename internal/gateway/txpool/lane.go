package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/gateway/steady"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// While an offer is unanswered the next waits so long, and so grows.
	offerEvery = 400 * time.Microsecond
	// A lane that fails is sent all its transactions again. The sequencers usually name another at once. If they have not after bypassAfter,
	// the gateway uses its own for bypassFor. So it does if an offer is unanswered for silentAfter, or for longer while the log is slow too.
	// Until then it repeats nothing: a lane that is only slow would get ever more to do.
	silentAfter = 800 * time.Millisecond
	bypassAfter = 600 * time.Millisecond
	bypassFor   = 2 * time.Second
	// An offer is made again after reportWithin, since a report can be lost.
	reportWithin = 2 * time.Second
	// A lane that takes offers may still not do its work, if it has lost some of its links. The sequencers still hear it. So when it
	// has kept falling short for bypassAfter, the gateway uses its own for passFor. Cases count together if they are within shortfallLife.
	passFor       = 8 * time.Second
	shortfallLife = 2*reportWithin + bypassAfter
	// A healthy lane too suspects a group now and then, and takes a moment to find it back. So that counts only
	// once it has gone on for absentFor with the same group, without a break of absentBreak, which outlasts the longest rest of a job that is returned.
	absentFor   = 1200 * time.Millisecond
	absentBreak = time.Second
)

// lanes is what a gateway has offered. Each offer's ticket is in one link's outbox or sent, or else in moving.
type lanes struct {
	// These are the sequencers' word, as far as it has been acted on.
	named    protocol.Lane
	division *protocol.Division

	lastTicket uint64
	offers     map[uint64]*job // those atLane, by ticket
	links      []*laneLink
	moving     []uint64 // wait for the next division, since their families are moving
}

// A laneLink is what a gateway has sent to one lane.
type laneLink struct {
	lane string
	node string // where its offers go: there, or to the gateway's own lane

	outbox     step.FIFO[uint64]
	sent       step.FIFO[sentOffer] // oldest first; some have been reported on
	unanswered step.FIFO[*call]
	sentAt     time.Duration
	elsewhere  steady.Writes // for its next offer

	failingSince, bypassUntil time.Duration // 0 unless it is so

	reportedAt, finishedAt time.Duration // when it last reported anything, and an outcome
	shortSince, shortAt    time.Duration // the first and the last time that it fell short. See fellShort
	absences               map[entry.Group]absence
	checksGroup            bool // a question is open about a group that the lane calls absent
}

// An absence is the first and the last time that the lane called a group absent which this gateway hears.
type absence struct{ since, at time.Duration }

type sentOffer struct {
	ticket uint64
	at     time.Duration
	logEnd entry.Position // then
	to     string         // only this lane is to blame if no report comes
}

type call struct {
	sentAt time.Duration
	over   bool
}

func (all *lanes) init(seed uint64) {
	all.lastTicket, all.offers, all.division = seed, map[uint64]*job{}, new(protocol.Division)
}

func (all *lanes) linkTo(lane string) *laneLink {
	for _, l := range all.links {
		if l.lane == lane {
			return l
		}
	}
	l := &laneLink{lane: lane, node: lane, absences: map[entry.Group]absence{}}
	all.links = append(all.links, l)
	return l
}

// offer hands a prepared job to the lane.
func (p *Pool) offer(j *job) {
	run := j.prepared.Run
	o := &protocol.Offered{
		Hash: j.tx.Hash, Sender: j.tx.From, Raw: j.tx.Raw, Keys: make(entry.Claims, len(j.prepared.Reads)),
		Client: j.client.name, Flow: j.credit.key.id, Replaces: j.replaces,
		Insists: j.nature.insists, Exact: j.nature.exact, Heavy: j.nature.heavy, Verified: run.Verified, Admitted: j.admitted,
		Outlasted: j.nature.outlasted, Payer: j.payer, Deadline: j.runBy, Delegations: j.tx.Delegations, Run: run.Summary(),
	}
	for i := range o.Keys {
		o.Keys[i] = j.prepared.Claim(i)
		if known := &j.prepared.Reads[i].Known; !known.Hot && known.Value != known.Witness.Value {
			o.Newer = append(o.Newer, protocol.NewerValue{Key: uint32(i), Value: known.Value, AsOf: known.ValueAt})
		}
	}
	if j.prepared.IsAstray { // it shows nothing of what the gateway would have claimed
		o.Run = protocol.RunSummary{}
	}
	p.dropDraft(j)
	// Others may be about to use a contract's variables, and two lanes would spoil each other's chains.
	writesVariable := func(c entry.Claim) bool { return c.Write && cache.IsVariable(&c.Key) }
	j.staysHere = j.mayStayHere() && !slices.ContainsFunc(o.Keys, writesVariable)
	o.Stays, j.sender.goesAway = j.staysHere, j.sender.goesAway || !j.staysHere
	if o.Run.Gas != 0 && !j.staysHere { // its own lane does not see the calls whose keys it may move
		o.Run.Shape, o.Skips = j.nature.shape, p.permits.Tell(j.nature.shape)
	}
	j.isOfferedAhead = !j.sender.isNext(j)
	j.noteSent()
	p.lanes.lastTicket = protocol.NextTicket(p.lanes.lastTicket)
	p.lanes.addOffer(j, o, p.lanes.lastTicket)
	p.setState(j, atLane)
	for _, l := range p.lanes.links {
		if l != j.link {
			l.elsewhere.Add(o.Keys, o.Skips.Calls)
		}
	}
}

// addOffer gives an offer a new ticket, so that no report on an earlier one counts.
func (all *lanes) addOffer(j *job, o *protocol.Offered, ticket uint64) {
	all.dropOffer(j)
	o.Ticket, j.offer, all.offers[ticket] = ticket, o, j
	all.route(ticket)
}

func (all *lanes) dropOffer(j *job) {
	if j.offer != nil {
		delete(all.offers, j.offer.Ticket)
		j.offer = nil
	}
}

// route chooses the seat of an offer that has yet to be sent.
func (all *lanes) route(ticket uint64) {
	j := all.offers[ticket]
	if j == nil {
		return
	}
	share, version := all.division.ShareOf(protocol.FamilyOf(j.tx.Data), all.named), all.division.Version
	if j.staysHere {
		share, version = protocol.LaneShare{Seat: protocol.Seat{Node: all.named.Node}}, 0
	} else if share.IsLight {
		share.Seat, version = all.seatBefore(j, share.Seat), 0
	}
	j.link, j.offer.Loop, j.offer.Division = all.linkTo(share.Seat.Node), share.Seat.Loop, version
	if share.IsMoving && !share.IsLight {
		all.moving = append(all.moving, ticket)
	} else {
		j.link.outbox.Push(ticket)
	}
}

// seatBefore returns the seat that has the nonce before a job's, or else the usual one. Any other would have to hear of that from the log.
func (all *lanes) seatBefore(j *job, usual protocol.Seat) protocol.Seat {
	for _, before := range j.sender.jobs.At(j.tx.Nonce - 1) {
		if before.offer != nil && !before.staysHere && all.isInUse(before.link) {
			return protocol.Seat{Node: before.link.lane, Loop: before.offer.Loop}
		}
	}
	return usual
}

func (all *lanes) isInUse(l *laneLink) bool {
	return l.lane == all.named.Node || slices.Contains(all.division.Lanes, l.lane)
}

func (p *Pool) flushOffers() time.Duration {
	if len(p.lanes.moving) > 0 { // a gateway with nothing to submit hears the sequencers only ten times a second
		p.finisher.Refresh()
	}
	due := step.Never
	for _, l := range p.lanes.links {
		due = min(due, p.flushLink(l))
	}
	return due
}

func (p *Pool) flushLink(l *laneLink) time.Duration {
	for now := p.clock.Now(); l.outbox.Len() > 0; p.sendOffers(l) {
		due := l.sentAt
		if l.failingSince != 0 {
			due += tickEvery
		} else if l.unanswered.Len() > 0 {
			due += offerEvery
		}
		if due > now {
			return due
		}
	}
	return step.Never
}

func (p *Pool) sendOffers(l *laneLink) {
	now := p.clock.Now()
	request := &protocol.OfferRequest{Gateway: p.config.Name}
	own := new(*request)
	for size := 0; l.outbox.Len() > 0 && size < limits.PieceBytes; {
		j := p.lanes.offers[l.outbox.Pop()]
		if j == nil {
			continue
		}
		o := j.offer
		o.AgeMicros, o.Next, o.Term = p.age(j).Microseconds(), j.sender.next, p.lanes.named.Term
		to, node := request, l.node
		if j.staysHere {
			to, node = own, p.config.Name
		}
		to.Offers, size = append(to.Offers, *o), size+o.Msgsize()
		l.sent.Push(sentOffer{o.Ticket, now, p.log.Head.Position, node})
	}
	if own.Offers != nil {
		p.counts.Offers, p.counts.Stayed = p.counts.Offers+uint64(len(own.Offers)), p.counts.Stayed+uint64(len(own.Offers))
		p.world.Offer(p.config.Name, own, func(error) {}) // what gets no report is offered again
	}
	if request.Offers == nil {
		return
	}
	p.counts.Offers += uint64(len(request.Offers))
	request.Offers[0].Elsewhere, l.elsewhere = l.elsewhere, nil
	c := &call{sentAt: now}
	l.unanswered.Push(c)
	l.sentAt = now
	p.world.Offer(l.node, request, func(err error) {
		switch {
		case c.over:
		case err != nil:
			p.laneFailed(l, c.sentAt)
		default:
			c.over, l.failingSince = true, 0
			for l.unanswered.Len() > 0 && l.unanswered.Peek().over {
				l.unanswered.Pop()
			}
		}
	})
}

// followLanes acts on the sequencers' latest word. What a lane in use has been sent stays there: it returns those whose families have left.
func (p *Pool) followLanes() {
	all := &p.lanes
	isNewTerm := all.named != p.log.Lane
	if !isNewTerm && all.division.Version == p.log.Division.Version {
		return
	}
	all.named, all.division = p.log.Lane, p.log.Division
	links, unsent := all.links, all.moving
	for _, l := range links {
		unsent, l.outbox = append(unsent, l.outbox.All()...), step.FIFO[uint64]{}
	}
	isOver := func(l *laneLink) bool { return isNewTerm || !all.isInUse(l) }
	all.links, all.moving = slices.DeleteFunc(slices.Clone(links), isOver), nil
	for _, l := range links {
		if isOver(l) {
			p.recallAll(l)
		}
	}
	for _, ticket := range unsent {
		all.route(ticket)
	}
}

// pass has the gateway's own lane take a link's offers for a time. If another gateway does so too, the sequencers choose one lane for both.
func (p *Pool) pass(l *laneLink, lasts time.Duration) {
	l.node, l.bypassUntil, l.failingSince, l.shortSince = p.config.Name, p.clock.Now()+lasts, 0, 0
	clear(l.absences)
	p.recallAll(l)
	p.finisher.Pass(l.lane)
}

func (p *Pool) laneFailed(l *laneLink, since time.Duration) {
	now := p.clock.Now()
	if l.failingSince == 0 {
		l.failingSince = since
	}
	if now-l.failingSince < bypassAfter || p.finisher.IsCongested() {
		p.recallAll(l)
		return
	}
	p.pass(l, bypassFor)
}

// fellShort notes that the lane has not done what this gateway can: report, or get an outcome from hosts.
func (p *Pool) fellShort(l *laneLink) {
	now := p.clock.Now()
	if l.shortSince == 0 || now-l.shortAt > shortfallLife {
		l.shortSince = now
	}
	l.shortAt = now
}

// missedOutcome is fellShort for an outcome that hosts had long before the lane. A lane that ends other attempts is only behind.
// If the gateways all used their own lanes then, those would spoil each other's chains, and each would fall behind in turn.
func (p *Pool) missedOutcome(l *laneLink) {
	if p.clock.Now()-l.finishedAt >= reportWithin {
		p.fellShort(l)
	}
}

// missedGroup is fellShort for a group that the lane does not hear.
func (p *Pool) missedGroup(l *laneLink, group entry.Group, hearsNoHost bool) {
	now := p.clock.Now()
	last, isKnown := l.absences[group]
	if !isKnown || now-last.at > absentBreak {
		last.since = now
	}
	if l.absences[group] = (absence{last.since, now}); now-last.since >= absentFor {
		l.shortSince, l.shortAt = last.since, now
	} else if hearsNoHost { // which has gone on for long enough already
		l.shortSince, l.shortAt = now-bypassAfter, now
	}
}

// checkGroup asks a group that the lane calls absent for a witness, as fresh as the lane needs.
func (p *Pool) checkGroup(l *laneLink, r *protocol.Returned) {
	address, hearsNoHost, asked := r.Absent, r.HearsNoHost, p.clock.Now()
	if _, isAbsent := p.fetcher.Absent(address); isAbsent || l.checksGroup {
		return
	}
	l.checksGroup = true
	p.fetcher.Await([]*fetch.Fetch{p.fetcher.Want(&entry.Key{Address: address, Kind: entry.Nonce}, p.log.Renew)}, func() {
		l.checksGroup = false
		if _, isAbsent := p.fetcher.Absent(address); !isAbsent && p.clock.Now()-asked < 2*p.log.Overdue() {
			p.missedGroup(l, p.world.GroupOf(address), hearsNoHost)
		}
	})
}

func (p *Pool) watchLanes() {
	for _, l := range p.lanes.links {
		p.watchLink(l)
	}
}

func (p *Pool) watchLink(l *laneLink) {
	now := p.clock.Now()
	switch {
	case l.bypassUntil != 0 && now >= l.bypassUntil: // what its own lane has, that can finish
		l.node, l.bypassUntil, l.shortSince = l.lane, 0, 0
		clear(l.absences)
	case l.unanswered.Len() > 0 && now-l.unanswered.Peek().sentAt > max(silentAfter, 8*p.log.Overdue()) && !p.finisher.IsCongested():
		p.laneFailed(l, l.unanswered.Peek().sentAt)
	case l.shortSince != 0 && l.shortAt-l.shortSince >= bypassAfter && l.node != p.config.Name:
		p.pass(l, passFor)
	}
	for l.sent.Len() > 0 && (p.lanes.offers[l.sent.Peek().ticket] == nil || now-l.sent.Peek().at > reportWithin) {
		sent := l.sent.Pop()
		j := p.lanes.offers[sent.ticket]
		if j == nil {
			continue
		}
		if j.offer.Next >= j.tx.Nonce { // or else the lane may have been right to keep it, for the nonces before it
			p.counts.Reoffered++
		}
		if l.reportedAt < sent.at && sent.to == l.node { // an offer that is repeated is reported on at once
			p.fellShort(l)
		}
		if j.sender.hasPassed(j) && j.offer.Next > j.tx.Nonce { // it may have been in the log for all that time, so its hosts are asked
			j.noteUnanswered()
			if sent.to == l.node {
				j.leftLaneAt, j.lateUpTo = now, sent.logEnd
			}
			p.findOriginal(j)
		} else {
			p.recall(j)
		}
	}
}

func (p *Pool) recallAll(l *laneLink) {
	for l.unanswered.Len() > 0 {
		l.unanswered.Pop().over = true
	}
	later := slices.Clone(l.outbox.All())
	l.outbox = step.FIFO[uint64]{}
	for l.sent.Len() > 0 {
		if j := p.lanes.offers[l.sent.Pop().ticket]; j != nil {
			p.recall(j)
		}
	}
	for _, ticket := range later {
		l.outbox.Push(ticket)
	}
}

// recall gives up on an offer, which may yet run. It is made again: a lane that has it goes on with it, and any other returns it if the log has its nonce.
func (p *Pool) recall(j *job) {
	j.noteUnanswered()
	p.lanes.addOffer(j, j.offer, protocol.RepeatTicket(j.offer.Ticket))
}

// Report takes a lane's news.
func (p *Pool) Report(report *protocol.ReportRequest) {
	for _, l := range p.lanes.links {
		if l.node == report.Lane {
			l.reportedAt = p.clock.Now()
		}
	}
	for _, taken := range report.Taken {
		if j := p.lanes.offers[taken.Ticket]; j != nil {
			p.taken(j, micros(taken.WaitMicros))
		}
	}
	for i := range report.Finished {
		if j := p.lanes.offers[report.Finished[i].Ticket]; j != nil {
			if !j.staysHere {
				j.link.finishedAt = p.clock.Now()
			}
			p.finished(j, &report.Finished[i])
		}
	}
	for i := range report.Returned {
		if j := p.lanes.offers[report.Returned[i].Ticket]; j != nil {
			p.returned(j, &report.Returned[i])
		}
	}
}

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }

func (p *Pool) finished(j *job, f *protocol.Finished) {
	t := &j.timeline
	t.InLane, t.Attempts = true, t.Attempts+1+int(f.Voids)
	// The ways there and back count as waiting for the lane.
	t.Placed = p.age(j) - micros(f.ExecuteMicros)
	t.Submitted = t.Placed - micros(f.OrderMicros)
	t.Predicted = t.Submitted - micros(f.HoldMicros)
	p.noteEnd(j)
	if shape := j.offer.Run.Shape; shape != 0 {
		p.permits.Hear(shape, f.IsSteady, t.Arrived+t.Prepared, p.clock.Now())
		p.finisher.Probe(f.Place.Position)
	}
	j.notePlaced()
	for _, address := range j.changedCode(f.Outcome) { // as learn does for the pool's own attempts
		p.cache.LearnWriter(p.cache.Tag(&entry.Key{Address: address, Kind: entry.Code}), f.Place.Position)
	}
	j.proveNovelty()
	p.finish(j, &f.Place, f.Outcome)
}

func (p *Pool) returned(j *job, r *protocol.Returned) {
	p.counts.Returned++
	j.nature.outlasted = max(j.nature.outlasted, r.Outlasted)
	if r.Ambiguous {
		j.noteUnanswered()
	}
	if r.Replaces > j.replaces {
		j.notePlaced()
	}
	if r.Replaces != 0 {
		p.noteVoid(j, r.Replaces)
	}
	switch r.Reason {
	case protocol.NonceTaken:
		p.findOriginal(j)
	case protocol.NonceOffered: // the other will probably take the nonce, and news of that ends the rest
		rest := longestRest
		if j.rivalUntil != 0 && !j.sender.hasPassed(j) { // each try costs a run, and the longer the lane takes, the more jobs try
			rest *= 4
		}
		j.rivalUntil = p.clock.Now() + rest - longestRest + backlogAge
		p.restFor(j, forRival, rest)
		p.watchSender(j.sender)
	case protocol.NonceEarly:
		j.sender.isStuck = true
		p.tryAgain(j) // the nonce may have come since
		p.probe(j.sender)
	case protocol.OverBudget:
		j.nature.heavy = true
		j.nature.setbacks++
		p.tryAgain(j)
	case protocol.Contended:
		j.nature.hot = true
		p.tryAgain(j)
	case protocol.CodeMissing:
		p.sendCode(j, r.Code)
	case protocol.NotAdmitted:
		j.noteNeeds(r.Needs)
		p.tryAgain(j)
	case protocol.GroupAbsent:
		p.checkGroup(j.link, r)
		p.rest(j, forLaneGroup)
	case protocol.AuthorityHeld:
		p.rest(j, forAuthority)
	case protocol.KeyRevoked:
		p.keyRevoked(j)
	case protocol.NextBlock:
		p.restFor(j, forBlock, entry.BlockInterval)
	case protocol.LogFull:
		p.refuse(j, protocol.RefuseFull())
	case protocol.KeysMove:
		p.refuse(j, &protocol.Refusal{Message: "the keys that this transaction uses keep changing: try again later", Retry: true})
	default: // the lane may know of a newer division
		p.finisher.Refresh()
		p.rest(j, forBusyLane)
	}
}
