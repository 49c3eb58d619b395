package txpool

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A flow has credit for what the lane can predict in twice the time from a job's turn to its arrival there, and in spareCredit.
	spareCredit = 4 * time.Millisecond
	longestWay  = 100 * time.Millisecond
	// firstRate stands until the lane has told its own.
	firstRate = 5000

	// While an offer is unanswered the next waits so long, and so grows.
	offerEvery = 400 * time.Microsecond
	// A lane that fails, or leaves an offer unanswered for silentAfter, is sent all its transactions again. The sequencers
	// usually name another by then. If they have not after bypassAfter, the gateway uses its own for bypassFor.
	silentAfter = 400 * time.Millisecond
	bypassAfter = 600 * time.Millisecond
	bypassFor   = 2 * time.Second
	// An offer is made again after reportWithin, since a report can be lost.
	reportWithin = 2 * time.Second
)

// A laneLink is what a gateway has of the lane, and has sent to it.
type laneLink struct {
	named protocol.Lane // by the sequencers
	node  string        // where offers go
	way   time.Duration // from a job's taking credit until the lane has it, on average
	flows map[flowKey]*flow

	rate, clientRate uint32 // see protocol.ReportRequest

	lastTicket uint64
	offers     map[uint64]*job // those atLane, by ticket
	outbox     step.FIFO[uint64]
	sent       step.FIFO[sentOffer] // oldest first; some have been reported on
	unanswered step.FIFO[*call]
	sentAt     time.Duration

	failingSince, bypassUntil time.Duration // 0 unless it is so
}

type sentOffer struct {
	ticket uint64
	at     time.Duration
}

type call struct {
	sentAt time.Duration
	over   bool
}

type flowKey struct{ client, id uint64 }

func (j *job) flowKey() flowKey {
	return flowKey{j.client.id, cmp.Or(j.nature.lateFlow, j.nature.flow)}
}

// A flow is a client's transactions on one set of hot contracts. It is first come, first served. It lasts while it has any.
type flow struct {
	flowKey
	used    int // jobs that hold its credit. While any wait, there is one at least
	waiting fair.Queue[*job]
}

func (l *laneLink) init(seed uint64) {
	l.rate, l.lastTicket, l.flows, l.offers = firstRate, seed, map[flowKey]*flow{}, map[uint64]*job{}
}

// window returns how many jobs may hold credit at a rate. Credit keeps the
// lane's queue short. How the lane's time is shared between clients is decided by that queue.
func (l *laneLink) window(rate uint32) int {
	return max(int(time.Duration(rate)*(2*l.way+spareCredit)/time.Second), 1)
}

func (l *laneLink) hasCredit(c *client, f *flow) bool {
	return f.used < l.window(l.rate) || c.credited < l.window(l.clientRate)
}

// takeCredit gives a job credit if it has none, unless it has to wait for that.
func (p *Pool) takeCredit(j *job) bool {
	if j.credit != nil {
		return true
	}
	key := j.flowKey()
	f := p.lane.flows[key]
	if f == nil {
		f = &flow{flowKey: key}
		p.lane.flows[key] = f
	} else if f.waiting.Len() > 0 || !p.lane.hasCredit(j.client, f) {
		return false
	}
	p.grant(j, f)
	return true
}

func (p *Pool) grant(j *job, f *flow) {
	j.credit, j.creditedAt = f, p.clock.Now()
	f.used++
	j.client.credited++
}

// awaitCredit follows a takeCredit that has failed.
func (p *Pool) awaitCredit(j *job) {
	p.enqueue(j, awaitingCredit, &p.lane.flows[j.flowKey()].waiting, 0)
}

// returnCredit passes a job's credit, if it has any, to those who wait for it.
func (p *Pool) returnCredit(j *job) {
	f := j.credit
	if f == nil {
		return
	}
	j.credit = nil
	f.used--
	j.client.credited--
	for f.waiting.Len() > 0 && p.lane.hasCredit(j.client, f) {
		next := dequeue(&f.waiting)
		p.grant(next, f)
		p.wake(next)
	}
	if f.used == 0 {
		delete(p.lane.flows, f.flowKey)
	}
}

