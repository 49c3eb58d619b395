package txpool

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const forAuthority cause = "too many transactions are waiting, and this one needs a nonce that an unfinished transaction may use"

// lacksDelegation reports whether a job's runs take its sender to have no code, although that sender is known to have delegated.
// The sequencers would turn its attempt down, which in the lane spoils the attempts after it.
func (j *job) lacksDelegation() bool {
	return j.sender.hasDelegated && !j.tx.Delegations.SenderHasDelegated()
}

// takeDelegations has a job predicted again, on what the sequencers have said.
func (p *Pool) takeDelegations(j *job, d entry.Delegations) {
	j.tx, j.sender.hasDelegated, j.search = j.tx.With(d), d.SenderHasDelegated(), search{}
	p.tryAgain(j)
}

// doubtsAuthorities reports whether a job's runs take an authorization to be valid that may be early. The lane can tell only if it is stale.
func (p *Pool) doubtsAuthorities(j *job) bool {
	return !j.nature.hasAsked && slices.ContainsFunc(j.tx.Delegations.Authorizations(), func(a entry.Authorization) bool {
		next, _ := p.cache.NextNonce(a.Authority)
		return a.Valid && a.Authority != j.tx.From && a.Nonce > next
	})
}

// askAuthorities has a job wait for its authorities' nonces, and predicted again if it has assumed others.
func (p *Pool) askAuthorities(j *job) {
	p.counts.RoundTrips++
	p.setState(j, fetching)
	j.nature.hasAsked = true
	p.checkDelegations(j, false, func(error) { p.wake(j) })
}

// checkDelegations has a job predicted again if the log would give it other delegations than it has assumed.
// Otherwise it calls then, unless the job has moved on. It goes by what is known of the sender, and asks the log about the authorities.
func (p *Pool) checkDelegations(j *job, confirmed bool, then func(error)) {
	ref, list := j.ref(), j.tx.Delegations.Authorizations()
	compare := func(err error) {
		if d := entry.NewDelegations(j.tx.Delegations.SenderHasDelegated() || j.sender.hasDelegated, list); d != j.tx.Delegations {
			p.takeDelegations(j, d)
		} else {
			then(err)
		}
	}
	if len(list) == 0 {
		compare(nil)
		return
	}
	accounts := make([]common.Address, len(list))
	for i := range list {
		accounts[i] = list[i].Authority
	}
	p.world.Nonces(accounts, confirmed, func(reply *protocol.NoncesReply, err error) {
		if ref.job() == nil {
			return
		}
		if err == nil {
			entry.Decide(list, j.tx.From, j.tx.Nonce, func(first entry.Authorization) uint64 {
				return reply.Nonces[slices.Index(accounts, first.Authority)].Free
			})
		}
		compare(err)
	})
}

// changedCode returns the accounts whose code a job's transaction may have changed.
func (j *job) changedCode(o *entry.Outcome) []common.Address {
	accounts := slices.Clip(o.Growth.Created)
	for _, a := range j.tx.Delegations.Authorizations() {
		accounts = append(accounts, a.Authority)
	}
	return accounts
}
