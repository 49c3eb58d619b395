package consensus

import (
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// Voters tell each other of their pledges this often, and one that has said nothing for absentTicks is absent.
	pledgeTicks = 10
	absentTicks = 100
	mostPutOff  = 64
)

// A pledging lets a node recover after a restart of its machine, though only a bare quorum of the voters is up.
//
// A survey must hear everybody to whom an earlier life may have promised something. So a node that hears only a bare quorum
// pledges to take no Raft message from the absent voters. The others, its holders, keep that pledge. Its next life then needs only them:
//
//   - They must have kept running, and vouch that no life came between, as they do for a Memo.
//   - The pledge must still have been in force. The holders can't know that, since the node must be able to go on
//     without them once an absent voter returns. So a pledge names notaries: nodes of any role, which remember in their
//     processes who first spent it there. The node is free once it has spent the pledge at any one of them.
//     The next life relies on the pledge only if it is the first to spend it at all of them.
//
// Nothing here rests on a disk. See journal/bug-49-a-majority-waits-for-a-dead-sequencer.md.
type pledging struct {
	own     *protocol.Pledge // in force; never changed in place
	shunned []uint64         // the voters that are not its holders
	ending  bool             // it is being spent
	putOff  []Message        // from the shunned, until then
	serial  uint64

	presentTill map[uint64]int              // the tick after which each peer is absent
	held        map[uint64]*protocol.Pledge // each peer's newest
	earlier     []*spending
}

// A spending is a pledge of an earlier life, with the notaries' answers.
type spending struct {
	*protocol.Pledge
	first map[uint64]uint64 // by notary, if that answered in the life which the pledge names
}

// A Spend is a call of a notary. The caller passes any reply to Spent.
type Spend struct {
	Notary uint64
	protocol.SpendRequest
}

func (n *Node) beginPledging() {
	n.pledging = pledging{presentTill: map[uint64]int{}, held: map[uint64]*protocol.Pledge{}}
	n.inherit(n.continuity.last.Pledge)
}

func (n *Node) shuns(peer uint64) bool { return slices.Contains(n.pledging.shunned, peer) }

// putOff keeps a message, since a voter that is heard only now and then might otherwise never get one through.
func (n *Node) putOff(m Message) {
	if p := &n.pledging; len(p.putOff) < mostPutOff {
		p.putOff = append(p.putOff, m)
	}
}

func (n *Node) notePresent(peer uint64) {
	if n.pledging.presentTill[peer] = n.ticks + absentTicks; n.shuns(peer) {
		n.endPledge()
	}
}

func (n *Node) tickPledging() {
	p, due := &n.pledging, n.ticks%pledgeTicks == 0
	if !n.recovery.done {
		for _, s := range p.earlier {
			if due && len(s.first) < len(s.Notaries) {
				n.spend(s.Pledge)
			}
		}
		return
	}
	switch next := n.nextPledge(); {
	case p.ending && due:
		n.spend(p.own)
	case p.own != nil && !isStillOfUse(p.own, next, n.votersSince):
		n.endPledge()
	case p.own == nil && next != nil:
		p.own, p.serial, due = next, next.ID.Serial, true
		p.shunned = slices.DeleteFunc(slices.Clone(n.members.Voters), func(id uint64) bool { return id == n.ID || isHolder(next, id) })
	}
	for _, peer := range n.members.Voters {
		if due && peer != n.ID && len(n.Notaries) > 0 {
			told := new(protocol.Pledges)
			if p.own != nil && isHolder(p.own, peer) {
				told.Own = p.own
			}
			n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Pledges: told})
		}
	}
}

func isHolder(p *protocol.Pledge, id uint64) bool {
	return slices.ContainsFunc(p.Holders, func(h protocol.Holder) bool { return h.ID == id })
}

// isStillOfUse compares a pledge with the one that the node would make now, if any.
func isStillOfUse(own, next *protocol.Pledge, votersSince uint64) bool {
	return next != nil && votersSince <= own.Commit && slices.Equal(own.Holders, next.Holders) &&
		!slices.ContainsFunc(own.Notaries, func(notary protocol.Notary) bool { return !slices.Contains(next.Notaries, notary) })
}

