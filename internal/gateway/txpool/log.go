package txpool

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// Requests are spread over a round trip, so many at most.
	requestsInFlight = 8
	heartbeatEvery   = 100 * time.Millisecond
	// settleWithin is how long a verdict waits for a submission to travel with.
	settleWithin = 3 * time.Millisecond

	// The sequencer remembers writers for two seconds at least. So a witness is used until it is
	// witnessLife old, and a host is asked for one younger than fetchAge, which even a quiet host has.
	witnessLife = 1600 * time.Millisecond
	fetchAge    = 1200 * time.Millisecond
)

// logState is what the pool knows of the log, and has yet to tell it.
type logState struct {
	heard     bool
	head      protocol.Head
	seq       uint64 // the furthest that any answer has come from
	roundTrip time.Duration

	heads           fifo[headAt]
	recent, horizon entry.Position // the ends of the log fetchAge and witnessLife ago

	outbox      fifo[outgoing]
	settlements []entry.Settlement
	settledAt   time.Duration // when the first of those came
	leases      []protocol.LeaseRequest
	code        [][]byte
	inFlight    fifo[*batch]
	sentAt      time.Duration
}

type headAt struct {
	position entry.Position
	at       time.Duration
}

type outgoing struct {
	attempt    *attempt
	submission protocol.Submission
}

// A batch is a request to the sequencer. Replies are taken in the order of the requests.
type batch struct {
	attempts []*attempt
	sentAt   time.Duration

	answered, ambiguous bool
	reply               *protocol.SubmitReply
	err                 error
}

func (p *Pool) tagOf(a *attempt) uint64 { return p.config.Seed + a.serial }

// send submits an attempt, if nothing keeps it back any more.
func (p *Pool) send(a *attempt) {
	j := a.job
	if a.withdrawn || a.claims != nil || a.waits > 0 || j.missing > 0 || p.holdForBlock(a) {
		return
	}
	s := protocol.Submission{Replaces: j.replaces, Tag: p.tagOf(a), Outside: j.outside}
	needs := func(first *attempt) {
		if tag := p.tagOf(first); first.place.Position == 0 && !slices.Contains(s.After[max(len(s.After)-8, 0):], tag) {
			s.After = append(s.After, tag)
		}
	}
	if a.previous != nil {
		needs(a.previous)
	}
	a.claims = make(entry.Claims, len(a.uses), len(a.uses)+len(a.run.extra))
	for i := range a.uses {
		u := &a.uses[i]
		if a.claims[i] = (entry.Claim{Key: u.cell.key, Write: u.write, Witness: u.cell.witness}); u.from != nil {
			needs(u.from.attempt)
		}
	}
	a.claims = append(a.claims, a.run.extra...)
	s.Attempt = entry.Attempt{Hash: j.tx.Hash, Sender: j.tx.From, Nonce: j.tx.Nonce, Raw: j.tx.Raw, Claims: a.claims, GasClaim: a.gas}
	if a.run.result.ReadTime {
		s.Time = a.run.env.Time
	}
	if a.run.result.ReadNumber {
		s.Ancestry = a.run.env.Ancestry
	}
	p.log.outbox.push(outgoing{a, s})
	p.setState(j, submitted)
	j.timeline.Submitted = p.now - j.timeline.Arrived
	p.Counts.RoundTrips++
	p.releaseFollowers(a)
}

func (p *Pool) settle(s entry.Settlement) {
	l := &p.log
	if l.settlements = append(l.settlements, s); len(l.settlements) == 1 {
		l.settledAt = p.now
	}
}

func (p *Pool) flushLog() (next time.Duration) {
	l := &p.log
	for {
		due := l.sentAt + heartbeatEvery
		switch {
		case l.inFlight.len() >= requestsInFlight:
			return never
		case l.outbox.len() > 0 || len(l.leases) > 0 || !l.heard && l.inFlight.len() == 0:
			due = p.now
		case len(l.settlements) > 0:
			due = l.settledAt + settleWithin
		}
		if l.inFlight.len() > 0 && l.outbox.len() < limits.PieceBytes>>11 {
			due = max(due, l.sentAt+l.roundTrip/(requestsInFlight-2))
		}
		if due > p.now {
			return due
		}
		p.sendBatch()
	}
}

func (p *Pool) sendBatch() {
	l, b := &p.log, &batch{sentAt: p.now}
	request := &protocol.SubmitRequest{Gateway: p.config.Name, Load: p.leases.load + 1, Code: l.code, Settled: l.settlements, Leases: l.leases}
	l.code, l.settlements, l.leases, l.sentAt = nil, nil, nil, p.now
	request.Submissions = make([]protocol.Submission, 0, min(l.outbox.len(), 1024))
	for size := request.Msgsize(); l.outbox.len() > 0; {
		next := l.outbox.peek()
		if size += next.submission.Msgsize(); size > limits.PieceBytes && b.attempts != nil {
			break
		}
		l.outbox.pop()
		request.Submissions, b.attempts = append(request.Submissions, next.submission), append(b.attempts, next.attempt)
	}
	l.inFlight.push(b)
	p.world.Submit(request, func(reply *protocol.SubmitReply, ambiguous bool, err error) {
		b.answered, b.reply, b.ambiguous, b.err = true, reply, ambiguous, err
		for l.inFlight.len() > 0 && l.inFlight.peek().answered {
			p.takeReply(l.inFlight.pop())
		}
	})
}

