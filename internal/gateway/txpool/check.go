package txpool

import (
	"fmt"
	"slices"

	"weft.dev/weft/internal/gateway/admission"
)

// Check recounts what the pool keeps count of, and makes sure that every job has something to wake it.
// It is for tests: it must follow a Flush, and takes time in proportion to all that the pool holds.
func (p *Pool) Check() error {
	if err := p.checkTotals(); err != nil {
		return err
	}
	woken := map[*job]bool{}
	for _, ref := range p.runnable.All() {
		woken[ref.job()] = true
	}
	listening := map[*job]bool{}
	for _, w := range p.writes.byTag {
		for _, ref := range w.listeners {
			listening[ref.job()] = true
		}
	}
	tickets := map[uint64]bool{}
	for _, ticket := range p.lanes.moving {
		tickets[ticket] = p.lanes.division.IsMoving()
	}
	for _, l := range p.lanes.links {
		for _, ticket := range l.outbox.All() {
			tickets[ticket] = true
		}
		for _, sent := range l.sent.All() {
			tickets[sent.ticket] = true
		}
	}

	var oldest *job // so that the answer does not depend on the order of a map
	var problem string
	for _, j := range p.jobs {
		if woken[j] || oldest != nil && oldest.serial < j.serial {
			continue
		}
		if found := p.problemOf(j, listening, tickets); found != "" {
			oldest, problem = j, found
		}
	}
	if oldest != nil {
		return fmt.Errorf("%v (nonce %d, waiting for %s) %s", oldest.tx.Hash, oldest.tx.Nonce, stateNames[oldest.state], problem)
	}
	return nil
}

// problemOf says what is wrong with a job that has not been woken, if anything.
func (p *Pool) problemOf(j *job, listening map[*job]bool, tickets map[uint64]bool) string {
	s := j.sender
	switch {
	case j.state.isWaiting() && (j.credit != nil || j.prepared != nil):
		return "holds credit or a run while it waits"
	case (j.state == queued || j.state == awaitingCredit || j.state == awaitingGroup || j.state == awaitingHosts) != (j.queue != nil):
		return "is in the wrong queue, or in none"
	case j.state == awaitingWrite && !listening[j]:
		return "listens to no write"
	case (j.state == atLane) != (j.offer != nil):
		return "should have an offer only while it is at the lane"
	case j.state == atLane && (p.lanes.offers[j.offer.Ticket] != j || !tickets[j.offer.Ticket]):
		return "has an offer that would never be sent again"
	case j.state == awaitingNonce && !s.isWaiting:
		return "has a sender that the log is not asked about"
	case j.state == awaitingNonce && (s.hasPassed(j) || s.isNext(j) && !s.holdsUp(j)):
		return "could go on, but waits for its sender"
	case s != nil && (p.senders.byTag[s.tag] != s || !slices.Contains(s.jobs.At(j.tx.Nonce), j)):
		return "is not among its sender's jobs"
	}
	return ""
}

func (p *Pool) checkTotals() error {
	type totals struct {
		inState                                                [ended]int
		footprint, clientsFootprint                            admission.Footprint
		backlog, behind, offers, inFlight, ownWrites, ofSender int
	}
	var counted totals
	for _, j := range p.jobs {
		counted.inState[j.state]++
		counted.footprint.Add(j.footprint)
		counted.clientsFootprint.Add(j.footprint)
		if j.footprint.Staying > 0 {
			counted.backlog++
		}
		if j.isBehind() {
			counted.behind++
		}
		if j.offer != nil {
			counted.offers++
		}
		if j.credit != nil {
			counted.inFlight += j.credits
		}
		if j.prepared != nil {
			counted.ownWrites += len(j.prepared.Written)
		}
		if j.sender != nil {
			counted.ofSender++
		}
	}

	r := &p.room
	kept := totals{inState: p.inState, backlog: r.backlog, behind: r.behind, offers: len(p.lanes.offers)}
	kept.footprint = r.Used()
	for _, c := range r.clients {
		kept.clientsFootprint.Add(c.footprint)
		if c.isPaused && c.footprint.Active == 0 {
			return fmt.Errorf("client %q gets no core, and has nothing under way that would change that", c.name)
		}
	}
	for _, w := range p.windows {
		if kept.inFlight += w.Used(); w.Used() == 0 {
			return fmt.Errorf("%d jobs wait at a window that has no work in flight", w.waiting.Len())
		}
	}
	for _, g := range p.lags.groups {
		for kind := range g.waiting {
			if g.waiting[kind].Len() > 0 && !(g.Brakes[kind].IsOn() && slices.Contains(p.lags.braked, g)) {
				return fmt.Errorf("%d jobs wait for a brake of group %d that will let none go", g.waiting[kind].Len(), g.id)
			}
		}
	}
	for _, w := range p.writes.byTag {
		kept.ownWrites += w.own
	}
	for _, s := range p.senders.byTag {
		kept.ofSender += s.jobs.Len()
	}
	for _, s := range p.inboxes.byTag {
		counted.footprint.Stored += storedBytes + len(s.raw) + requestBytes*min(len(s.requests), 1)
	}
	for _, g := range p.originals.peers {
		for _, waiting := range g.resends.All() {
			if waiting.request != nil {
				counted.footprint.Stored += requestBytes + waiting.request.Tx.Bytes()
			}
		}
	}
	counted.clientsFootprint.Stored = counted.footprint.Stored
	if kept != counted {
		return fmt.Errorf("the pool's totals are %+v, but its jobs come to %+v", kept, counted)
	}
	return nil
}