// nextPledge returns nil unless the node hears just a quorum, and could end the pledge without its holders' machines.
func (n *Node) nextPledge() *protocol.Pledge {
	if len(n.Notaries) == 0 {
		return nil
	}
	n.collect()
	c, voters := &n.continuity, n.members.Voters
	if !c.settled || c.changeAt > n.handed.Index || !slices.Contains(voters, n.ID) {
		return nil
	}
	next := &protocol.Pledge{ID: protocol.PledgeID{Life: n.recovery.life, Serial: n.pledging.serial + 1}}
	for _, id := range voters {
		if voucher, ok := c.vouchers[id]; n.ticks <= n.pledging.presentTill[id] {
			if !ok {
				return nil
			}
			next.Holders = append(next.Holders, protocol.Holder{ID: id, Life: voucher.Life, Counted: voucher.Counted})
		}
	}
	if len(voters) < 3 || len(next.Holders) != len(voters)/2 {
		return nil
	}
	var holders []uint64 // their machines
	for _, notary := range n.Notaries {
		if isHolder(next, notary.ID) {
			holders = append(holders, notary.Machine)
		} else if isMember(n.members, notary.ID) {
			continue
		}
		next.Notaries = append(next.Notaries, notary)
	}
	isApart := func(notary protocol.Notary) bool { return !slices.Contains(holders, notary.Machine) }
	if len(holders) < len(next.Holders) || !slices.ContainsFunc(next.Notaries, isApart) {
		return nil
	}
	next.End, next.Term, next.Commit = n.last(), n.raft.BasicStatus().GetTerm(), n.handed.Index
	return next
}

func (n *Node) endPledge() {
	if p := &n.pledging; !p.ending {
		p.ending = true
		n.spend(p.own)
	}
}

func (n *Node) dropPledge() {
	p := &n.pledging
	waiting := p.putOff
	p.own, p.shunned, p.ending, p.putOff = nil, nil, false, nil
	for _, m := range waiting {
		n.Step(m)
	}
}

func (n *Node) spend(p *protocol.Pledge) {
	for _, notary := range p.Notaries {
		n.out.Spends = append(n.out.Spends, Spend{notary.ID, protocol.SpendRequest{Pledge: p.ID, By: n.recovery.life}})
	}
}

// Spent takes a notary's reply.
func (n *Node) Spent(call Spend, reply protocol.SpendReply) {
	p := &n.pledging
	if p.own != nil && p.own.ID == call.Pledge {
		n.dropPledge() // a notary in another life will never answer in the named one
	}
	isNamed := func(notary protocol.Notary) bool { return notary.ID == call.Notary && notary.Life == reply.Life }
	for _, s := range p.earlier {
		if s.ID == call.Pledge && slices.ContainsFunc(s.Notaries, isNamed) {
			s.first[call.Notary] = reply.First
		}
	}
}

func (n *Node) hearPledges(peer uint64, told *protocol.Pledges) {
	held := n.pledging.held
	if own, last := told.Own, held[peer]; own != nil && (last == nil || own.ID.Life != last.ID.Life || own.ID.Serial > last.ID.Serial) {
		held[peer] = own
	}
	n.inherit(told.Held)
}

// returnPledge answers the survey of a peer that has restarted.
func (n *Node) returnPledge(peer uint64) {
	if held := n.pledging.held[peer]; held != nil {
		n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Pledges: &protocol.Pledges{Held: held}})
	}
}

func (n *Node) inherit(pledge *protocol.Pledge) {
	p := &n.pledging
	if pledge != nil && !n.recovery.done && !slices.ContainsFunc(p.earlier, func(s *spending) bool { return s.ID == pledge.ID }) {
		p.earlier = append(p.earlier, &spending{pledge, map[uint64]uint64{}})
		n.spend(pledge)
	}
}

func (s *spending) timesFirst(life uint64) (notaries int) {
	for _, notary := range s.Notaries {
		if first, ok := s.first[notary.ID]; ok && first == life {
			notaries++
		}
	}
	return notaries
}

// pledged returns a term and a floor that cover all that earlier lives have promised, if the last of them is shown to have ended under a pledge.
func (n *Node) pledged() (term uint64, floor protocol.LogEnd, ok bool) {
	for _, s := range n.pledging.earlier {
		var vouchers []uint64
		for _, h := range s.Holders {
			if n.vouches(h.ID, Voucher{h.Life, h.Counted}, s.Commit) {
				vouchers = append(vouchers, h.ID)
			}
		}
		if len(vouchers) == len(s.Holders) && s.timesFirst(n.recovery.life) == len(s.Notaries) {
			t := n.tally(vouchers)
			return max(t.term, s.Term), later(t.best, s.End), true
		}
	}
	return 0, protocol.LogEnd{}, false
}

// mayHaveMissed reports whether a life may have taken part, on the memo's pledge, without surveying a peer.
func (n *Node) mayHaveMissed(peer uint64) bool {
	pledge := n.continuity.last.Pledge
	if pledge == nil || isHolder(pledge, peer) {
		return false
	}
	s := n.pledging.earlier[0]
	return s.timesFirst(n.recovery.life)+s.timesFirst(pledge.ID.Life) == 0
}