// offer hands a prepared job to the lane.
func (p *Pool) offer(j *job) {
	run := j.prepared.run
	o := &protocol.Offered{
		Hash: j.tx.Hash, Sender: j.tx.From, Raw: j.tx.Raw, Keys: make(entry.Claims, len(j.prepared.reads)),
		Client: j.client.name, Flow: j.credit.id, Replaces: j.replaces,
		Insists: j.nature.insists, Exact: j.nature.exact, Heavy: j.nature.heavy, Verifies: run.Verified,
	}
	for i := range o.Keys {
		o.Keys[i] = p.claim(run, i)
	}
	j.prepared = nil
	p.lane.addOffer(j, o)
	p.setState(j, atLane)
}

// addOffer gives an offer a new ticket, so that no report on an earlier one counts.
func (l *laneLink) addOffer(j *job, o *protocol.Offered) {
	l.dropOffer(j)
	l.lastTicket++
	o.Ticket, j.offer, l.offers[l.lastTicket] = l.lastTicket, o, j
	l.outbox.Push(o.Ticket)
}

func (l *laneLink) dropOffer(j *job) {
	if j.offer != nil {
		delete(l.offers, j.offer.Ticket)
		j.offer = nil
	}
}

func (p *Pool) flushOffers() time.Duration {
	l, now := &p.lane, p.clock.Now()
	for l.outbox.Len() > 0 {
		due := l.sentAt
		if l.failingSince != 0 {
			due += tickEvery
		} else if l.unanswered.Len() > 0 {
			due += offerEvery
		}
		if due > now {
			return due
		}
		p.sendOffers()
	}
	return step.Never
}

func (p *Pool) sendOffers() {
	l, now := &p.lane, p.clock.Now()
	request := &protocol.OfferRequest{Gateway: p.config.Name, Block: p.log.Head.Block, Time: p.log.Head.Time}
	var creditedAt time.Duration // summed over those that hold credit
	credited := 0
	for size := 0; l.outbox.Len() > 0 && size < limits.PieceBytes; {
		j := l.offers[l.outbox.Pop()]
		if j == nil {
			continue
		}
		o := j.offer
		o.AgeMicros, o.Next = p.age(j).Microseconds(), j.sender.next
		request.Offers, size = append(request.Offers, *o), size+o.Msgsize()
		l.sent.Push(sentOffer{o.Ticket, now})
		if j.credit != nil {
			creditedAt, credited = creditedAt+j.creditedAt, credited+1
		}
	}
	if request.Offers == nil {
		return
	}
	p.counts.Offers += uint64(len(request.Offers))
	c := &call{sentAt: now}
	l.unanswered.Push(c)
	l.sentAt = now
	p.world.Offer(l.node, request, func(err error) {
		switch {
		case c.over:
		case err != nil:
			p.laneFailed(c.sentAt)
		default:
			c.over, l.failingSince = true, 0
			for l.unanswered.Len() > 0 && l.unanswered.Peek().over {
				l.unanswered.Pop()
			}
			if credited > 0 {
				l.way += (min(p.clock.Now()-creditedAt/time.Duration(credited), longestWay) - l.way) / 16
			}
		}
	})
}

// followLane acts on the sequencers' latest word. Credit ends with a lane's term.
func (p *Pool) followLane() {
	if l := &p.lane; l.named != p.log.Lane {
		l.named, l.bypassUntil = p.log.Lane, 0
		p.switchLane(l.named.Node)
	}
}

func (p *Pool) switchLane(node string) {
	l := &p.lane
	l.node, l.rate, l.clientRate, l.failingSince = node, firstRate, 0, 0
	p.recallAll()
}

func (p *Pool) laneFailed(since time.Duration) {
	l, now := &p.lane, p.clock.Now()
	if l.failingSince == 0 {
		l.failingSince = since
	}
	if now-l.failingSince < bypassAfter || p.finisher.IsCongested() {
		p.recallAll()
		return
	}
	l.bypassUntil = now + bypassFor
	p.switchLane(p.config.Name)
}

