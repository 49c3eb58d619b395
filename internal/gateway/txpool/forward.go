package txpool

import (
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// One gateway predicts all of a contended key's transactions, so it must do as little as possible for each. The gateway that
// forwards one has checked its signature, run it, and fetched its witnesses. The holder queues it for those keys, and runs it once.

// maxForwardRounds bounds the search for a job's keys before it is forwarded. Those that move with the leased keys can't be found here.
const maxForwardRounds = 3

// route is what decides where a job is predicted.
type route struct {
	cameFor *cell // the leased key for which it is here
	defers  bool  // the sequencer has said that another gateway must submit it
	outside bool
	split   bool     // it also uses another gateway's keys, and only a submission can merge the leases
	to      *gateway // while it is forwarded
	bounces int
	inTurn  bool // the gateway that forwarded it knew that its nonce is the next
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
	for i, c := range r.cells {
		if c != nil && c.contract.holder != nil && c.key.Kind == entry.Storage && (isWrite(&r.result.Accesses[i]) || j.tx.To != nil && c.key.Address == *j.tx.To) {
			meet(c.contract)
		}
	}
	if j.split = own != nil && other != nil; own != nil && !j.defers {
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
	case !p.prepareForward(j):
		p.forward(j, c)
	}
	return true
}

// prepareForward reports whether there is more to be done here for a job that has to be forwarded. If so, it has arranged that.
func (p *Pool) prepareForward(j *job) bool {
	r := j.run
	switch {
	case !j.own || j.backlog || j.bounces > 0 || j.exposure != unsent || j.isHeavy() || j.list != nil || j.rounds > maxForwardRounds:
		return false
	case r == nil:
		p.schedule(j)
		return true
	}
	missing, astray := p.groups.missing[:0], false
	for i, c := range r.cells {
		if c == nil {
			continue
		}
		c = p.listed(c)
		switch r.cells[i] = c; {
		case c.immutable() || c.holder != nil && c.witnessed:
		case c.overdue || c.group.suspected:
			return false
		case !c.witnessed || c.witness.AsOf < p.log.recent && c.contract.holder == nil:
			p.want(c, nil)
			missing = append(missing, c)
		}
		astray = astray || r.guessed[i] && c.current() != r.result.Accesses[i].Before
	}
	switch p.groups.missing = missing; {
	case len(missing) > 0:
		p.awaitFetch(j, false)
		p.awaitCells(j, missing)
		p.awaitProbe(j)
	case astray && (r.result.Aborted || r.result.Err != nil || len(r.result.Accesses) <= 2):
		p.schedule(j)
	case r.lacks != Code{} && !p.hasCode(r.lacks.Hash):
		p.awaitCode(j, r.lacks)
	case r.result.Aborted:
		j.rounds++
		p.schedule(j)
	default:
		return false
	}
	return true
}

// awaitProbe has a job that waits for witnesses also wait for its sender's nonce, if nothing is known of that.
func (p *Pool) awaitProbe(j *job) {
	if s, ref := j.sender, j.ref(); !s.known && s.heard() == 0 && len(s.jobs) == 1 {
		j.missing++
		p.probes.quick.add(s, func(error) { p.arrived(ref) })
	}
}

// forwardedKeys lists the keys of a run in their order, with such witnesses as there are.
func (r *run) forwardedKeys() entry.Claims {
	if r.result.Aborted || r.shrunk {
		return nil
	}
	keys := make(entry.Claims, len(r.cells))
	for i, c := range r.cells {
		access := &r.result.Accesses[i]
		if keys[i] = (entry.Claim{Key: access.Key, Write: isWrite(access)}); c != nil && c.witnessed {
			keys[i].Key, keys[i].Witness = c.key, c.witness // whatever the run says, a witness goes with its own key
		}
	}
	return keys
}

// Prepare does the part of receiving a forwarded request that needs no Step. Any goroutine may call it, and Receive must follow.
func (p *Pool) Prepare(request *Request) {
	if request.Forward == nil || len(request.Forward.Keys) == 0 {
		return
	}
	keys := request.Forward.Keys
	r := &run{outline: true, cells: make([]*cell, 0, len(keys)), guessed: make([]bool, 0, len(keys)), result: &evm.Result{Accesses: make([]evm.Access, 0, len(keys))}}
	if request.outline = r; request.Forward.Failed {
		r.result.Err = errFailedElsewhere
	}
	recent := p.cache.spareRecents.Get().(*recentCells)
	defer p.cache.spareRecents.Put(recent)
	for i := range keys {
		claim := &keys[i]
		access := evm.Access{Key: claim.Key, Before: claim.Value, After: claim.Value}
		if claim.Write {
			access.After[0]++
		}
		var c *cell
		if !isFirstSend(request.Tx, &claim.Key) {
			c, _ = p.cache.readThrough(recent, &claim.Key, nil)
		}
		r.cells, r.result.Accesses, r.guessed = append(r.cells, c), append(r.result.Accesses, access), append(r.guessed, claim.AsOf == 0)
	}
}

// takeOutline takes the witnesses of a prepared request. A new job also gets its keys.
func (p *Pool) takeOutline(j *job, request *Request, isNew bool) {
	r, keys := request.outline, request.Forward.Keys
	request.outline, request.Forward.Keys = nil, nil // the request may wait for long
	for i, c := range r.cells {
		if c != nil && keys[i].AsOf > c.witness.AsOf {
			p.witness(c, keys[i].Witness)
		}
	}
	if isNew && p.log.heard {
		j.run, j.cost = r, time.Duration(request.Forward.CostMicros)*time.Microsecond
	}
}

var errFailedElsewhere = errors.New("the run failed at the gateway that forwarded it")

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
	request := &protocol.ForwardRequest{
		Hash: j.tx.Hash, Sender: j.tx.From, Raw: j.tx.Raw, Client: j.client.name, Key: c.key, Replaces: j.replaces, Backlog: j.backlog, InTurn: j.sender.isNext(j),
	}
	if !j.isHeavy() && j.run != nil {
		request.Keys, request.Failed, request.CostMicros = j.run.forwardedKeys(), j.run.result.Err != nil, uint32(j.cost.Microseconds())
	}
	p.wait(j, forwarded)
	j.to, j.run, j.cameFor, j.defers = g, nil, nil, false
	p.Counts.Forwards++
	p.Counts.RoundTrips++
	ref := j.ref()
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
	j.cameFor, j.timeline.Forwarded, j.inTurn = p.cellOf(request.Key), true, request.InTurn
	if request.Backlog {
		p.toBacklog(j)
	}
	if !p.holds(j.cameFor) { // it may have been given to this gateway
		p.askLease(j.cameFor, protocol.RenewLease)
	}
}
