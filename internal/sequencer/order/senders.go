package order

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

const (
	maxOrphans = 4096
	// An attempt whose node is alive must be so many times as old to be an orphan. That node is probably only waiting, and asking hosts would add to their work.
	livePatience = 5
	// A gateway that the sequencers hear may yet be unable to finish an orphan, as when it reaches no host. So they take turns of this length.
	adopterTurnMs = 5000
)

// senders makes each nonce run once, and in order.
//
// A sender's pending attempts have consecutive nonces, starting at its entry in
// nonces. Each was chained to the one before it, so those after a void one are
// void too, and only the first void one can be retried.
type senders struct {
	nonces  nonces
	pending queues
	// held has the valid authorities of the pending attempts that are not void, each with its nonce after that attempt. No account is held twice.
	held map[common.Address]uint64
	// The sums of their sizes: of all, and of those that are void.
	bytes, voidBytes int
	// Of those that have no verdict:
	tags      numberSet[uint64]
	unsettled numberSet[entry.Position]

	attemptMemory
}

// live counts the first attempts, up to any that is known to be void.
func live(pending []*attempt) int {
	n := len(pending)
	for n > 0 && pending[n-1].Verdict == entry.Void {
		n--
	}
	return n
}

// turn answers a submission whose nonce may not have a new position now. Otherwise it says
// what the attempt must be chained to, and how many void ones its transaction has had.
func (s *senders) turn(submission *protocol.Submission, in *entry.BlockInfo) (previous *attempt, voids int, answer protocol.Admission) {
	a := &submission.Attempt
	first, hasDelegated := s.nonces.getMarked(a.Sender)
	pending := s.pending.of(a.Sender)
	n := live(pending)
	next, i := first+uint64(n), a.Nonce-first
	switch {
	// A void attempt keeps its nonce: once logged, a transaction must run.
	case a.Nonce < first, first == protocol.ContractNonce, i < uint64(len(pending)) && pending[i].packed().Hash() != a.Hash:
		return nil, 0, protocol.Admission{Status: protocol.NonceUsed, Next: next}
	case a.Nonce < next && submission.Tag != 0 && submission.Tag == pending[i].Tag:
		e := pending[i].unpack()
		return nil, 0, placed(e, e.Claims.Stamps(), new([]entry.Position))
	case a.Nonce < next:
		return nil, 0, protocol.Admission{Status: protocol.Duplicate, Place: pending[i].unpack().Place}
	case s.isHeld(a.Sender):
		return nil, 0, protocol.Admission{Status: protocol.NonceHeld}
	case a.Nonce > next || n >= protocol.MaxPending:
		return nil, 0, protocol.Admission{Status: protocol.NonceGap, Next: next}
	}
	if n > 0 && pending[n-1].Verdict == 0 {
		previous = pending[n-1]
	}
	deadline := submission.Deadline
	if n < len(pending) {
		voids, deadline = pending[n].Retries+1, pending[n].unpack().Deadline
	}
	switch isLate := isPast(deadline, in); {
	case submission.Expires && (!isLate || voids == 0):
		answer.Status = protocol.NotExpired
	case isLate && voids == 0:
		answer.Status = protocol.TooLate
	case hasDelegated || a.Delegations != "":
		answer = s.checkDelegations(a, hasDelegated, voids > 0, isLate)
	}
	return previous, voids, answer
}

func isPast(deadline entry.Deadline, in *entry.BlockInfo) bool {
	return deadline.HasPassed(in.Block, in.Time) && in.Rules.Has(compat.Deadlines)
}

func (s *senders) hasAll(tags []uint64) bool {
	return !slices.ContainsFunc(tags, func(tag uint64) bool { return !s.tags.has(tag) })
}

// inherit gives a retry what was fixed at its transaction's first attempt, whoever has made the retry.
func (s *senders) inherit(a *attempt, e *entry.Entry) {
	pending := s.pending.of(e.Sender)
	void := pending[indexOf(pending, e.Nonce)]
	a.SavedMs, a.Retries, a.Payer = void.SavedMs, void.Retries+1, void.Payer
	last := void.unpack()
	e.NoDeploy = last.NoDeploy
	e.Deadline = last.Deadline
}

// add takes an attempt that has its entry.
func (s *senders) add(a *attempt) {
	if q := s.pending.find(&a.Sender); q == nil {
		s.pending.begin(a)
	} else if i := indexOf(q.attempts, a.Nonce); i >= 0 {
		s.count(q.attempts[i], -1)
		s.recycle(q.attempts[i : i+1])
		q.attempts[i] = a
	} else {
		q.attempts = append(q.attempts, a)
	}
	s.count(a, +1)
	s.recent[a.Position%recentAttempts] = a
	if a.Verdict != entry.Void && a.Delegations != "" {
		s.hold(a.Delegations)
	}
	if a.Verdict == 0 {
		s.unsettled.add(a.Position)
	}
	if a.Verdict == 0 && a.Tag != 0 {
		s.tags.add(a.Tag)
	}
}

func indexOf(pending []*attempt, nonce uint64) int {
	if len(pending) == 0 || nonce-pending[0].Nonce >= uint64(len(pending)) {
		return -1
	}
	return int(nonce - pending[0].Nonce)
}

// decide records a verdict in the machine and in the batch.
func (s *senders) decide(a *attempt, verdict entry.Verdict, source entry.NodeID, note entry.Piece, batch settlements) {
	if a.Verdict = verdict; verdict == entry.Void {
		s.release(a.Delegations, false)
		s.bytes -= a.size
		s.count(a.keep(*a.unpack()), +1)
	}
	s.tags.remove(a.Tag)
	s.unsettled.remove(a.Position)
	batch.add(&entry.Settlement{Position: a.Position, Groups: a.Groups, Verdict: verdict, Source: source}, note)
}

