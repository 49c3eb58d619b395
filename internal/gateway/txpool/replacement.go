package txpool

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
)

// isReplaced reports whether a job is to let a rival go first: another transaction here with its sender and nonce.
//
// Wallets cancel or replace a transaction by sending another with its nonce, as a rule at a higher price. Which of the two has the shorter
// way to the log must not decide that. The job stays, and runs if the rival is refused or has to wait for a group that is down (P5).
func (p *Pool) isReplaced(j *job) bool {
	return j.exposure == unsent && j.sender.jobs.Len() > 1 && slices.ContainsFunc(j.sender.jobs.At(j.tx.Nonce), func(rival *job) bool {
		return rival != j && rival.outbids(j) && !p.needsAbsentGroup(rival)
	})
}

// outbids goes by the price, although gas is free. Of two with the same price, it prefers the one that came later.
func (j *job) outbids(other *job) bool {
	return cmp.Or(j.price().Cmp(other.price()), cmp.Compare(j.rank, other.rank)) > 0
}

func (j *job) price() *big.Int {
	if j.nature.price == nil {
		var signed types.Transaction
		_ = signed.UnmarshalBinary(j.tx.Raw) // it has a sender, so it has been decoded before
		j.nature.price = signed.GasFeeCap()
	}
	return j.nature.price
}

func (p *Pool) needsAbsentGroup(j *job) bool {
	return j.hasWaitedForGroup() && p.fetcher.IsSuspected(j.nature.group) || j.nature.restsFor == forLaneGroup
}
