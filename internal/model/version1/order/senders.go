package order

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

// An attempt is the latest one at a nonce that has not been passed.
type attempt struct {
	Entry    *version1.Entry  // without its claims, once it is void
	Verdict  version1.Verdict // 0 until it is settled
	PlacedMs int64
	SavedMs  int64          // when the transaction's first attempt was placed
	Retries  int            // how many came before this one
	Tag      uint64         // of its submission
	Node     string         // that submitted it
	Payer    version1.Payer // of the transaction's first attempt
}

// senders makes each nonce run once, and in order.
//
// A sender's pending attempts have consecutive nonces, starting at its entry in
// nonces. Each was chained to the one before it, so those after a void one are
// void too, and only the first void one can be retried.
type senders struct {
	nonces  nonces
	pending map[common.Address][]*attempt
	// Of those that have no verdict:
	tags      map[uint64]struct{}
	unsettled map[version1.Position]bool
}

// live counts the first attempts, up to any that is known to be void.
func live(pending []*attempt) int {
	n := len(pending)
	for n > 0 && pending[n-1].Verdict == version1.Void {
		n--
	}
	return n
}

// turn reports whether an attempt's nonce may have a new position now. If so, it says
// what the attempt must be chained to, and how many void attempts its transaction has had.
func (s *senders) turn(a *version1.Attempt) (previous *attempt, voids int, inTurn bool) {
	first, pending := s.nonces.get(a.Sender), s.pending[a.Sender]
	n := live(pending)
	// A void attempt keeps its nonce: once logged, a transaction must run.
	taken := n < len(pending) && pending[n].Entry.Hash != a.Hash
	if first == version1.ContractNonce || a.Nonce != first+uint64(n) || taken || n >= version1.MaxPending {
		return nil, 0, false
	}
	if n > 0 && pending[n-1].Verdict == 0 {
		previous = pending[n-1]
	}
	if n < len(pending) {
		voids = pending[n].Retries + 1
	}
	return previous, voids, true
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
		pending[i] = a
	} else {
		s.pending[sender] = append(pending, a)
	}
	a.dropVoidClaims()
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

func (s *senders) decide(a *attempt, verdict version1.Verdict) {
	a.Verdict = verdict
	a.dropVoidClaims()
	delete(s.tags, a.Tag)
	delete(s.unsettled, a.Entry.Position)
}

// settle records a verdict, unless the attempt has one or has been replaced. It returns the attempt if that ends its transaction.
func (s *senders) settle(note version1.Settlement, batch *version1.Batch) (ended *attempt) {
	pending := s.pending[note.Sender]
	i := indexOf(pending, note.Nonce)
	if i < 0 || pending[i].Entry.Position != note.Position || pending[i].Verdict != 0 || note.Verdict == 0 {
		return nil
	}
	s.decide(pending[i], note.Verdict)
	batch.Settled = append(batch.Settled, note)
	if note.Verdict == version1.Void {
		for _, a := range pending[i+1:] {
			if a.Verdict == 0 {
				s.decide(a, version1.Void)
				batch.Settled = append(batch.Settled, version1.Settlement{Position: a.Entry.Position, Sender: note.Sender, Nonce: a.Entry.Nonce, Verdict: version1.Void})
			}
		}
		return nil
	}
	passed := 0
	for passed < len(pending) && pending[passed].Verdict != 0 && pending[passed].Verdict != version1.Void {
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

// dropVoidClaims leaves of a void attempt what it takes to try again. That may wait for as long as a group is down, and
// a saved transaction's retries can't be turned down. So it must take no more room than when it was admitted.
func (a *attempt) dropVoidClaims() {
	if a.Verdict == version1.Void && a.Entry.Claims != nil {
		a.Entry = new(*a.Entry) // its batch has the other, and so may a snapshot
		a.Entry.Claims = nil
	}
}

// barCreated bars each address at which an attempt may create a contract, before its verdict is known. That wrongs
// nobody: the address is a hash that the EVM derived, so whoever has its key searched for the collision.
// An address that has sent is left alone, as its saved transactions must run; once one has, creation there fails.
// So an address that has neither sent nor been barred has the nonce 0, which gateways tell without asking its group.
func (s *senders) barCreated(claims version1.Claims) {
	for i := range claims {
		if c := &claims[i]; c.MayCreate() && s.nonces.get(c.Address) == 0 && s.pending[c.Address] == nil {
			s.nonces.set(c.Address, version1.ContractNonce)
		}
	}
}