func (p *Pool) takeReply(b *batch) {
	if b.err == nil {
		p.hear(b)
	}
	for i, a := range b.attempts {
		j := a.job
		if j.exposure == unsent {
			j.pays = b.ambiguous || b.err != nil || b.reply.Admissions[i].Status == protocol.Placed
		}
		if b.ambiguous || b.err != nil {
			j.exposure = max(j.exposure, ambiguous)
		}
		if b.err == nil && b.reply.Admissions[i].Status == protocol.Placed && !a.withdrawn {
			admission := &b.reply.Admissions[i]
			p.placed(a, &admission.Place, admission.Writers, admission.Previous)
			continue
		}
		spoiled := a.withdrawn
		p.withdraw(a)
		if lost := p.withdrawAll(); b.err == nil && !b.ambiguous && !spoiled {
			p.chargeTurnedDown(a, b.reply.Admissions[i].Status, lost)
		}
		if p.retry(a); b.err != nil {
			p.end(j, fmt.Errorf("the sequencer rejects this gateway's request: %w", b.err))
		} else {
			p.turnedDown(a, &b.reply.Admissions[i], spoiled)
		}
	}
}

// hear takes a reply's news of the log.
func (p *Pool) hear(b *batch) {
	l, reply := &p.log, b.reply
	// One stall must not pass for the usual.
	l.roundTrip += (min(p.now-b.sentAt, 2*l.roundTrip+time.Millisecond) - l.roundTrip) / 16
	if reply.Head.Seq >= l.head.Seq {
		l.heard, l.head, l.seq = true, reply.Head, max(l.seq, reply.Head.Seq)
		p.clock.hear(reply, b.sentAt, p.now)
		p.hearGateways(reply.Gateways, reply.Loads)
	}
	if n := len(l.heads.items); l.heads.len() == 0 || p.now-l.heads.items[n-1].at >= tickEvery {
		l.heads.push(headAt{l.head.Position, p.now})
	}
	for ; p.now-l.heads.peek().at >= witnessLife; l.heads.pop() {
		l.horizon = l.heads.peek().position
	}
	for _, h := range l.heads.items[l.heads.first:] {
		if p.now-h.at < fetchAge {
			break
		}
		l.recent = h.position
	}
	l.horizon = max(l.horizon, reply.Floor)
	l.recent = max(l.recent, l.horizon)
	for i := range reply.Leases {
		p.learnLease(&reply.Leases[i], reply.Head.Seq, false)
	}
}

// turnedDown acts on the sequencer's reason. The job is about to be looked at again in any case.
func (p *Pool) turnedDown(a *attempt, admission *protocol.Admission, spoiled bool) {
	j := a.job
	switch s := j.sender; admission.Status {
	case protocol.Placed, protocol.Duplicate:
		p.follow(j, &admission.Place)
	case protocol.NonceUsed:
		p.stoppedAt(s, admission.Next)
		s.free = max(s.free, j.tx.Nonce+1)
		p.findOriginal(j)
	case protocol.NonceGap:
		if p.stoppedAt(s, admission.Next); spoiled {
			break
		}
		if j.sawGap = true; admission.Next == j.tx.Nonce { // too many of the sender's attempts are unsettled
			p.rest(j, retryAfter)
		}
		p.leaseIfFast(s)
	case protocol.Full:
		p.refuse(j, protocol.RefuseFull())
	case protocol.Leased:
		j.defers = true
	case protocol.OtherBlock:
		if l := &p.log.head; l.Block >= a.run.env.Block {
			p.missedBlock(a)
		}
	case protocol.UnknownCode:
		p.sendCode(j, a.claims, admission)
	case protocol.Inexact:
		j.exact = true
		for i, writer := range admission.Writers[:len(a.uses)] {
			if c := p.listed(a.uses[i].cell); writer != 0 {
				c.foreign = max(c.foreign, writer)
				p.takeLease(c)
			}
		}
		p.takeLease(s.cell)
	}
}

func (p *Pool) sendCode(j *job, claims entry.Claims, admission *protocol.Admission) {
	missing := map[[32]byte]bool{}
	for _, hash := range admission.Missing {
		missing[hash] = true
	}
	var codes []Code
	for i := range claims {
		if c := &claims[i]; c.Kind == entry.Code && missing[c.Value] {
			codes = append(codes, Code{c.Address, c.Value})
		}
	}
	p.setState(j, fetching)
	ref := j.ref()
	p.world.SendCode(codes, func(rest [][]byte) {
		p.log.code = append(p.log.code, rest...)
		p.runnable.push(ref)
	})
}
