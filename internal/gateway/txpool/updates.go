package txpool

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The sequencer tells every gateway which keys the others' attempts write, and later their values. So a cached
// value is right unless it was overwritten in the last few milliseconds, and a job waits only for a write that is under way.
//
// It waits outside the log, for the update. To ask the key's host would be quicker, but that would have to ask the writer's
// lead, and so every host would come to talk to every other. And an attempt that is ordered behind another gateway's
// unfinished one holds up all that are predicted on it, while that one may itself be waiting for them.
//
// But a sender's nonces pass through the log one after another, and a busy sender would never catch up if each waited so long.
// So a job that has waited for its nonce makes do with old values if nobody builds on it, and else asks the host.
const (
	// After maxListens waits, or one that is overdue, a job asks the host after all.
	// After maxChases of those, it makes do with old values: if it has many keys, one may always be about to change.
	maxListens = 2
	maxChases  = 3
	// Foreign writes overlap if each comes before the value of the one before. After so many in
	// a row, a job that needs the key leases it. If that does not stop them, it makes do with an old value.
	overlapsToLease = 5
	maxOverlaps     = 64
)

// Heard is the part of the sequencer's updates that concerns keys in use.
type Heard struct {
	page   *protocol.UpdatesReply
	writes []heard
}

type heard struct {
	cell *cell
	entry.Update
}

// Sift keeps a page's updates as guesses, and returns those that the pool must Hear, or nil. Any goroutine may call it, outside Step.
func (p *Pool) Sift(page *protocol.UpdatesReply) *Heard {
	h := &Heard{page: page}
	for u := range entry.Updates(page.Updates) {
		s := &p.cache.shards[u.Tag%shards]
		s.Lock()
		if c := s.cells[u.Tag]; c != nil {
			h.writes = append(h.writes, heard{c, u})
		} else {
			s.guesses.findOrAdd(u.Tag).update(&u)
		}
		s.Unlock()
	}
	if len(h.writes) == 0 && len(page.Leases) == 0 {
		return nil
	}
	return h
}

func (g *guess) update(u *entry.Update) {
	if g.foreign = max(g.foreign, u.Position); u.Settled && u.Position >= g.valueAt {
		g.value, g.valueAt = u.Value, u.Position
	}
}

// Hear takes what Sift has returned.
func (p *Pool) Hear(h *Heard) {
	for i := range h.page.Leases {
		if l := &h.page.Leases[i]; l.Holder == p.config.Name || len(p.leases.cells) < maxLeased {
			p.learnLease(l, h.page.Seq, true)
		}
	}
	for i := range h.writes {
		c, u := h.writes[i].cell, &h.writes[i].Update
		if c.serial == 0 || c.evicted {
			c = p.listed(c)
		}
		if !u.Settled {
			p.overwritten(c, u.Position)
			continue
		}
		p.learn(c, entry.Witness{Value: u.Value, AsOf: u.Position}, false)
		if !c.isOutOfDate() {
			for _, ref := range c.listeners {
				p.runnable.push(ref)
			}
			c.listeners = nil
		}
		if s := c.sender; s != nil && len(s.jobs) > 0 && c.valueAt == u.Position {
			s.movedAt = p.now
			p.wakeAt(s, s.heard())
			p.wakeAt(s, s.heard()+2) // to renew its witnesses in time
			p.leaseIfFast(s)
			if first := s.jobs[0]; first.tx.Nonce < s.heard() && first.attempt == nil && first.state != forwarded { // it has lost its nonce
				p.probeWithin(s, 0)
			}
		}
	}
}

// overwritten notes another gateway's attempt that writes the key.
func (p *Pool) overwritten(c *cell, position entry.Position) {
	if position <= c.foreign {
		return
	}
	if c.overlaps++; !c.isOutOfDate() {
		c.overlaps = 0
	}
	c.foreign = position
	c.dropOverwritten()
}

// dropOverwritten hides the overlay's last write of a key, if another gateway's has been placed after it.
func (c *cell) dropOverwritten() {
	if c.last != nil && c.last.attempt.place.Position != 0 && c.last.attempt.place.Position < c.foreign {
		c.last = nil
		c.publish()
	}
}

// awaitUpdate has a job wait for the value of a write that is under way at another gateway.
func (p *Pool) awaitUpdate(j *job, c *cell) {
	p.Counts.RoundTrips++
	p.wait(j, fetching)
	j.listens++
	ref := j.ref()
	c.listeners = append(c.listeners, ref)
	p.after(overdueAfter+4*p.log.roundTrip, func() {
		if ref.job() != nil {
			j.listens, c.listeners = maxListens, slices.DeleteFunc(c.listeners, func(other jobRef) bool { return other == ref })
			p.wake(j)
		}
	})
}

// chase counts a fetch if it is of keys that others are writing. A job that must be exact can't make
// do with old values. So it leases those keys, and after maxChases it keeps its locks while it fetches.
func (p *Pool) chase(j *job, missing []*cell) {
	if slices.ContainsFunc(missing, func(c *cell) bool { return c.witnessed && (j.exact || c.isOutOfDate()) }) {
		j.chases++
	}
	for _, c := range missing {
		if j.exact && c.witness.AsOf < c.foreign {
			p.takeLease(c)
		}
	}
}

// isOutrun reports whether a job can't afford to wait for the value of another gateway's write.
func (p *Pool) isOutrun(j *job, c *cell) bool {
	if j.chases >= maxChases {
		return true
	}
	if p.leasedElsewhere(c) || p.leasedElsewhere(c.contract) {
		return j.split || j.outside
	}
	return (c.overlaps >= maxOverlaps || j.hurries) && !p.holds(c) && !p.holds(c.contract)
}

// heard returns the nonce after the sender's last attempt, as far as updates and this gateway's own attempts tell, or 0.
// That is the value of its cell, so it is remembered like any other. It decides only when a job is submitted.
func (s *sender) heard() uint64 {
	next, _ := protocol.NonceOf(s.cell.value)
	return next
}

// followsWaiting reports whether the job would be chained to another gateway's attempt that itself waits for others.
func (s *sender) followsWaiting(j *job) bool {
	next, waits := protocol.NonceOf(s.cell.value)
	return waits && next == j.tx.Nonce
}

func (p *Pool) setHeard(s *sender, next uint64, asOf entry.Position) {
	p.remember(s.cell, entry.Witness{Value: protocol.NonceValue(next, false), AsOf: asOf}, false)
}
