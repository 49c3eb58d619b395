package order

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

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

// An attempt is the latest one at a nonce that has not been passed.
type attempt struct {
	Entry    *entry.Entry  // without its claims, once it is void
	Verdict  entry.Verdict // 0 until it is settled
	PlacedMs int64
	SavedMs  int64          // when the transaction's first attempt was placed
	Retries  int            // how many came before this one
	Tag      uint64         // of its submission
	Node     string         // that submitted it
	Payer    protocol.Payer // of the transaction's first attempt
}

// senders makes each nonce run once, and in order.
//
// A sender's pending attempts have consecutive nonces, starting at its entry in
// nonces. Each was chained to the one before it, so those after a void one are
// void too, and only the first void one can be retried.
type senders struct {
	nonces  nonces
	pending map[common.Address][]*attempt
	// The sums of their sizes: of all, and of those that are void.
	bytes, voidBytes int
	// Of those that have no verdict:
	tags      map[uint64]struct{}
	unsettled map[entry.Position]bool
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
func (s *senders) turn(submission *protocol.Submission) (previous *attempt, voids int, answer protocol.Admission) {
	a := &submission.Attempt
	first, pending := s.nonces.get(a.Sender), s.pending[a.Sender]
	n := live(pending)
	next, i := first+uint64(n), a.Nonce-first
	switch {
	// A void attempt keeps its nonce: once logged, a transaction must run.
	case a.Nonce < first, first == protocol.ContractNonce, i < uint64(len(pending)) && pending[i].Entry.Hash != a.Hash:
		return nil, 0, protocol.Admission{Status: protocol.NonceUsed, Next: next}
	case a.Nonce < next && submission.Tag != 0 && submission.Tag == pending[i].Tag:
		return nil, 0, placed(pending[i].Entry)
	case a.Nonce < next:
		return nil, 0, protocol.Admission{Status: protocol.Duplicate, Place: pending[i].Entry.Place}
	case a.Nonce > next || n >= protocol.MaxPending:
		return nil, 0, protocol.Admission{Status: protocol.NonceGap, Next: next}
	}
	if n > 0 && pending[n-1].Verdict == 0 {
		previous = pending[n-1]
	}
	if n < len(pending) {
		voids = pending[n].Retries + 1
	}
	return previous, voids, protocol.Admission{}
}

func (s *senders) hasAll(tags []uint64) bool {
	return !slices.ContainsFunc(tags, func(tag uint64) bool {
		_, found := s.tags[tag]
		return !found
	})
}

func (s *senders) add(a *attempt) {
	sender, pending := a.Entry.Sender, s.pending[a.Entry.Sender]
	if i := indexOf(pending, a.Entry.Nonce); i >= 0 {
		a.SavedMs, a.Retries, a.Payer = pending[i].SavedMs, pending[i].Retries+1, pending[i].Payer
		a.Entry.NoDeploy = pending[i].Entry.NoDeploy // whoever has made the retry
		s.count(pending[i], -1)
		pending[i] = a
	} else {
		s.pending[sender] = append(pending, a)
	}
	a.dropVoidClaims()
	s.count(a, +1)
	if a.Verdict == 0 {
		s.unsettled[a.Entry.Position] = true
	}
	if a.Verdict == 0 && a.Tag != 0 {
		s.tags[a.Tag] = struct{}{}
	}
}

func indexOf(pending []*attempt, nonce uint64) int {
	if len(pending) == 0 || nonce-pending[0].Entry.Nonce >= uint64(len(pending)) {
		return -1
	}
	return int(nonce - pending[0].Entry.Nonce)
}

func (s *senders) decide(a *attempt, verdict entry.Verdict) {
	s.count(a, -1)
	a.Verdict = verdict
	a.dropVoidClaims()
	s.count(a, +1)
	delete(s.tags, a.Tag)
	delete(s.unsettled, a.Entry.Position)
}

// settle records a verdict, unless the attempt has one or has been replaced. It returns the attempt if that ends its transaction.
func (s *senders) settle(note entry.Settlement, batch *entry.Batch) (ended *attempt) {
	pending := s.pending[note.Sender]
	i := indexOf(pending, note.Nonce)
	if i < 0 || pending[i].Entry.Position != note.Position || pending[i].Verdict != 0 || note.Verdict == 0 {
		return nil
	}
	s.decide(pending[i], note.Verdict)
	batch.Settled = append(batch.Settled, note)
	if note.Verdict == entry.Void {
		for _, a := range pending[i+1:] {
			if a.Verdict == 0 {
				s.decide(a, entry.Void)
				batch.Settled = append(batch.Settled, entry.Settlement{Position: a.Entry.Position, Sender: note.Sender, Nonce: a.Entry.Nonce, Verdict: entry.Void})
			}
		}
		return nil
	}
	passed := 0
	for passed < len(pending) && pending[passed].Verdict != 0 && pending[passed].Verdict != entry.Void {
		s.count(pending[passed], -1)
		passed++
	}
	if passed > 0 {
		s.nonces.set(note.Sender, pending[passed-1].Entry.Nonce+1)
		if s.pending[note.Sender] = pending[passed:]; passed == len(pending) {
			delete(s.pending, note.Sender)
		}
	}
	return pending[i]
}

// size is about what an attempt takes in memory.
func (a *attempt) size() int { return 512 + len(a.Entry.Raw) + 128*len(a.Entry.Claims) }

func (s *senders) count(a *attempt, n int) {
	s.bytes += n * a.size()
	if a.Verdict == entry.Void {
		s.voidBytes += n * a.size()
	}
}

// dropVoidClaims leaves of a void attempt what it takes to try again. That may wait for as long as a group is down, and
// a saved transaction's retries can't be turned down. So it must take no more room than when it was admitted.
func (a *attempt) dropVoidClaims() {
	if a.Verdict == entry.Void && a.Entry.Claims != nil {
		a.Entry = new(*a.Entry) // its batch has the other, and so may a snapshot
		a.Entry.Claims = nil
	}
}

// UnfinishedBytes is about what the machine holds for transactions that have yet to run, and how
// much of that is for those whose last attempt is void. No rule depends on it.
func (m *Machine) UnfinishedBytes() (all, void int) { return m.senders.bytes, m.senders.voidBytes }

// Nonces says how far each sender has come.
func (m *Machine) Nonces(request *protocol.NoncesRequest) *protocol.NoncesReply {
	reply := &protocol.NoncesReply{Seq: m.head.Seq, Nonces: make([]protocol.SenderNonces, len(request.Senders))}
	for i, sender := range request.Senders {
		first, pending := m.senders.nonces.get(sender), m.senders.pending[sender]
		n, answer := live(pending), &reply.Nonces[i]
		answer.Free, answer.Next = first+uint64(len(pending)), first+uint64(n)
		reply.Ended = append(reply.Ended, first)
	}
	return reply
}

// Orphans returns attempts whose gateway seems to have dropped them.
func (m *Machine) Orphans(request *protocol.OrphansRequest) *protocol.OrphansReply {
	orphaned := func(a *attempt) bool {
		age := int64(request.AgeMs)
		if m.alive(a.Node) {
			age *= livePatience
		}
		return (a.Verdict == 0 || a.Verdict == entry.Void) && m.clockMs-a.PlacedMs >= age
	}
	gateways := m.live(false)
	var addresses []common.Address
	for address, pending := range m.senders.pending {
		i := slices.IndexFunc(pending, orphaned)
		if i >= 0 && (request.Gateway == "" || placement.Adopter(address, gateways, int((m.clockMs-pending[i].PlacedMs)/adopterTurnMs)) == request.Gateway) {
			addresses = append(addresses, address)
		}
	}
	// The start moves, so that senders who wait for a dead group hide no others.
	slices.SortFunc(addresses, common.Address.Cmp)
	start := int(uint32(xxhash.Sum64(binary.BigEndian.AppendUint64(nil, m.head.Seq))))
	reply, size := &protocol.OrphansReply{}, 0
	for i := range addresses {
		for _, a := range m.senders.pending[addresses[(start+i)%len(addresses)]] {
			if size >= limits.OrphansBytes || len(reply.Entries) >= maxOrphans {
				return reply
			}
			if _, isKnown := slices.BinarySearch(request.Known, a.Entry.Position); orphaned(a) && !isKnown {
				reply.Entries, size = append(reply.Entries, a.Entry), size+a.Entry.Msgsize()
				if a.Verdict == entry.Void {
					reply.Void = append(reply.Void, a.Entry.Position)
				}
			}
		}
	}
	return reply
}
