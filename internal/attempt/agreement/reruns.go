package agreement

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
)

// Reruns can't feed on themselves. A node gets new work only while it keeps up, so a backlog waits here, in line, and is sent once.
// A case has one rerun at a time, and another only when that is refused or overdue. Then it goes to the end of the line. A node that
// answers anything is given four times as long as a silent one, and each further rerun of a case twice as long as the last.
const (
	mostDelays    = 3
	mostDoublings = 6
	// A node keeps up while its unanswered requests of one weight have less than windowGas, and the oldest has taken no more than a share of its patience.
	windowGas      = 10 * rerun.RequestGas
	keepingUpShare = 3
	// Cases that have no node to go to are looked at again after lookEvery, or in any step before that.
	lookEvery = 5 * time.Millisecond
)

// A batch is a request for reruns.
type batch struct {
	to      *link
	cases   []*Case
	request protocol.RerunRequest
	gas     uint64
	bytes   int
	tries   uint8 // the most of any case

	*call
	isOverdue bool
	delays    int
}

// sendReruns asks a node for each case in line, and returns when it must look at those that are left.
func (p *Panel) sendReruns() time.Duration {
	now := p.clock.Now()
	for _, l := range p.runners {
		if l.needsProbe(now) {
			p.send(&batch{to: l})
		}
	}
	for w := range weights {
		p.sendLine(w)
	}
	if !p.hasLine() {
		return step.Never
	}
	return now + lookEvery
}

func (p *Panel) hasLine() bool { return p.lines[light].Len()+p.lines[heavy].Len() > 0 }

func (p *Panel) push(c *Case) {
	p.lined++
	p.lines[weightOf(c.Gas)].Push(&fair.Item[*Case]{Value: c}, c.Client, 0, p.lined, int64(c.Gas))
}

func (p *Panel) sendLine(w weight) {
	var batches []*batch
	var unsent []*Case
	keepsUp := func(l *link) bool { return p.keepsUp(l, w) }
	for p.lines[w].Ready() && slices.ContainsFunc(p.runners, keepsUp) {
		c := p.lines[w].Pop()
		if !c.isOpen() {
			continue
		}
		l := p.choose(c)
		if l == nil {
			unsent = append(unsent, c)
			continue
		}
		i := slices.IndexFunc(batches, func(b *batch) bool { return b.to == l })
		if i < 0 {
			i, batches = len(batches), append(batches, &batch{to: l})
		} else if b := batches[i]; b.gas+c.Gas > rerun.RequestGas || b.bytes > limits.PieceBytes {
			p.send(b)
			batches[i] = &batch{to: l}
		}
		c.asked = append(c.asked, l)
		p.Counts.Reruns++
		p.addTo(batches[i], c)
	}
	for _, b := range batches {
		p.send(b)
	}
	for _, c := range unsent {
		p.lines[w].Charge(c.Client, -int64(c.Gas))
		p.postpone(c)
	}
}

func (p *Panel) keepsUp(l *link, w weight) bool {
	return l.isUp() && l.openGas[w] < windowGas && l.lag(p.clock.Now()) <= p.patienceWith(l)/keepingUpShare
}

// patienceWith allows for a node that is farther away than the log.
func (p *Panel) patienceWith(l *link) time.Duration { return p.caller.Patience() + 2*l.usual }

// postpone takes a case that has no node to ask. If all have had their turn, it begins again after a pause. It does not wait for a rerun that is overdue.
func (p *Panel) postpone(c *Case) {
	if len(c.asked) == 0 {
		p.push(c)
		return
	}
	c.asked, c.wasPutOff, c.tries = nil, false, min(c.tries+1, mostDoublings)
	p.clock.After(firstPause<<c.tries, func() { p.push(c) })
}

// isCallers reports whether a node's machine has a part in the caller's own run.
func (p *Panel) isCallers(c *Case, l *link) bool {
	return l.Machine == p.roster.Self.Machine || c.Helper != nil && l.Machine == c.Helper.Machine
}

// choose returns the node to ask for a case's next run, or nil. The best is on a machine that has had no part in any run so far.
func (p *Panel) choose(c *Case) *link {
	home := p.roster.Self.Machine
	hasNoRun := func(l *link) bool {
		return l.Machine != home && !slices.ContainsFunc(c.runs, func(r Run) bool { return r.By.Machine == l.Machine })
	}
	isNew := func(l *link) bool { return !p.isCallers(c, l) && hasNoRun(l) }
	canMatch := func(l *link) bool {
		return slices.ContainsFunc(c.runs, func(r Run) bool { return r.isApartFrom(l.Node) })
	}
	if l := p.first(c, isNew); l != nil {
		return l
	}
	if l := p.first(c, canMatch); l != nil {
		return l
	}
	isLeft := func(l *link) bool { return l.isUp() && !slices.Contains(c.asked, l) }
	if slices.ContainsFunc(p.runners, func(l *link) bool { return isLeft(l) && (isNew(l) || canMatch(l)) }) {
		return nil
	}
	// Only a helper's machine may be left. Its run is matched by one that is made here, without help.
	if l := p.first(c, hasNoRun); l != nil {
		return l
	}
	isHelped := slices.ContainsFunc(c.runs, func(r Run) bool { return r.helper != nil })
	if isHelped && canMatch(&p.own) && p.own.openGas[weightOf(c.Gas)] < windowGas && !slices.Contains(c.asked, &p.own) {
		return &p.own
	}
	mayAnswer := func(l *link) bool { return l.Machine != home && (isLeft(l) || l.isBusy && !l.isSilent) }
	if !p.roster.StandsAlone || c.wasPutOff || c.hasRunOutside(home) || slices.ContainsFunc(p.runners, mayAnswer) {
		c.shared = ""
		return nil
	}
	c.shared = home
	return p.first(c, func(l *link) bool { return l.Machine == home })
}

