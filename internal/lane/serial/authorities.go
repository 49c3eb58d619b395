package serial

import (
	"maps"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An authorization (EIP-7702) races its authority's own transactions, and other authorizations, for a nonce. The sequencers turn the
// loser down, which spoils all that is built on it, and soon has its client distrusted. So the lane sends no attempt that it knows has lost.

// authorities has each account for which an attempt in the chain has a valid authorization. No two attempts have that for the same account.
type authorities map[common.Address]authorized

// authorized says that an attempt takes an authority's nonce from first to next.
type authorized struct {
	by          *attempt
	first, next uint64
}

func authoritiesOf(a *attempt, list []entry.Authorization) authorities {
	all := authorities{}
	for _, one := range list {
		if earlier, isKnown := all[one.Authority]; one.Valid && isKnown {
			all[one.Authority] = authorized{a, earlier.first, one.Nonce + 1}
		} else if one.Valid {
			all[one.Authority] = authorized{a, one.Nonce, one.Nonce + 1}
		}
	}
	return all
}

func (all authorities) add(a *attempt) {
	if d := a.job.Tx.Delegations; d.HasAuthorizations() {
		maps.Copy(all, authoritiesOf(a, d.Authorizations()))
	}
}

func (all authorities) remove(a *attempt) {
	for _, one := range a.job.Tx.Delegations.Authorizations() {
		if all[one.Authority].by == a {
			delete(all, one.Authority)
		}
	}
}

// losesNonce reports true, and has returned a job or queued it again, if the sequencers would turn its run down for an authority's nonce.
func (l *Lane) losesNonce(j *job) bool {
	_, mustWait := l.authorities[j.Tx.From]
	list := j.Tx.Delegations.Authorizations()
	for _, one := range list {
		mustWait = mustWait || one.Authority != j.Tx.From && l.isInDoubt(one)
	}
	if mustWait {
		l.giveBack(j, protocol.AuthorityHeld, nil)
		return true
	}
	// The updates count the authorizations of void attempts too, so they must not overrule the sequencers.
	if list == nil || j.wasCorrected || j.Replaces != 0 {
		return false
	}
	assumed := authoritiesOf(nil, list)
	entry.Decide(list, j.Tx.From, j.Tx.Nonce, func(first entry.Authorization) uint64 {
		if nonces, isValid := assumed[first.Authority]; isValid {
			return max(nonces.first, protocol.NonceOf(l.nonceCell(first.Authority).base))
		}
		return math.MaxUint64 // which no valid authorization has
	})
	d := entry.NewDelegations(j.Tx.Delegations.SenderHasDelegated(), list)
	if d == j.Tx.Delegations {
		return false
	}
	j.Tx, j.kept = j.Tx.With(d), nil
	l.retry(j, nil)
	return true
}

// isInDoubt reports whether an authorization's validity depends on the verdict of an attempt in the chain.
func (l *Lane) isInDoubt(one entry.Authorization) bool {
	if held, isHeld := l.authorities[one.Authority]; isHeld && (one.Valid || held.first <= one.Nonce && one.Nonce <= held.next) {
		return true
	}
	if s := l.senders.byTag[l.config.Cache.Tag(new(protocol.SenderKey(one.Authority)))]; s != nil {
		for _, own := range s.jobs.Between(max(one.Nonce, 1)-1, one.Nonce+1) {
			if own.attempt != nil {
				return true
			}
		}
	}
	return false
}

// learnAuthorities is for an attempt that has ended, and was not void.
func (l *Lane) learnAuthorities(a *attempt) {
	for account, next := range a.job.Tx.Delegations.NextNonces() {
		l.learn(l.nonceCell(account), protocol.DelegatedValue(next), a.position)
	}
}

func (l *Lane) nonceCell(account common.Address) *cell {
	return l.table.cellOf(new(protocol.SenderKey(account)), nil)
}
