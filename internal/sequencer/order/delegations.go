package order

import (
	"maps"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An authorization (EIP-7702) is valid if it has its authority's next nonce, and then uses that nonce up. Only the sequencers count
// nonces, so they decide, anew for each attempt, and exactly as serial execution would at that position. Two waits make that possible:
//
//   - An attempt gets no position while the answer depends on a verdict that the log lacks, or while a saved transaction has the nonce.
//   - An attempt holds the authorities of its valid authorizations until it is void or passed. A held account can't send.
//
// So nothing is ever chained to an authorization, and a void attempt just lets go.

// checkDelegations turns down an attempt whose prediction has assumed anything else than the truth, or for which that is not known yet.
// An expired transaction uses only its sender's nonce, so none of its authorizations is valid.
func (s *senders) checkDelegations(a *entry.Attempt, senderHasDelegated, isSaved, isExpired bool) protocol.Admission {
	if !a.Delegations.HasAuthorizations() && a.Delegations.SenderHasDelegated() == senderHasDelegated {
		return protocol.Admission{}
	}
	list := a.Delegations.Authorizations()
	for _, one := range list {
		if !isExpired && one.Authority != a.Sender && s.isInDoubt(one, isSaved) {
			return protocol.Admission{Status: protocol.NonceHeld}
		}
	}
	entry.Decide(list, a.Sender, a.Nonce, func(first entry.Authorization) uint64 { return s.nonces.get(first.Authority) })
	for i := range list {
		list[i].Valid = list[i].Valid && !isExpired && list[i].Nonce < mostDelegatingNonce
	}
	if truth := entry.NewDelegations(senderHasDelegated, list); truth != a.Delegations {
		return protocol.Admission{Status: protocol.OtherDelegations, Delegations: truth}
	}
	return protocol.Admission{}
}

// isInDoubt reports whether an authorization has to wait for its authority's unfinished transactions.
//
// A new transaction waits for all that lead up to the authorization's nonce. A saved one waits for a void attempt only if that has this very nonce.
// So saved transactions never wait for each other in a cycle: the last of them to be saved would have waited before that.
func (s *senders) isInDoubt(a entry.Authorization, isSaved bool) bool {
	pending := s.pending.of(a.Authority)
	highest, isHeld := s.held[a.Authority]
	if !isHeld && len(pending) == 0 {
		return false
	}
	lowest := s.nonces.get(a.Authority)
	if !isHeld && isSaved {
		highest = lowest + uint64(live(pending))
	} else if !isHeld {
		highest = lowest + uint64(len(pending))
	}
	return lowest <= a.Nonce && a.Nonce <= highest
}

func (s *senders) isHeld(account common.Address) bool {
	_, isHeld := s.held[account]
	return isHeld
}

// hold is for an attempt that becomes pending, and is not void.
func (s *senders) hold(d entry.Delegations) { maps.Copy(s.held, d.NextNonces()) }

// release undoes hold. The authorities' nonces are used up if the attempt has been passed, and not if it is void.
func (s *senders) release(d entry.Delegations, isPassed bool) {
	if !d.HasAuthorizations() {
		return
	}
	for authority, next := range d.NextNonces() {
		if delete(s.held, authority); isPassed {
			s.nonces.setMarked(authority, next, true)
		}
	}
}

// The table has delegatedMark in the high bits of the nonce of an account that has ever delegated, so that one look-up tells both.
// Only a genesis can give an account so high a nonce that the mark has no room. Such an account can't delegate.
const (
	markShift           = 48
	delegatedMark       = 0xef01
	mostDelegatingNonce = 1 << (markShift - 1)
)

func splitNonce(value uint64) (nonce uint64, hasDelegated bool) {
	if value>>markShift == delegatedMark {
		return value % (1 << markShift), true
	}
	return value, false
}

func (n nonces) getMarked(a common.Address) (nonce uint64, hasDelegated bool) {
	return splitNonce(n.Get(nonceKey(a)))
}

func (n nonces) setMarked(a common.Address, nonce uint64, hasDelegated bool) {
	if hasDelegated {
		nonce |= delegatedMark << markShift
	}
	n.Set(nonceKey(a), nonce)
}
