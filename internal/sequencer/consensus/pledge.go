package consensus

import (
	"slices"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// Voters tell each other of their pledges this often, and one that has said nothing for absentTicks is absent.
	pledgeTicks = 10
	absentTicks = 100
	// A pledge that seems useless, and can't be replaced, is kept this long. A holder or the notaries may only be late.
	lapseTicks = 500
	mostPutOff = 64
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
// A pledge is useless once a holder or notary has stopped. The node then makes another to the same holders, and spends the first
// only when they have confirmed the second. So a notary that was merely late leaves no moment without a pledge.
//
// Nothing here rests on a disk. See journal/bug-49-a-majority-waits-for-a-dead-sequencer.md.
type pledging struct {
	own      *protocol.Pledge // in force; never changed in place
	replaced *protocol.Pledge // in force too, with the same holders; nil if own is
	shunned  []uint64         // the voters that are not their holders
	ending   bool             // they are being spent
	putOff   []Message        // from the shunned, until then
	serial   uint64
	usefulAt int // the last tick at which own was made, or found up to date and confirmed

	confirmed   map[uint64]protocol.PledgeID // what each peer last said that it would vouch for
	presentTill map[uint64]int               // the tick after which each peer is absent
	held        map[uint64]*protocol.Pledge  // each peer's newest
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
	n.pledging = pledging{presentTill: map[uint64]int{}, held: map[uint64]*protocol.Pledge{}, confirmed: map[uint64]protocol.PledgeID{}}
	n.inherit(n.continuity.last.Pledge)
	n.inherit(n.continuity.last.Replaced)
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
	if made := n.renewPledge(); !made && !due {
		return
	}
	if p.ending {
		n.spend(p.own, p.replaced)
	}
	for _, peer := range n.members.Voters {
		if peer != n.ID && len(n.Notaries) > 0 {
			n.tellPledges(peer)
		}
	}
}

// renewPledge makes, replaces or ends the node's pledge. It reports whether it has made one.
func (n *Node) renewPledge() bool {
	p, next := &n.pledging, n.nextPledge()
	switch {
	case p.ending || p.own == nil && next == nil:
	case p.own == nil:
		n.makePledge(next)
		return true
	case isUpToDate(p.own, next, n.votersSince) && p.isConfirmed():
		p.usefulAt = n.ticks
		n.spendReplaced()
	case n.ticks-p.usefulAt > lapseTicks || next != nil && !haveSameHolders(p.own, next):
		n.endPledge()
	case next == nil || isUpToDate(p.own, next, n.votersSince):
	case p.replaced != nil:
		n.spendReplaced()
	default:
		n.makePledge(next)
		return true
	}
	return false
}

func (n *Node) makePledge(next *protocol.Pledge) {
	p := &n.pledging
	p.own, p.replaced, p.serial, p.usefulAt = next, p.own, next.ID.Serial, n.ticks
	for _, id := range n.members.Voters {
		if id != n.ID && !isHolder(next, id) && !n.shuns(id) {
			p.shunned = append(p.shunned, id)
		}
	}
}

func (n *Node) spendReplaced() {
	if n.ticks%pledgeTicks == 0 {
		n.spend(n.pledging.replaced)
	}
}

func (p *pledging) isConfirmed() bool {
	return !slices.ContainsFunc(p.own.Holders, func(h protocol.Holder) bool { return p.confirmed[h.ID] != p.own.ID })
}

// mayReboot reports whether the node's next life could rely on its pledge, by all that it has heard.
func (n *Node) mayReboot() bool {
	p := &n.pledging
	return p.own != nil && !p.ending && p.usefulAt == n.ticks && p.isConfirmed()
}

func (n *Node) tellPledges(peer uint64) {
	p, told := &n.pledging, new(protocol.Pledges)
	if p.own != nil && isHolder(p.own, peer) {
		told.Own = p.own
	}
	if held := p.held[peer]; held != nil && n.wouldVouchFor(peer, held) {
		told.Held = held
	}
	n.out.Messages = append(n.out.Messages, Message{From: n.ID, To: peer, Pledges: told})
}

// wouldVouchFor reports whether this node's answers, as a holder and as a notary, would let the peer's next life rely on a pledge.
func (n *Node) wouldVouchFor(peer uint64, p *protocol.Pledge) bool {
	return slices.Contains(p.Holders, protocol.Holder{ID: n.ID, Life: n.recovery.life, Counted: n.recovery.counted[peer]}) &&
		lifeAmong(p.Notaries, n.ID) == lifeAmong(n.Notaries, n.ID) && n.votersSince <= p.Commit
}

func lifeAmong(notaries []protocol.Notary, id uint64) uint64 {
	for _, notary := range notaries {
		if notary.ID == id {
			return notary.Life
		}
	}
	return 0
}

func isHolder(p *protocol.Pledge, id uint64) bool {
	return slices.ContainsFunc(p.Holders, func(h protocol.Holder) bool { return h.ID == id })
}

func haveSameHolders(a, b *protocol.Pledge) bool {
	return slices.EqualFunc(a.Holders, b.Holders, func(a, b protocol.Holder) bool { return a.ID == b.ID })
}

// isUpToDate compares a pledge with the one that the node would make now, if any.
func isUpToDate(own, next *protocol.Pledge, votersSince uint64) bool {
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
		n.spend(p.own, p.replaced)
	}
}

func (n *Node) dropPledge() {
	p := &n.pledging
	waiting := p.putOff
	p.own, p.replaced, p.shunned, p.ending, p.putOff = nil, nil, nil, false, nil
	for _, m := range waiting {
		n.Step(m)
	}
}

func (n *Node) spend(pledges ...*protocol.Pledge) {
	for _, p := range pledges {
		if p == nil {
			continue
		}
		for _, notary := range p.Notaries {
			n.out.Spends = append(n.out.Spends, Spend{notary.ID, protocol.SpendRequest{Pledge: p.ID, By: n.recovery.life}})
		}
	}
}

// Spent takes a notary's reply.
func (n *Node) Spent(call Spend, reply protocol.SpendReply) {
	p := &n.pledging
	switch { // any reply will do: a notary in another life will never answer in the named one
	case p.replaced != nil && p.replaced.ID == call.Pledge:
		p.replaced = nil
	case p.own == nil || p.own.ID != call.Pledge:
	case p.replaced != nil:
		p.own, p.replaced = p.replaced, nil
	default:
		n.dropPledge()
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
	if delete(n.pledging.confirmed, peer); told.Held != nil {
		n.pledging.confirmed[peer] = told.Held.ID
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

// mayHaveMissed reports whether a life may have taken part, on one of the memo's pledges, without surveying a peer.
func (n *Node) mayHaveMissed(peer uint64) bool {
	memo := &n.continuity.last
	return slices.ContainsFunc(n.pledging.earlier, func(s *spending) bool {
		inMemo := s.Pledge == memo.Pledge || s.Pledge == memo.Replaced
		return inMemo && !isHolder(s.Pledge, peer) && s.timesFirst(n.recovery.life)+s.timesFirst(s.ID.Life) == 0
	})
}