// first returns the first node that fits, keeps up, and has yet to be asked, unless a later one of its role is clearly faster.
func (p *Panel) first(c *Case, fits func(*link) bool) (best *link) {
	now := p.clock.Now()
	for _, l := range p.runners {
		if best != nil && l.role != best.role {
			break
		}
		isBetter := best == nil || detector.IsClearlySlower(best.speed.Expected(now), l.speed.Expected(now))
		if isBetter && p.keepsUp(l, weightOf(c.Gas)) && !slices.Contains(c.asked, l) && fits(l) {
			best = l
		}
	}
	return best
}

// addTo asks for the outcome too, unless the only other run has one, or is going to.
func (p *Panel) addTo(b *batch, c *Case) {
	work, detail := p.caller.Work(c), protocol.WithOutcome
	if c.Detail == protocol.Signers {
		detail = protocol.Signers
	} else if len(c.runs) == 1 && c.runs[0].Outcome != nil || !c.hasBegun && c.Detail != protocol.WithOutcome {
		detail = protocol.SumOnly
	}
	if !c.hasBegun {
		c.anticipated = p.summer.Sum(&work, new(entry.Outcome))
	}
	wanted := protocol.WantedRerun{Entry: work.Entry, Inputs: work.AppendInputs(nil), Detail: detail}
	b.cases, b.request.Wanted = append(b.cases, c), append(b.request.Wanted, wanted)
	b.gas, b.bytes, b.tries = b.gas+c.Gas, b.bytes+work.Entry.Size()+len(wanted.Inputs), max(b.tries, c.tries)
}

func (p *Panel) send(b *batch) {
	w := light
	if len(b.cases) > 0 {
		w = weightOf(b.cases[0].Gas) // each line has its own batches
	}
	isHeavy := w == heavy
	b.call = b.to.send(p.clock.Now(), b.gas, w)
	patience := p.patienceWith(b.to)
	if isHeavy {
		patience += fair.LongestRun(b.gas)
	}
	if len(b.cases) > 0 {
		p.watch(b, patience<<b.tries)
	}
	p.world.Rerun(b.to.Name, &b.request, func(reply *protocol.RerunReply, err error) {
		hasFailed := err != nil || len(reply.Runs) != len(b.cases)
		b.to.isBusy = err != nil && rpc.CodeOf(err) == rpc.NotReady && !rpc.IsUnserved(err)
		if b.to.hear(b.call, p.clock.Now(), hasFailed && !isHeavy); hasFailed {
			reply = &protocol.RerunReply{Runs: slices.Repeat([]protocol.Forerun{{State: protocol.RunSkipped}}, len(b.cases))}
		}
		p.takeReruns(b, reply)
	})
}

// watch hedges a request that is overdue.
func (p *Panel) watch(b *batch, patience time.Duration) {
	p.clock.After(patience, func() {
		isSilent := p.clock.Now()-b.to.answeredAt >= patience
		switch {
		case b.isAnswered:
			return
		case !isSilent && b.delays < mostDelays:
			b.delays++
			p.watch(b, patience)
			return
		}
		b.isOverdue, b.to.isSilent = true, isSilent
		for _, c := range b.cases {
			if c.isOpen() {
				p.Counts.Hedges++
				p.notePutOff(c, b.to, !isSilent)
				c.isRerunning, c.tries = false, min(c.tries+1, mostDoublings)
				p.advance(c)
			}
		}
	})
}

func (p *Panel) notePutOff(c *Case, by *link, isPutOff bool) {
	if isPutOff && by.Machine != p.roster.Self.Machine {
		c.wasPutOff, c.shared = true, ""
	}
}

func (p *Panel) takeReruns(b *batch, reply *protocol.RerunReply) {
	var pending []*Case
	for i, c := range b.cases {
		p.notePutOff(c, b.to, b.to.isBusy)
		switch run := &reply.Runs[i]; {
		case run.State == protocol.RunDone:
			p.take(c, Run{By: b.to.Node, Sum: run.Sum, packed: run.Outcome})
		case run.State == protocol.RunPending && c.isOpen() && !b.isOverdue:
			pending = append(pending, c)
			continue
		}
		c.isRerunning = c.isRerunning && b.isOverdue
		p.advance(c)
	}
	if pending != nil {
		p.askAgain(b.to, pending, reply.Missing, len(pending) < len(b.cases))
	}
}

// askAgain sends a node the code that it lacked, with the cases that it has left. Unless that can get them further, they go to another node.
func (p *Panel) askAgain(l *link, cases []*Case, missing []common.Hash, hasMoved bool) {
	p.caller.FetchCode(cases, missing, func(code [][]byte) {
		b := &batch{to: l, request: protocol.RerunRequest{Code: code}}
		for _, c := range cases {
			if c.isOpen() && l.isUp() && (hasMoved || len(code) > 0) {
				p.addTo(b, c)
			} else {
				c.isRerunning = false
				p.advance(c)
			}
		}
		if len(b.cases) > 0 {
			p.send(b)
		}
	})
}
