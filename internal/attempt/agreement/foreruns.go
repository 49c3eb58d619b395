package agreement

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// Open asks three forerunners for their runs. So two that are slow cost nothing, or one if the caller wants inputs, since that takes two answers.
// It returns how many it waits for. A forerunner that is behind is asked only now and then, and no case waits for it.
//
// A case need not be opened before it begins.
func (p *Panel) Open(c *Case) (expected int) {
	now, wanted := p.clock.Now(), protocol.AskedForerunners
	c.openedAt, c.expected = now, c.expecting[:0]
	for _, l := range p.forerunners {
		switch {
		case wanted == 0, c.Detail == protocol.SumOnly && p.isCallers(c, l):
		case p.runsAhead(l, now):
			if c.expected = append(c.expected, l); l.isPrompt() {
				wanted--
			}
			l.want(c, c.Detail)
		case l.mayBeProbed(now):
			l.want(c, c.Detail)
		}
	}
	return len(c.expected)
}

func (p *Panel) runsAhead(l *link, now time.Duration) bool {
	return l.isUp() && !l.isBehind(now) && l.lag(now) <= p.caller.Patience()+silentAfter
}

func (l *link) mayBeProbed(now time.Duration) bool {
	return now >= l.probeAt && l.open.Len() == 0 && !l.hasWanted()
}

// HasForerunners reports whether two keep up, as it takes to tell a case its inputs.
func (p *Panel) HasForerunners() bool {
	count, now := 0, p.clock.Now()
	for _, l := range p.forerunners {
		if p.runsAhead(l, now) {
			count++
		}
	}
	return count >= 2
}

// Probe asks the forerunners that have been late about an entry that has no case here, unless they are being asked anyway.
func (p *Panel) Probe(position entry.Position) {
	for _, l := range p.forerunners {
		if !l.isPrompt() && l.mayBeProbed(p.clock.Now()) {
			l.want(&Case{Position: position, isVoided: true, openedAt: p.clock.Now()}, protocol.SumOnly)
		}
	}
}

func (l *link) want(c *Case, detail protocol.Detail) {
	l.wanted, l.wanting = append(l.wanted, protocol.WantedRun{Position: c.Position, Detail: detail}), append(l.wanting, c)
}

func (l *link) hasWanted() bool { return len(l.wanted) > 0 }

// recall asks the forerunners that have given a checksum for its outcome, once.
func (p *Panel) recall(c *Case, sum uint64) {
	if c.hasRecalled {
		return
	}
	for _, l := range p.forerunners {
		if slices.ContainsFunc(c.runs, func(r Run) bool { return r.Sum == sum && r.isForerun && r.By.ID == l.ID }) {
			c.expected, c.hasRecalled = append(c.expected, l), true
			l.want(c, protocol.WithOutcome)
		}
	}
}

// An awaited is a case that has waited for forerunners since it began.
type awaited struct {
	*Case
	since time.Duration
}

func (p *Panel) await(c *Case) {
	if c.isLight() {
		p.awaited.Push(awaited{c, p.clock.Now()})
	} else {
		p.awaitHeavy(c, mostDelays)
	}
}

// awaitHeavy gives forerunners that still answer as long as a rerun would have. Heavy runs queue, and one more would only take their cores.
func (p *Panel) awaitHeavy(c *Case, delays int) {
	p.clock.After(p.caller.Patience()+fair.LongestRun(c.Gas), func() {
		if delays > 0 && c.isOpen() && slices.ContainsFunc(c.expected, func(l *link) bool { return p.runsAhead(l, p.clock.Now()) }) {
			p.awaitHeavy(c, delays-1)
		} else {
			p.giveUp(c)
		}
	})
}

// expire has the cases rerun that have waited too long for forerunners. It returns when the next will have.
func (p *Panel) expire() time.Duration {
	for ; p.awaited.Len() > 0; p.awaited.Pop() {
		first := p.awaited.Peek()
		if !first.isOpen() {
			continue
		}
		if due := first.since + p.caller.Patience(); due > p.clock.Now() {
			return due
		}
		for _, l := range first.expected {
			l.noteLate(p.clock.Now())
		}
		p.giveUp(first.Case)
	}
	return step.Never
}

func (p *Panel) giveUp(c *Case) {
	c.isOverdue = true
	p.advance(c)
}

func (p *Panel) sendToForerunners() {
	for _, l := range p.forerunners {
		wanted, cases := l.wanted, l.wanting
		l.wanted, l.wanting = nil, nil
		for len(wanted) > 0 {
			n := min(len(wanted), protocol.MostRuns)
			p.askForerunner(l, wanted[:n], cases[:n])
			wanted, cases = wanted[n:], cases[n:]
		}
	}
}

func (p *Panel) askForerunner(l *link, wanted []protocol.WantedRun, cases []*Case) {
	sent := l.send(p.clock.Now(), 0, light) // it is answered within RunsPatience, whatever it asks for
	p.world.Runs(l.Name, &protocol.RunsRequest{Wanted: wanted}, func(reply *protocol.RunsReply, err error) {
		now, hasFailed := p.clock.Now(), err != nil || len(reply.Runs) != len(cases)
		if l.hear(sent, now, hasFailed); hasFailed {
			reply = &protocol.RunsReply{Runs: slices.Repeat([]protocol.Forerun{{State: protocol.RunSkipped}}, len(cases))}
		}
		if hasFailed || reply.IsCold {
			l.isLate, l.behindAt = true, now
		} else {
			p.judgeSpeed(l, now-sent.sentAt, cases, reply.Runs)
		}
		for i, c := range cases {
			p.takeForerun(c, l, wanted[i].Detail, &reply.Runs[i])
		}
	})
}

// judgeSpeed takes a forerunner's answer, and how long that took.
func (p *Panel) judgeSpeed(l *link, took time.Duration, cases []*Case, runs []protocol.Forerun) {
	now, patience := p.clock.Now(), p.caller.Patience()
	if took > patience && slices.ContainsFunc(cases, (*Case).isLight) { // heavy runs may rightly take long, and hold up no light one
		l.noteLate(now)
	}
	for i, c := range cases {
		if runs[i].State == protocol.RunDone {
			l.noteRun(now-c.openedAt, patience)
		}
	}
}

func (p *Panel) takeForerun(c *Case, l *link, detail protocol.Detail, run *protocol.Forerun) {
	i := slices.Index(c.expected, l)
	switch {
	case run.State == protocol.RunDone:
		p.take(c, Run{By: l.Node, Sum: run.Sum, isForerun: true, inputs: run.Inputs, packed: run.Outcome})
	case !c.isOpen():
	case run.State == protocol.RunPending && i >= 0 && !c.isOverdue:
		l.want(c, detail)
		return
	case c.hasRecalled: // a checksum whose outcome is not to be had must not keep the case open for ever
		c.drop(l.Node)
	}
	if i >= 0 {
		c.expected = slices.Delete(c.expected, i, i+1)
	}
	p.advance(c)
}