// settle records a verdict, unless the attempt has one or has been replaced. If that ends a transaction, it returns the attempt, which is good until the next is admitted.
func (s *senders) settle(given *entry.Settlement, source entry.NodeID, note entry.Piece, batch settlements) (ended *attempt) {
	q := s.pending.find(&given.Sender)
	if q == nil {
		return nil
	}
	pending := q.attempts
	i := indexOf(pending, given.Nonce)
	if i < 0 || pending[i].Position != given.Position || pending[i].Verdict != 0 || given.Verdict == 0 {
		return nil
	}
	s.decide(pending[i], given.Verdict, source, note, batch)
	if given.Verdict == entry.Void {
		for _, a := range pending[i+1:] {
			if a.Verdict == 0 {
				s.decide(a, entry.Void, 0, (&entry.Settlement{Sender: a.Sender, Nonce: a.Nonce}).Note(), batch)
			}
		}
		return nil
	}
	ended = pending[i]
	passed := 0
	for passed < len(pending) && pending[passed].Verdict != 0 && pending[passed].Verdict != entry.Void {
		s.count(pending[passed], -1)
		passed++
	}
	if passed > 0 {
		last := pending[passed-1]
		s.nonces.setMarked(given.Sender, last.Nonce+1, last.Delegations.SenderHasDelegated())
		for _, a := range pending[:passed] {
			s.release(a.Delegations, true)
		}
		s.recycle(pending[:passed])
		if passed == len(pending) {
			s.pending.remove(q)
		} else {
			q.attempts = pending[passed:]
		}
	}
	return ended
}

func (s *senders) count(a *attempt, n int) {
	s.bytes += n * a.size
	if a.Verdict == entry.Void {
		s.voidBytes += n * a.size
	}
}

// UnfinishedBytes is about what the machine holds for transactions that have yet to run, and how
// much of that is for those whose last attempt is void. No rule depends on it.
func (m *Machine) UnfinishedBytes() (all, void int) { return m.senders.bytes, m.senders.voidBytes }

// Nonces says how far each sender has come.
func (m *Machine) Nonces(request *protocol.NoncesRequest) *protocol.NoncesReply {
	reply := &protocol.NoncesReply{Seq: m.head.Seq, Nonces: make([]protocol.SenderNonces, len(request.Senders))}
	for i, sender := range request.Senders {
		first, hasDelegated := m.senders.nonces.getMarked(sender)
		pending := m.senders.pending.of(sender)
		n, answer := live(pending), &reply.Nonces[i]
		answer.Free, answer.Next, answer.HasDelegated = first+uint64(len(pending)), first+uint64(n), hasDelegated
		reply.Ended = append(reply.Ended, first)
	}
	return reply
}

// mostFromLive bounds the unsettled attempts of live nodes that one gateway is told of. It is told of the oldest.
// Such a node may have restarted. But as a rule it is only behind, and to have hosts do all its work would overload them too.
const mostFromLive = 64

// Orphans returns attempts whose gateway seems to have dropped them.
func (m *Machine) Orphans(request *protocol.OrphansRequest) *protocol.OrphansReply {
	orphaned := func(a *attempt) bool {
		age, least := m.clockMs-a.PlacedMs, int64(request.AgeMs)
		isOld := age >= least*livePatience || age >= least && !m.alive(a.Node)
		return isOld && (a.Verdict == 0 || a.Verdict == entry.Void)
	}
	gateways := m.live(false)
	var addresses []common.Address
	for _, address := range m.senders.pending.mayHaveWaited(int64(request.AgeMs), m.clockMs) {
		pending := m.senders.pending.of(address)
		i := slices.IndexFunc(pending, orphaned)
		if i >= 0 && (request.Gateway == "" || placement.Adopter(address, gateways, int((m.clockMs-pending[i].PlacedMs)/adopterTurnMs)) == request.Gateway) {
			addresses = append(addresses, address)
		}
	}
	isWithLive := func(a *attempt) bool { return a.Verdict == 0 && request.Gateway != "" && m.alive(a.Node) }
	var withLive []entry.Position
	for _, address := range addresses {
		for _, a := range m.senders.pending.of(address) {
			if orphaned(a) && isWithLive(a) {
				withLive = append(withLive, a.Position)
			}
		}
	}
	slices.Sort(withLive)
	// The start moves, so that senders who wait for a dead group hide no others.
	slices.SortFunc(addresses, common.Address.Cmp)
	start := int(uint32(xxhash.Sum64(binary.BigEndian.AppendUint64(nil, m.head.Seq))))
	reply, size := &protocol.OrphansReply{}, 0
	for i := range addresses {
		for _, a := range m.senders.pending.of(addresses[(start+i)%len(addresses)]) {
			if size >= limits.OrphansBytes || len(reply.Entries) >= maxOrphans {
				return reply
			}
			_, isKnown := slices.BinarySearch(request.Known, a.Position)
			if orphaned(a) && !isKnown && (len(withLive) <= mostFromLive || a.Position < withLive[mostFromLive] || !isWithLive(a)) {
				e := a.unpack()
				reply.Entries, size = append(reply.Entries, e), size+e.Msgsize()
				if a.Verdict == entry.Void {
					reply.Void = append(reply.Void, a.Position)
				}
			}
		}
	}
	return reply
}
