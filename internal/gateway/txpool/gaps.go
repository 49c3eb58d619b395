package txpool

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// A missing nonce is waited for this long, and much longer while it may be held up somewhere.
const (
	gapPatience     = 5 * time.Second
	longGapPatience = time.Minute
)

// recallGap has a job that has just joined its sender go on with an earlier copy's wait.
func (p *Pool) recallGap(j *job) {
	if g, ok := p.memory.UnheardGaps.Peek(j.tx.Hash); ok {
		j.earlierGap, j.sender.earlierGap = g, g
	}
}

// refuseAfterGap refuses the jobs that have waited for too long for a nonce that is not here.
func (p *Pool) refuseAfterGap(s *sender) {
	patience, now := gapPatience, p.clock.Now()
	if s.jobs.Len() == 0 || len(s.jobs.At(s.next)) > 0 || s.free > s.next { // or it is saved, and has yet to be tried again
		return
	}
	stalledFor := max(now-s.movedAt, s.earlierGap.Waited(s.next, now))
	if stalledFor < backlogAge || !p.isAddressSure(s) { // most gaps close by then, and cost no roll call
		return
	}
	if p.fetcher.Suspects() { // when the group returns, other gateways need time to release what has waited for it
		p.room.outageAt = now
	}
	isOutage := !p.allGroupsAnswer() || now-p.room.outageAt < gapPatience
	if isOutage || stalledFor >= gapPatience && p.mayBeHeldUp(s) {
		patience = longGapPatience
	}
	if stalledFor < patience {
		return
	}
	for _, j := range s.jobs.From(s.next) {
		waited := max(min(p.age(j), now-s.movedAt), j.earlierGap.Waited(s.next, now))
		if j.state == awaitingNonce && j.exposure != saved && waited >= patience {
			p.memory.UnheardGaps.Add(j.tx.Hash, recall.Gap{IsSet: true, Nonce: s.next, Since: now - waited})
			message := fmt.Sprintf("nonce too high: address %s, tx: %d state: %d", j.tx.From, j.tx.Nonce, s.next)
			p.refuse(j, &protocol.Refusal{Message: message, Gap: true, Next: s.next})
		}
	}
}

// Whereabouts is what the gateways, this one included, say of a missing nonce.
type Whereabouts uint8

const (
	Unsaid    Whereabouts = iota // none may fill the gap, but not all have answered
	Somewhere                    // one may
	Nowhere                      // none may
)

// An inquiry asks where a sender's missing nonce is. Its answer is good for backlogAge.
type inquiry struct {
	nonce   uint64
	isOpen  bool
	answer  Whereabouts
	lastsTo time.Duration
}

// mayBeHeldUp reports whether a sender's missing nonce may be on its way, and has the gateways asked if their last answer is old.
// Only if they can't say does it go by the backlogs here, which may be anybody's.
func (p *Pool) mayBeHeldUp(s *sender) bool {
	q, c, now := &s.inquiry, s.first().client, p.clock.Now()
	if p.config.FindMissing != nil && !q.isOpen && (q.nonce != s.next || now >= q.lastsTo) {
		*q = inquiry{nonce: s.next, isOpen: true}
		p.config.FindMissing(protocol.Gap{Sender: s.address, Nonce: s.next, Client: c.name}, func(answer Whereabouts) {
			q.isOpen, q.answer, q.lastsTo = false, answer, p.clock.Now()+backlogAge
			p.refuseAfterGap(s)
		})
	}
	if q.isOpen || q.answer != Unsaid {
		return q.isOpen || q.answer == Somewhere
	}
	return now-p.room.troubledAt < gapPatience || now < c.lateUntil
}

// MayFill finds out which of some missing nonces may be at this gateway, or on their way back to it. Any goroutine may call it, and a shard's loop calls done.
func (s Shards) MayFill(gaps []protocol.Gap, done func(mayFill []bool)) {
	var mu sync.Mutex
	mayFill := make([]bool, len(gaps))
	s.visit(func(p *Pool) {
		mu.Lock()
		defer mu.Unlock()
		for i := range gaps {
			mayFill[i] = mayFill[i] || p.mayFill(&gaps[i])
		}
	}, func() { done(mayFill) })
}

// mayFill also counts what may be that nonce: any transaction of its client that is late and unchecked, and any of its sender that has been told to try again.
func (p *Pool) mayFill(gap *protocol.Gap) bool {
	if s, _ := p.findSender(gap.Sender); s != nil && len(s.jobs.At(gap.Nonce)) > 0 {
		return true
	} else if c := p.room.clients[gap.Client]; c != nil && len(c.inbox) > 0 {
		return true
	}
	isRecent := func(id uint64) bool {
		at, ok := p.memory.HeldUp.Peek(id)
		return ok && p.clock.Now()-at < gapPatience
	}
	return isRecent(senderID(gap.Sender)) || isRecent(fair.ClientID(gap.Client))
}

// noteUnchecked is for a client's transaction that is late, or is turned away, before its sender is known.
func (p *Pool) noteUnchecked(client string) {
	p.memory.HeldUp.Add(fair.ClientID(client), p.clock.Now())
}

// noteTurnedAway is for a sender's transaction that is told to try again.
func (p *Pool) noteTurnedAway(sender common.Address) {
	p.memory.HeldUp.Add(senderID(sender), p.clock.Now())
}

func senderID(address common.Address) uint64 { return binary.LittleEndian.Uint64(address[12:]) }