func (p *Pool) watchLane() {
	l, now := &p.lane, p.clock.Now()
	switch {
	case l.bypassUntil != 0 && now >= l.bypassUntil: // what its own lane has, that can finish
		l.node, l.bypassUntil = l.named.Node, 0
	case l.unanswered.Len() > 0 && now-l.unanswered.Peek().sentAt > silentAfter:
		p.laneFailed(l.unanswered.Peek().sentAt)
	}
	for l.sent.Len() > 0 && (l.offers[l.sent.Peek().ticket] == nil || now-l.sent.Peek().at > reportWithin) {
		if j := l.offers[l.sent.Pop().ticket]; j != nil {
			if j.offer.Next >= j.tx.Nonce { // or else the lane may have been right to keep it, for the nonces before it
				p.counts.TimeOuts++
			}
			p.recall(j)
		}
	}
}

func (p *Pool) recallAll() {
	l := &p.lane
	for l.unanswered.Len() > 0 {
		l.unanswered.Pop().over = true
	}
	later := slices.Clone(l.outbox.All())
	l.outbox = step.FIFO[uint64]{}
	for l.sent.Len() > 0 {
		if j := l.offers[l.sent.Pop().ticket]; j != nil {
			p.recall(j)
		}
	}
	for _, ticket := range later {
		l.outbox.Push(ticket)
	}
}

// recall gives up on an offer, which may yet run. It is made again: a lane that has it goes on with it, and any other returns it if the log has its nonce.
func (p *Pool) recall(j *job) {
	j.exposure, j.pays = max(j.exposure, ambiguous), j.pays || j.exposure == unsent
	p.lane.addOffer(j, j.offer)
}

// Report takes a lane's news.
func (p *Pool) Report(report *protocol.ReportRequest) {
	l := &p.lane
	if report.Lane == l.node {
		l.rate, l.clientRate = report.Rate, report.ClientRate
	}
	for _, ticket := range report.Taken {
		if j := l.offers[ticket]; j != nil {
			p.returnCredit(j)
		}
	}
	for i := range report.Finished {
		if j := l.offers[report.Finished[i].Ticket]; j != nil {
			p.finished(j, &report.Finished[i])
		}
	}
	for i := range report.Returned {
		if j := l.offers[report.Returned[i].Ticket]; j != nil {
			p.returned(j, &report.Returned[i])
		}
	}
}

func (p *Pool) finished(j *job, f *protocol.Finished) {
	micros := func(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
	t := &j.timeline
	t.InLane, t.Attempts = true, t.Attempts+1+int(f.Voids)
	// The ways there and back count as waiting for the lane.
	t.Placed = p.age(j) - micros(f.ExecuteMicros)
	t.Submitted = t.Placed - micros(f.OrderMicros)
	t.Predicted = t.Submitted - micros(f.HoldMicros)
	p.noteEnd(j)
	j.pays = j.pays || j.exposure == unsent
	p.finish(j, &f.Place, f.Outcome)
}

func (p *Pool) returned(j *job, r *protocol.Returned) {
	p.counts.Returned++
	if r.Ambiguous || r.Replaces > j.replaces {
		j.exposure, j.pays = max(j.exposure, ambiguous), j.pays || j.exposure == unsent
	}
	if r.Replaces != 0 {
		p.noteVoid(j, r.Replaces)
	}
	switch r.Reason {
	case protocol.NonceTaken:
		j.nature.insists = true
		p.rest(j)
		p.probe(j.sender)
	case protocol.NonceEarly:
		p.tryAgain(j) // the nonce may have come since
		p.probe(j.sender)
	case protocol.OverBudget:
		j.nature.heavy = true
		j.nature.setbacks++
		p.tryAgain(j)
	case protocol.CodeMissing:
		p.sendCode(j, r.Code)
	case protocol.LogFull:
		p.refuse(j, protocol.RefuseFull())
	case protocol.KeysMove:
		p.refuse(j, &protocol.Refusal{Message: "the keys that this transaction uses keep changing: try again later", Retry: true})
	default:
		p.rest(j)
	}
}
