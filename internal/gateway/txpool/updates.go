package txpool

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The sequencer tells every gateway which keys the others' attempts write, and later their values. So a cached
// value is right unless it was overwritten in the last few milliseconds, and a job waits only for a write that is under way.

// Nobody waits for a key's value once maxOverlaps foreign writes in a row have come before the value of the one before.
const maxOverlaps = 64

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
			s.guessFor(u.Tag).update(&u)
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
		if s := c.sender; s != nil && len(s.jobs) > 0 && c.valueAt == u.Position {
			s.movedAt = p.now
			p.wakeAt(s, s.heard())
			if p.leaseIfFast(s); s.jobs[0].tx.Nonce < s.heard() && s.jobs[0].attempt == nil && s.jobs[0].state != forwarded { // it has lost its nonce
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
	if c.overlaps++; c.valueAt >= c.foreign {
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

// isOutrun reports whether other gateways write the key faster than its values come.
func (p *Pool) isOutrun(c *cell) bool {
	return c.overlaps >= maxOverlaps && c.valueAt < c.foreign && !p.holds(c) && !p.holds(c.contract)
}

// heard returns the nonce after the sender's last attempt, as far as updates and this gateway's own attempts tell, or 0.
// That is the value of its cell, so it is remembered like any other. It decides only when a job is submitted.
func (s *sender) heard() uint64 { return protocol.NonceOf(s.cell.value) }

func (p *Pool) setHeard(s *sender, next uint64, asOf entry.Position) {
	p.remember(s.cell, entry.Witness{Value: protocol.NonceValue(next), AsOf: asOf}, false)
}
